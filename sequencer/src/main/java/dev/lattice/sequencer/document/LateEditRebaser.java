package dev.lattice.sequencer.document;

import dev.lattice.protocol.RestoreClientId;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.DocumentReader;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Transforms one document's late edits through its stored history, off the event loop. A request's sender cannot rebase
 * its edit. A stream's can, but on a slow link the resend is just as late. See journal/slow-links.md.
 */
final class LateEditRebaser {
    /** Each round covers only what was appended during the previous one. */
    private static final int MAX_ROUNDS = 8;

    /** In an overloaded document every keystroke is late, and a resend is then far cheaper than a rebase. */
    private static final int MAX_CONCURRENT_SMALL_REBASES = 4;

    /** After that limit was exceeded, small edits are resent for this long, or their rebases would fill a thread. */
    private static final long OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A small edit that is this few entries behind, as after a failover, does not wait for long rebases. */
    private static final int MAX_LOOKUP_ENTRY_COUNT = 256;

    /** A client resumes elsewhere after 7 s without an acknowledgement, so a rebase that has run this long must outlive its connection. */
    private static final long MAX_CANCELLED_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Exactly one of the two is set. */
    private record Result(@Nullable Submission rebased, Submission.@Nullable Refusal refusal) {}

    private final DocumentLog log;
    private final EventLoop loop;
    private final SubmissionQueue queue;
    private final SequencerSettings settings;
    /** The rebases of stream edits. */
    private int runningCount;

    private long overloadedUntilNanos = Long.MIN_VALUE;

    LateEditRebaser(DocumentLog log, EventLoop loop, SubmissionQueue queue, SequencerSettings settings) {
        this.log = log;
        this.loop = loop;
        this.queue = queue;
        this.settings = settings;
    }

    /** Returns whether to rebase {@code submission}. A stream's edit is refused where a resend is cheaper. */
    boolean tryAdmit(Submission submission, long nowNanos) {
        return !submission.pipelined()
                || (submission.rebaseCount() < MAX_ROUNDS
                        && submission.baseSeq() < log.getCommittedSeq()
                        && (!submission.isSmall() || tryAdmitSmallEdit(nowNanos)));
    }

    /** Passes {@code onDone} the admitted replacement of {@code submission}, or null once its listener has been told why not. */
    void rebaseEdit(Submission submission, ClientState client, Consumer<@Nullable Submission> onDone) {
        long lastSeq = log.getCommittedSeq();
        long entryCount = lastSeq - submission.baseSeq();
        boolean isLookup = submission.pipelined() && submission.isSmall() && entryCount <= MAX_LOOKUP_ENTRY_COUNT;
        long maxCost = isLookup ? settings.maxInlineCost() : Edits.MAX_REBASE_COST;
        Job job = startJob(submission, client);
        log.getTasks()
                .readCommitted(
                        job,
                        isLookup ? TaskClass.LOOKUP : TaskClass.HISTORY,
                        reader -> transformEdit(reader, submission, lastSeq, maxCost),
                        result -> {
                            Submission.Listener listener = finishJob(submission);
                            Submission rebased = result.rebased();
                            if (rebased == null) {
                                listener.onRefused(Objects.requireNonNull(result.refusal()));
                            } else if (rebased.rebaseCount() > MAX_ROUNDS) {
                                listener.onFailure(Failures.createOverloaded(
                                        "the document changes faster than this edit can be transformed"));
                                rebased = null;
                            } else if (!queue.tryAdmit(rebased)) {
                                listener.onFailure(Failures.createOverloaded("too many edits are waiting"));
                                rebased = null;
                            }
                            onDone.accept(rebased);
                        },
                        failure -> {
                            finishJob(submission).onFailure(failure);
                            if (job.isCancelled() && submission.pipelined()) {
                                // Each resend from the closed connection would start the rebase again.
                                client.waitingSubmissions.forEach(waiting ->
                                        queue.releaseSubmission(waiting).onFailure(failure));
                                client.waitingSubmissions.clear();
                            }
                            onDone.accept(null);
                        });
    }

    private static Result transformEdit(DocumentReader reader, Submission submission, long lastSeq, long maxCost) {
        if (submission.isRestore() && containsRestore(reader, submission.baseSeq(), lastSeq)) {
            return new Result(null, Submission.Refusal.CONCURRENT_RESTORE);
        }
        return Edits.rebaseEdit(
                        reader, submission.delta(), submission.continuation(), submission.baseSeq(), lastSeq, maxCost)
                .map(delta -> new Result(submission.withBase(lastSeq, delta), null))
                .orElse(new Result(null, Submission.Refusal.BASE_TOO_OLD));
    }

    /** The sequencer does not see the entries that a rebase skips. None is a copy of this edit, because copies wait. */
    private static boolean containsRestore(DocumentReader reader, long afterSeq, long lastSeq) {
        boolean[] found = {false};
        reader.visitEntries(afterSeq, lastSeq, (seq, entry) -> {
            found[0] = RestoreClientId.isRestore(entry.clientId());
            return !found[0];
        });
        return found[0];
    }

    /** A stream's edit is cancelled only once, or a client whose connections are shorter than its rebase would never save it. */
    private Job startJob(Submission submission, ClientState client) {
        Job requestJob = submission.listener().findJob();
        if (requestJob != null) {
            return requestJob;
        }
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
        runningCount -= submission.listener().findJob() == null ? 1 : 0;
        submission.listener().onRebaseEnd();
        return queue.releaseSubmission(submission);
    }

    private boolean tryAdmitSmallEdit(long nowNanos) {
        if (runningCount >= MAX_CONCURRENT_SMALL_REBASES) {
            overloadedUntilNanos = nowNanos + OVERLOAD_NANOS;
        }
        return nowNanos >= overloadedUntilNanos;
    }
}
