package dev.lattice.sequencer.document;

import dev.lattice.protocol.Limits;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Transforms one document's late stream edits through its stored history. Asking for a resend is not enough: on a slow
 * link, the resend is just as late. See journal/slow-links.md.
 */
final class LateEditRebaser {
    /** In an overloaded document every keystroke is late, and a resend is then far cheaper than a rebase. */
    private static final int MAX_CONCURRENT_SMALL_REBASES = 4;

    /** After that limit was exceeded, small edits are resent for this long, or their rebases would fill a thread. */
    private static final long OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A small edit that is this few entries behind, as after a failover, does not wait for long rebases. */
    private static final int MAX_LOOKUP_ENTRY_COUNT = 256;

    /** A client resumes elsewhere after 7 s without an acknowledgement, so a rebase that has run this long must outlive its connection. */
    private static final long MAX_CANCELLED_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final DocumentLog log;
    private final EventLoop loop;
    private final SubmissionQueue queue;
    private final SequencerSettings settings;
    private int runningCount;
    private long overloadedUntilNanos = Long.MIN_VALUE;

    LateEditRebaser(DocumentLog log, EventLoop loop, SubmissionQueue queue, SequencerSettings settings) {
        this.log = log;
        this.loop = loop;
        this.queue = queue;
        this.settings = settings;
    }

    /** An edit that is not pipelined came as a request, whose handler rebases it. */
    boolean tryAdmit(Submission submission, long nowNanos) {
        return submission.pipelined()
                && submission.baseSeq() < log.getCommittedSeq()
                && submission.rebaseCount() < Edits.MAX_REBASE_ROUNDS
                && (!isSmall(submission) || tryAdmitSmallEdit(nowNanos));
    }

    /** Passes {@code onDone} the admitted replacement of {@code submission}, or null once its listener has been told why not. */
    void rebaseEdit(Submission submission, ClientState client, Consumer<@Nullable Submission> onDone) {
        long lastSeq = log.getCommittedSeq();
        long entryCount = lastSeq - submission.baseSeq();
        boolean isLookup = isSmall(submission) && entryCount <= MAX_LOOKUP_ENTRY_COUNT;
        long maxCost = isLookup ? settings.maxInlineCost() : Edits.MAX_REBASE_COST;
        Job job = startJob(submission, client);
        log.getTasks()
                .readCommitted(
                        job,
                        isLookup ? TaskClass.LOOKUP : TaskClass.HISTORY,
                        reader -> Edits.rebaseEdit(
                                reader,
                                submission.delta(),
                                submission.continuation(),
                                submission.baseSeq(),
                                lastSeq,
                                maxCost),
                        delta -> {
                            Submission.Listener listener = finishJob(submission);
                            Submission rebased = delta.map(bytes -> submission.withBase(lastSeq, bytes))
                                    .orElse(null);
                            if (rebased == null) {
                                listener.onRefused(Submission.Refusal.BASE_TOO_OLD);
                            } else if (!queue.tryAdmit(rebased)) {
                                listener.onFailure(Failures.createOverloaded("too many edits are waiting"));
                                rebased = null;
                            }
                            onDone.accept(rebased);
                        },
                        failure -> {
                            finishJob(submission).onFailure(failure);
                            if (job.isCancelled()) {
                                // Each resend from the closed connection would start the rebase again.
                                client.waitingSubmissions.forEach(waiting ->
                                        queue.releaseSubmission(waiting).onFailure(failure));
                                client.waitingSubmissions.clear();
                            }
                            onDone.accept(null);
                        });
    }

    /** An edit is cancelled only once, or a client whose connections are shorter than its rebase would never save it. */
    private Job startJob(Submission submission, ClientState client) {
        runningCount++;
        Job job = Job.createUnmetered(submission.client().user());
        long startNanos = loop.getNanoTime();
        submission.listener().onRebaseStart(() -> {
            if (client.cancelledClientSeq != submission.clientSeq()
                    && loop.getNanoTime() - startNanos < MAX_CANCELLED_AGE_NANOS) {
                client.cancelledClientSeq = submission.clientSeq();
                job.cancel();
            }
        });
        return job;
    }

    private Submission.Listener finishJob(Submission submission) {
        runningCount--;
        submission.listener().onRebaseEnd();
        return queue.releaseSubmission(submission);
    }

    private boolean tryAdmitSmallEdit(long nowNanos) {
        if (runningCount >= MAX_CONCURRENT_SMALL_REBASES) {
            overloadedUntilNanos = nowNanos + OVERLOAD_NANOS;
        }
        return nowNanos >= overloadedUntilNanos;
    }

    private static boolean isSmall(Submission submission) {
        return submission.delta().length <= Limits.PART_BYTES;
    }
}
