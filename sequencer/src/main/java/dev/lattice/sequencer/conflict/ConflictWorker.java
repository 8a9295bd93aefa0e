package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.WorkLimitException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.conflict.ConflictChecker.Result;
import dev.lattice.sequencer.conflict.ConflictChecker.Round;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of one document's conflicts. It works in <em>rounds</em>: off the event loop, its {@link ConflictChecker} advances to
 * the committed version. Then it logs the result, announces the changes and answers the queries.
 *
 * <p>Conflicts follow from the logged start of the detector's segment and the entries after it, so a new owner finds the same ones. The start
 * is logged when a segment ends: by its entries, by a request that changes the conflicts or depends on the log, or when the rounds pause.
 */
final class ConflictWorker implements DocumentLog.Listener {
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A round lists every open conflict, so each one postpones the next round. */
    private static final long INTERVAL_NANOS_PER_CONFLICT = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Lets many requests share a round. */
    private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** The segment of a document without edits ends after this time, so that no later load repeats its checks. */
    private static final long STORE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A round of a released detector checks its segment again, so it waits for as many new entries, or for this long. */
    private static final long RELEASED_ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** About 0.3 s. A check that takes longer continues within the share of the user whose entry has caused it. */
    private static final long MAX_SHARED_WORK_COUNT = 3_000_000;

    private static final long DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_QUERY_COUNT = 10_000;

    /** After so many entries that need no check, a detector follows them if it must, and otherwise ends its segment. */
    private static final int MAX_UNCHECKED_ENTRY_COUNT = 256;

    private static final int MAX_DISPUTED_UNCHECKED_COUNT = 4096;

    private final ConflictWorkers workers;
    private final DocumentLog document;
    private final EventLoop loop;
    private final MarkAnnouncer announcer;
    private final UncheckedEdits uncheckedEdits;

    /** Null until the first round, and after a failure. Only the running round uses it. */
    private @Nullable ConflictChecker checker;

    /** That of the checker's last round. */
    private @Nullable Result lastResult;

    private List<ConflictQuery> waitingQueries = new ArrayList<>();
    private List<ConflictQuery> runningQueries = List.of();
    private EventLoop.@Nullable Timer timer;
    private long timerNanos;
    private long lastRoundNanos;
    private long lastQueryRoundNanos;

    /** The end of the last round that has checked an entry. */
    private long lastCheckNanos;

    private long lastCommitNanos;
    private long lastEditNanos;
    private long retryNanos;
    private boolean isRunning;
    private boolean isStopped;

    ConflictWorker(ConflictWorkers workers, DocumentLog document) {
        this.workers = workers;
        this.document = document;
        loop = workers.loop;
        announcer = new MarkAnnouncer(document, workers.metrics);
        uncheckedEdits = new UncheckedEdits(workers.queuedBytes);
        long nowNanos = loop.getNanoTime();
        lastCheckNanos = nowNanos;
        lastRoundNanos = nowNanos - ROUND_INTERVAL_NANOS;
        lastQueryRoundNanos = lastRoundNanos;
        lastCommitNanos = nowNanos;
        lastEditNanos = nowNanos;
        retryNanos = nowNanos;
        document.addListener(this);
    }

    void addQuery(ConflictQuery query) {
        if (waitingQueries.size() >= MAX_QUERY_COUNT) {
            query.onFailure().accept(Failures.createOverloaded("too many requests wait for the document's conflicts"));
        } else {
            waitingQueries.add(query);
            scheduleRound();
        }
    }

    @Override
    public void onEditCommitted(LogRecord.Edit edit) {
        uncheckedEdits.addEdit(edit);
        lastEditNanos = loop.getNanoTime();
        if (edit.seq() % MAX_UNCHECKED_ENTRY_COUNT == 0 && !document.hasPendingCheck() && canSkipEntries(edit.seq())) {
            uncheckedEdits.removeThrough(edit.seq() - MAX_UNCHECKED_ENTRY_COUNT / 2);
        }
    }

    @Override
    public void onCommitted() {
        lastCommitNanos = loop.getNanoTime();
        scheduleRound();
    }

    @Override
    public void onClosed(Failure failure) {
        if (!isStopped) {
            stop();
            failQueries(failure);
        }
    }

    /** Starts a round if one is due, and otherwise sets the timer for the next one or for the end of this worker. */
    private void scheduleRound() {
        if (isRunning || isStopped) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        long delayNanos = findRoundDelay(nowNanos);
        if (delayNanos <= 0) {
            startRound();
            return;
        }
        if (delayNanos == Long.MAX_VALUE) {
            delayNanos = Math.max(lastCommitNanos, lastRoundNanos) + getIdleTimeoutNanos() - nowNanos;
        }
        if (delayNanos <= 0) {
            stop();
        } else if (timer == null || nowNanos + delayNanos < timerNanos) {
            cancelTimer();
            timerNanos = nowNanos + delayNanos;
            timer = loop.schedule(delayNanos, () -> {
                timer = null;
                scheduleRound();
            });
        }
    }

    private long getIdleTimeoutNanos() {
        return workers.detectors.isOverBudget() ? 2 * ROUND_INTERVAL_NANOS : IDLE_TIMEOUT_NANOS;
    }

    /** Returns {@code Long.MAX_VALUE} if no round is needed. */
    private long findRoundDelay(long nowNanos) {
        Result result = lastResult;
        if (!waitingQueries.isEmpty()) {
            return Math.max(lastQueryRoundNanos + QUERY_INTERVAL_NANOS, retryNanos) - nowNanos;
        } else if (result == null) {
            boolean isNeeded = document.hasPendingCheck() || lastCommitNanos > lastRoundNanos;
            // A checker that starts after the load uses its versions, instead of reading the same entries.
            long loadNanos = workers.activeDocuments.isLoading(document) ? DEFERRAL_NANOS : 0;
            return isNeeded ? Math.max(retryNanos - nowNanos, loadNanos) : Long.MAX_VALUE;
        }
        long entryCount = document.getCommittedSeq() - result.seq();
        // Only an entry that needs a check can bring back a disputed character.
        if (document.getCommittedHead().conflicts().reportedSeq() > result.seq()
                || announcer.hasChanges()
                || (entryCount > 0
                        && result.needsEveryEntry()
                        && (entryCount > MAX_UNCHECKED_ENTRY_COUNT
                                || result.hasStaleCopies()
                                || uncheckedEdits.mayChangeConflict(document.getCommittedSeq())))) {
            long intervalNanos = ROUND_INTERVAL_NANOS
                    + INTERVAL_NANOS_PER_CONFLICT * result.conflicts().size();
            long roundNanos = lastRoundNanos + Math.min(intervalNanos, MAX_ROUND_INTERVAL_NANOS);
            if (checker != null
                    && !announcer.hasChanges()
                    && entryCount + MAX_UNCHECKED_ENTRY_COUNT < result.seq() - result.segmentStartSeq()
                    && workers.detectors.isReleased(checker)) {
                roundNanos = Math.max(
                        roundNanos,
                        Math.min(lastRoundNanos + RELEASED_ROUND_INTERVAL_NANOS, lastEditNanos + STORE_DELAY_NANOS));
            }
            return roundNanos - nowNanos;
        }
        return result.isStored() ? Long.MAX_VALUE : findSegmentEndDelay(nowNanos);
    }

    /** Returns the time until the segment is ended because no entries, or none that need a check, have followed. */
    private long findSegmentEndDelay(long nowNanos) {
        long endNanos = Math.min(lastEditNanos + STORE_DELAY_NANOS, lastCheckNanos + getIdleTimeoutNanos());
        return canSkipEntries(document.getCommittedSeq()) ? Math.min(0, endNanos - nowNanos) : endNanos - nowNanos;
    }

    private void startRound() {
        isRunning = true;
        runningQueries = waitingQueries;
        waitingQueries = new ArrayList<>();
        if (checker == null || document.areEditsHeld()) {
            // The last records of an earlier checker may be uncommitted, and a held round must reach the last entry.
            document.awaitCommit(this::runRound, this::handleFailure);
        } else {
            runRound();
        }
    }

    private void runRound() {
        Result result = lastResult;
        long seq = document.getCommittedSeq();
        boolean isIdle = result != null
                && !result.isStored()
                && result.repair() == null
                && document.getCommittedHead().conflicts().reportedSeq() <= result.seq()
                // A request does not wait for a checkpoint and its commit, unless requests leave no other round for
                // that.
                && findSegmentEndDelay(loop.getNanoTime()) <= (runningQueries.isEmpty() ? 0 : -STORE_DELAY_NANOS);
        boolean endsSegment =
                isIdle || runningQueries.stream().anyMatch(query -> query.needsCommit() && query.edit() == null);
        var round = new Round(
                result != null && isIdle && runningQueries.isEmpty() && !result.needsEveryEntry() ? result.seq() : seq,
                document.getCommittedHead().conflicts(),
                document.getLastOriginalsSeq(),
                workers.activeDocuments.listRecentVersions(document),
                uncheckedEdits.listEdits(),
                runningQueries.stream()
                        .map(ConflictQuery::edit)
                        .filter(Objects::nonNull)
                        .toList(),
                endsSegment,
                workers.clusterLevel.getLevel());
        ConflictChecker loaded = checker;
        if (loaded != null) {
            checkNextBatch(loaded, round);
            return;
        }
        runTask(Job.NO_USER, selectTaskClass(), reader -> {
            var newChecker = new ConflictChecker(document.getDocumentId(), reader, round);
            return () -> {
                if (isStopped) {
                    return;
                }
                checker = newChecker;
                workers.detectors.addChecker(newChecker);
                if (newChecker.hasUnaddedMarks()) {
                    announcer.announceLoss();
                }
                checkNextBatch(newChecker, round);
            };
        });
    }

    /** Without an open conflict, a new segment that starts at the first entry which needs a check costs less than a long replay. */
    private boolean canSkipEntries(long seq) {
        Result result = lastResult;
        return result != null
                && !result.needsEveryEntry()
                // A new detector may have to replay from the deletion of disputed text.
                && seq - result.seq()
                        > (result.hasDisputes() ? MAX_DISPUTED_UNCHECKED_COUNT : MAX_UNCHECKED_ENTRY_COUNT);
    }

    /** No conflict work uses the threads of loads, opens or rebases, except a short round for which new edits wait. */
    private TaskClass selectTaskClass() {
        if (checker != null && document.areEditsHeld()) {
            return TaskClass.LOOKUP;
        }
        return isAwaited() ? TaskClass.CONFLICT_QUERY : TaskClass.CONFLICT_CHECK;
    }

    private boolean isAwaited() {
        return !runningQueries.isEmpty() || !waitingQueries.isEmpty();
    }

    private void checkNextBatch(ConflictChecker loaded, Round round) {
        runBatch(Job.NO_USER, selectTaskClass(), loaded, round);
    }

    private void runBatch(String user, TaskClass taskClass, ConflictChecker loaded, Round round) {
        long nowNanos = loop.getNanoTime();
        workers.updateBudget();
        runTask(user, taskClass, reader -> {
            workers.detectors.startTask(loaded);
            Runnable continuation = checkBatch(reader, loaded, round, taskClass == TaskClass.COSTLY_CHECK);
            workers.detectors.finishTask(loaded, nowNanos);
            return continuation;
        });
    }

    /** Runs off the event loop, and returns what follows on it. A costly batch is read again, so that no waiting task holds one. */
    private Runnable checkBatch(DocumentReader reader, ConflictChecker loaded, Round round, boolean isCostly) {
        EditBatch batch = loaded.readBatch(reader, round);
        String costlyUser = isCostly ? null : batch.findCostlyUser().orElse(null);
        if (costlyUser != null) {
            return () -> runBatch(costlyUser, TaskClass.COSTLY_CHECK, loaded, round);
        }
        try {
            Result result = loaded.checkBatch(reader, round, batch, isCostly ? Long.MAX_VALUE : MAX_SHARED_WORK_COUNT);
            int entryCount = batch.edits.size();
            return () -> {
                workers.metrics.recordChecks(entryCount);
                if (result == null) {
                    checkNextBatch(loaded, round);
                } else {
                    logResult(result);
                }
            };
        } catch (WorkLimitException exception) {
            return () -> runBatch(exception.getUser(), TaskClass.COSTLY_CHECK, loaded, round);
        }
    }

    /** Runs {@code task} within the share of {@code user}, and then its result on the event loop. */
    private void runTask(String user, TaskClass taskClass, Function<DocumentReader, Runnable> task) {
        if (isStopped) {
            return;
        }
        if (taskClass != TaskClass.LOOKUP) {
            // No edit waits for a slow task.
            document.releaseEdits();
        }
        if (!isAwaited() && document.getTasks().hasLoadBacklog()) {
            // Marks may be late, but keystrokes may not.

            loop.schedule(
                    DEFERRAL_NANOS,
                    () -> runTask(user, taskClass == TaskClass.COSTLY_CHECK ? taskClass : selectTaskClass(), task));
            return;
        }
        document.getTasks().readCommitted(Job.createUnmetered(user), taskClass, task, Runnable::run, failure -> {
            if (failure.code() == ErrorCode.RATE_LIMITED) {
                // The task has not started.
                loop.schedule(ROUND_INTERVAL_NANOS, () -> runTask(user, taskClass, task));
            } else {
                handleFailure(failure);
            }
        });
    }

    private void logResult(Result result) {
        for (LogRecord record : result.records()) {
            if (isStopped || !document.canAppend()) {
                handleFailure(Failures.createBacklogFull());
                return;
            }
            document.appendRecord(record);
        }
        if (result.records().isEmpty()) {
            finishRound(result);
        } else {
            document.awaitCommit(() -> finishRound(result), this::handleFailure);
        }
    }

    private void finishRound(Result result) {
        if (isStopped) {
            return;
        }
        if (lastResult == null || lastResult.seq() < result.seq()) {
            lastCheckNanos = loop.getNanoTime();
        }
        lastResult = result;
        if (!result.hasDisputes()) {
            document.recordUndisputed(result.seq());
        }
        List<DocumentVersion> versions = workers.activeDocuments.listRecentVersions(document);
        uncheckedEdits.removeThrough(Math.min(
                result.seq(),
                versions.isEmpty() ? Long.MAX_VALUE : versions.get(0).seq()));
        uncheckedEdits.setConflicts(result.seq(), result.conflicts());
        announcer.addChanges(result.changedIds());
        if (result.repair() != null) {
            // The copies are marked until the repair is checked, and nobody needs to see that.
            document.releaseEdits();
            new RepairSubmitter(workers.activeDocuments, document, this::continueRound)
                    .submitRepair(result.seq(), result.repair());
            return;
        }
        lastRoundNanos = loop.getNanoTime();
        if (!runningQueries.isEmpty()) {
            lastQueryRoundNanos = lastRoundNanos;
        }
        announcer.announceChanges(result.seq(), result.conflicts(), lastRoundNanos);
        boolean needsHold = answerQueries(result);
        document.releaseEdits();
        isRunning = false;
        if (needsHold) {
            document.holdEdits();
            startRound();
        } else {
            scheduleRound();
        }
    }

    private void continueRound() {
        if (!isStopped) {
            document.awaitCommit(this::runRound, this::handleFailure);
        }
    }

    /** Returns whether a query must be asked again. */
    private boolean answerQueries(Result result) {
        List<ConflictQuery> queries = runningQueries;
        runningQueries = List.of();
        boolean isFinal = result.isStored()
                && result.seq() == document.getAssignedSeq()
                && waitingQueries.stream().noneMatch(query -> query.edit() instanceof MarkEdit.Addition);
        int waitingCount = waitingQueries.size();
        for (ConflictQuery query : queries) {
            if (!query.handler().tryAnswer(result.seq(), result.conflicts(), isFinal)) {
                waitingQueries.add(query.withCommit());
            }
        }
        return waitingQueries.size() > waitingCount;
    }

    /** The checker may be ahead of the log now, so the next round reads the log again, and clients list the conflicts. */
    private void handleFailure(Failure failure) {
        if (isStopped) {
            return;
        }
        discardChecker();
        lastRoundNanos = loop.getNanoTime();
        retryNanos = lastRoundNanos + RETRY_NANOS;
        document.releaseEdits();
        failQueries(failure);
        announcer.announceLoss();
        isRunning = false;
        scheduleRound();
    }

    private void failQueries(Failure failure) {
        List<ConflictQuery> queries = new ArrayList<>(runningQueries);
        queries.addAll(waitingQueries);
        runningQueries = List.of();
        waitingQueries = new ArrayList<>();
        queries.forEach(query -> query.onFailure().accept(failure));
    }

    private void discardChecker() {
        if (checker != null) {
            workers.detectors.removeChecker(checker);
        }
        checker = null;
        lastResult = null;
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void stop() {
        isStopped = true;
        cancelTimer();
        discardChecker();
        uncheckedEdits.removeThrough(document.getCommittedSeq());
        workers.removeWorker(document);
        document.removeListener(this);
    }
}
