package dev.lattice.sequencer.conflict;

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
 * <p>Conflicts follow from the stored state and the entries after it, so a new owner finds the same ones. They are therefore logged only
 * once a second, unless a request changes them or depends on the log.
 */
final class ConflictWorker implements DocumentLog.Listener {
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A round lists every open conflict, so each one postpones the next round. */
    private static final long INTERVAL_NANOS_PER_CONFLICT = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Lets many requests share a round. */
    private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long STORE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A request does not wait for a checkpoint and its commit, unless requests leave no other round for that. */
    private static final long AWAITED_STORE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_QUERY_COUNT = 10_000;

    /** After so many entries that need no check, a detector follows them if it must, and is otherwise replaced at the next check. */
    private static final int MAX_UNCHECKED_ENTRY_COUNT = 256;

    private static final int MAX_DISPUTED_UNCHECKED_COUNT = 4096;

    private final ConflictWorkers workers;
    private final DocumentLog document;
    private final EventLoop loop;
    private final MarkAnnouncer announcer;
    private final UncheckedEdits uncheckedEdits = new UncheckedEdits();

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
    private long lastStoreNanos;
    private long lastCommitNanos;
    private long retryNanos;
    private boolean isRunning;
    private boolean isStopped;

    ConflictWorker(ConflictWorkers workers, DocumentLog document) {
        this.workers = workers;
        this.document = document;
        loop = workers.loop;
        announcer = new MarkAnnouncer(document, workers.metrics);
        long nowNanos = loop.getNanoTime();
        lastStoreNanos = nowNanos - AWAITED_STORE_INTERVAL_NANOS;
        lastRoundNanos = nowNanos - ROUND_INTERVAL_NANOS;
        lastQueryRoundNanos = lastRoundNanos;
        lastCommitNanos = nowNanos;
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
        return workers.isOverBudget() ? 2 * ROUND_INTERVAL_NANOS : IDLE_TIMEOUT_NANOS;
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
            return lastRoundNanos + Math.min(intervalNanos, MAX_ROUND_INTERVAL_NANOS) - nowNanos;
        }
        return result.isStored() ? Long.MAX_VALUE : lastStoreNanos + STORE_INTERVAL_NANOS - nowNanos;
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
        long storeIntervalNanos = runningQueries.isEmpty() ? STORE_INTERVAL_NANOS : AWAITED_STORE_INTERVAL_NANOS;
        boolean storesState = runningQueries.stream().anyMatch(ConflictQuery::needsCommit)
                || loop.getNanoTime() - lastStoreNanos >= storeIntervalNanos;
        var round = new Round(
                document.getCommittedSeq(),
                document.getCommittedHead().conflicts(),
                document.getLastOriginalsSeq(),
                workers.activeDocuments.listRecentVersions(document),
                uncheckedEdits.listEdits(),
                runningQueries.stream()
                        .map(ConflictQuery::edit)
                        .filter(Objects::nonNull)
                        .toList(),
                storesState,
                workers.clusterLevel.getLevel());
        if (checker != null && canSkipEntries(round.seq())) {
            checker = null;
        }
        ConflictChecker loaded = checker;
        if (loaded != null) {
            checkNextBatch(loaded, round);
            return;
        }
        runTask(Job.NO_USER, selectTaskClass(), reader -> {
            var newChecker = new ConflictChecker(document.getDocumentId(), reader, round);
            return () -> {
                checker = newChecker;
                if (newChecker.hasUnaddedMarks()) {
                    announcer.announceLoss();
                }
                checkNextBatch(newChecker, round);
            };
        });
    }

    /** Without an open conflict, a new checker that starts at the first entry which needs a check costs less than a long replay. */
    private boolean canSkipEntries(long seq) {
        Result result = lastResult;
        return result != null
                && result.isStored()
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
        runTask(Job.NO_USER, selectTaskClass(), reader -> {
            EditBatch batch = loaded.readBatch(reader, round);
            Function<DocumentReader, Runnable> check = laterReader -> {
                Result result = loaded.checkBatch(laterReader, round, batch);
                return () -> {
                    workers.metrics.recordChecks(batch.edits.size());
                    if (result == null) {
                        checkNextBatch(loaded, round);
                    } else {
                        logResult(round, result);
                    }
                };
            };
            return batch.findCostlyUser()
                    .<Runnable>map(user -> () -> runTask(user, TaskClass.COSTLY_CHECK, check))
                    .orElseGet(() -> check.apply(reader));
        });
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

    private void logResult(Round round, Result result) {
        for (LogRecord record : result.records()) {
            if (isStopped || !document.canAppend()) {
                handleFailure(Failures.createBacklogFull());
                return;
            }
            document.appendRecord(record);
        }
        if (round.storesState()) {
            lastStoreNanos = loop.getNanoTime();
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
        setResult(result);
        uncheckedEdits.setConflicts(result.seq(), result.conflicts());
        announcer.addChanges(result.changedIds());
        if (result.repair() != null) {
            // The copies are marked until the repair is checked, and nobody needs to see that.
            runningQueries =
                    runningQueries.stream().map(ConflictQuery::withoutEdit).toList();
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
        checker = null;
        setResult(null);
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

    private void setResult(@Nullable Result result) {
        workers.addHeapBytes(
                (result == null ? 0 : result.heapBytes()) - (lastResult == null ? 0 : lastResult.heapBytes()));
        lastResult = result;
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
        setResult(null);
        workers.removeWorker(document);
        document.removeListener(this);
    }
}
