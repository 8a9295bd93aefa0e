package dev.lattice.sequencer.document;

import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.MemoryBudget;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.store.ClientKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The submissions that wait for one document. Each counts toward the document's and the node's limits from {@link
 * #tryAdmit} until {@link #releaseSubmission}, also while it is outside the queue to wait for a read. A large one counts
 * toward its user's share instead of the node's limit, so that pastes cannot shut out keystrokes.
 */
final class SubmissionQueue {
    private static final int HEAP_BYTES_PER_SUBMISSION = 256;

    private final ArrayDeque<Submission> submissions = new ArrayDeque<>(2);
    private final ByteBudget nodeBudget;
    private final MemoryBudget sharedBudget;
    private final IdentityHashMap<Submission, Job> largeEditJobs = new IdentityHashMap<>(1);
    private final int maxCount;
    private int admittedCount;

    SubmissionQueue(ByteBudget nodeBudget, MemoryBudget sharedBudget, SequencerSettings settings) {
        this.nodeBudget = nodeBudget;
        this.sharedBudget = sharedBudget;
        this.maxCount = settings.maxWaitingEdits();
    }

    /** Appends an admitted submission. */
    void addSubmission(Submission submission) {
        submissions.add(submission);
    }

    /** Returns whether more than one submission is admitted. */
    boolean hasOtherSubmission() {
        return admittedCount > 1;
    }

    /** Starts the accounting of {@code submission}, which then counts as polled. */
    boolean tryAdmit(Submission submission) {
        if (admittedCount >= maxCount || !tryReserve(submission)) {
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

    /** Moves the queued submissions of {@code user} behind all others. Each client's keep their order. */
    void postponeSubmissions(String user) {
        List<Submission> postponed = new ArrayList<>();
        for (int count = submissions.size(); count > 0; count--) {
            Submission submission = submissions.remove();
            (submission.client().user().equals(user) ? postponed : submissions).add(submission);
        }
        submissions.addAll(postponed);
    }

    /** Ends the accounting of a polled submission, and returns the listener that must be told its outcome. */
    Submission.Listener releaseSubmission(Submission submission) {
        admittedCount--;
        if (submission.isSmall()) {
            nodeBudget.releaseBytes(estimateHeapBytes(submission));
        } else {
            Objects.requireNonNull(largeEditJobs.remove(submission)).close();
        }
        return submission.listener();
    }

    boolean isIdle() {
        return admittedCount == 0;
    }

    /** Returns the client of the next submission. */
    @Nullable
    ClientKey getFirstClient() {
        return submissions.isEmpty() ? null : submissions.element().client();
    }

    private boolean tryReserve(Submission submission) {
        if (submission.isSmall()) {
            return nodeBudget.tryReserve(estimateHeapBytes(submission));
        }
        try {
            largeEditJobs.put(
                    submission, sharedBudget.startJob(submission.client().user(), estimateHeapBytes(submission)));
            return true;
        } catch (BudgetException refusal) {
            return false;
        }
    }

    private static long estimateHeapBytes(Submission submission) {
        return HEAP_BYTES_PER_SUBMISSION + submission.getByteCount();
    }
}
