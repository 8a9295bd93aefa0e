package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.SequencerMetrics;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.PendingCheck;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs the pending checks of one document in log order, each as a job of its user. */
final class CheckRunner {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REPEAT_MILLIS = 250;

    /** A check that its user's share refuses this often marks the whole document, so that a freeze gets an answer. */
    private static final int MAX_ATTEMPT_COUNT = 30;

    /** After this many open marks from one backlog, its other checks mark the whole document. They could only widen marks, for minutes. */
    private static final int MAX_BACKLOG_MARK_COUNT = 5 * MarkTable.MAX_OPEN_COUNT;

    private final DocumentLog document;
    private final EventLoop loop;
    private final CheckPacer pacer;
    private final SequencerMetrics metrics;
    private final BiConsumer<Long, List<StoredMark>> onChecked;
    private final Consumer<Failure> onFailure;
    private OriginalChecker checker = new OriginalChecker();
    private long lastCheckedSeq;
    private int backlogMarkCount;
    private int repeatCount;
    private boolean isRunning;
    private boolean isQueued;
    private boolean isStopped;

    /** {@code onChecked} gets the {@code seq} and the marks of each check, and starts the next one. */
    CheckRunner(
            DocumentLog document,
            EventLoop loop,
            CheckPacer pacer,
            SequencerMetrics metrics,
            BiConsumer<Long, List<StoredMark>> onChecked,
            Consumer<Failure> onFailure) {
        this.document = document;
        this.loop = loop;
        this.pacer = pacer;
        this.metrics = metrics;
        this.onChecked = onChecked;
        this.onFailure = onFailure;
        lastCheckedSeq = document.getCommittedHead().conflicts().checkedSeq();
    }

    boolean isRunning() {
        return isRunning;
    }

    void stop() {
        isStopped = true;
    }

    /** Starts the next check, if any: at once if a request {@code isWaiting} for it, otherwise in its turn. */
    void startNextCheck(boolean isWaiting) {
        if (!isRunning && !isStopped && document.getCommittedHead().conflicts().reportedSeq() > lastCheckedSeq) {
            isRunning = true;
            isQueued = true;
            if (!isWaiting) {
                pacer.addRead(this::readQueuedCheck);
            }
        }
        if (isWaiting) {
            readQueuedCheck(() -> {});
        }
    }

    private void readQueuedCheck(Runnable onRead) {
        if (isStopped || !isQueued) {
            onRead.run();
            return;
        }
        isQueued = false;
        long afterSeq = lastCheckedSeq;
        document.getTasks()
                .readCommitted(
                        TaskClass.LOOKUP,
                        reader ->
                                reader.getConflicts().findPendingCheck(afterSeq).orElseThrow(),
                        check -> {
                            onRead.run();
                            runCheck(check, 1);
                        },
                        failure -> {
                            onRead.run();
                            onFailure.accept(failure);
                        });
    }

    private void runCheck(PendingCheck check, int attempt) {
        if (isStopped) {
            return;
        }
        long idSeed = loop.getRandom().nextLong();
        if (backlogMarkCount > MAX_BACKLOG_MARK_COUNT) {
            finishCheck(check, List.of(OriginalChecker.createUncheckedMark(check, idSeed)));
            return;
        }
        Runnable retry = () -> {
            if (attempt < MAX_ATTEMPT_COUNT) {
                loop.schedule(RETRY_NANOS, () -> runCheck(check, attempt + 1));
            } else {
                finishCheck(check, List.of(OriginalChecker.createUncheckedMark(check, idSeed)));
            }
        };
        Job job;
        try {
            job = document.getBudget()
                    .startJob(check.client().user(), check.originals().encoded().length);
        } catch (BudgetException refusal) {
            retry.run();
            return;
        }
        OriginalChecker currentChecker = checker;
        document.getTasks()
                .readCommitted(
                        job,
                        TaskClass.HISTORY,
                        reader -> currentChecker.checkOriginals(reader, check, idSeed, new CostMeter(job)),
                        result -> {
                            job.close();
                            handleResult(check, result);
                        },
                        failure -> {
                            job.close();
                            retry.run();
                        });
    }

    /** Repeats {@code check} while a keystroke can still change its {@code result}. No wrong clock makes that endless. */
    private void handleResult(PendingCheck check, OriginalChecker.Result result) {
        long remainingMillis =
                result.deadlineMillis() - document.getStampClock().getTimeMillis();
        if (remainingMillis > 0
                && remainingMillis <= JunctionTracker.MAX_AGE_MILLIS
                && repeatCount++ * REPEAT_MILLIS < JunctionTracker.MAX_AGE_MILLIS) {
            // The checks have reached recent entries.
            backlogMarkCount = 0;
            loop.schedule(
                    TimeUnit.MILLISECONDS.toNanos(Math.min(remainingMillis, REPEAT_MILLIS)), () -> runCheck(check, 1));
        } else {
            metrics.recordCheck(result.ignoredCount());
            finishCheck(
                    check,
                    Stream.concat(result.marks().stream(), result.undoMarks().stream())
                            .toList());
        }
    }

    private void finishCheck(PendingCheck check, List<StoredMark> marks) {
        lastCheckedSeq = check.seq();
        repeatCount = 0;
        backlogMarkCount += (int) marks.stream().filter(StoredMark::isOpen).count();
        isRunning = false;
        onChecked.accept(check.seq(), marks);
        if (!isRunning) {
            // Releases its version.
            checker = new OriginalChecker();
            backlogMarkCount = 0;
        }
    }
}
