package dev.lattice.sequencer.document;

import dev.lattice.sequencer.SequencerSettings;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The submissions that wait for one document. Each counts toward the document's and the node's limits from {@link
 * #tryAdd} until {@link #releaseSubmission}, also while it is outside the queue to wait for a read.
 */
final class SubmissionQueue {
    private static final int HEAP_BYTES_PER_SUBMISSION = 256;

    private final ArrayDeque<Submission> submissions = new ArrayDeque<>(2);
    private final ByteBudget nodeBudget;
    private final ByteBudget documentBudget;
    private final int maxCount;
    private int admittedCount;

    SubmissionQueue(ByteBudget nodeBudget, SequencerSettings settings) {
        this.nodeBudget = nodeBudget;
        this.documentBudget = new ByteBudget(settings.maxWaitingBytes() / 4);
        this.maxCount = settings.maxWaitingEdits();
    }

    boolean tryAdd(Submission submission) {
        return tryAdmit(submission) && submissions.add(submission);
    }

    /** Starts the accounting of {@code submission}, which then counts as polled. */
    boolean tryAdmit(Submission submission) {
        long byteCount = estimateHeapBytes(submission);
        if (admittedCount >= maxCount || !documentBudget.tryReserve(byteCount)) {
            return false;
        }
        if (!nodeBudget.tryReserve(byteCount)) {
            documentBudget.releaseBytes(byteCount);
            return false;
        }
        admittedCount++;
        return true;
    }

    @Nullable
    Submission pollSubmission() {
        return submissions.poll();
    }

    /** Puts polled submissions back, ahead of all others, which arrived later. */
    void returnSubmissions(List<Submission> polledSubmissions) {
        for (int index = polledSubmissions.size() - 1; index >= 0; index--) {
            submissions.addFirst(polledSubmissions.get(index));
        }
    }

    /** Ends the accounting of a polled submission, and returns the listener that must be told its outcome. */
    Submission.Listener releaseSubmission(Submission submission) {
        long byteCount = estimateHeapBytes(submission);
        admittedCount--;
        documentBudget.releaseBytes(byteCount);
        nodeBudget.releaseBytes(byteCount);
        return submission.listener();
    }

    boolean isIdle() {
        return admittedCount == 0;
    }

    private static long estimateHeapBytes(Submission submission) {
        return HEAP_BYTES_PER_SUBMISSION + (long) submission.delta().length;
    }
}
