package dev.lattice.sequencer.comment;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.comment.CommentQuery.Outcome;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.LogRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the comment requests of one document, one turn at a time and off the event loop. Each starts once the records of the previous
 * one have committed, so it reads only durable threads. Users take turns, and changes alternate with reads. The worker stops when it
 * is idle.
 */
final class CommentWorker implements DocumentLog.Listener {
    private static final int MAX_USER_TASK_COUNT = 4_096;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The delay of a check for moved anchors, which also bounds their rate. */
    private static final long MOVE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A check that had to read the threads again delays the next by about 20 times its duration. */
    private static final long MOVE_DELAY_NANOS_PER_LOADED_BYTE = 100;

    private static final long MOVE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_SEQ = Long.MAX_VALUE;

    /** {@code outcome} is null if the task needs another turn. */
    private record Turn(@Nullable Outcome outcome, List<LogRecord> checkpoints, long cachedBytes, long loadedBytes) {}

    /** {@code findRefusal} runs on the event loop, just before the append of changed threads. */
    private record Task(
            Job job, CommentQuery query, Supplier<Optional<Failure>> findRefusal, Consumer<DocumentResponse> respond) {}

    private final EventLoop loop;
    private final DocumentLog document;
    private final CacheReservation cacheReservation;
    private final Runnable onStopped;
    private final UserTurns<Task> changes = new UserTurns<>();
    private final UserTurns<Task> reads = new UserTurns<>();
    private boolean wasLastTaskChange;

    /** Only the running task uses it. */
    private Map<String, SideThreads> threadsBySide = new TreeMap<>();

    private long reservedBytes;
    private long lastLoadedBytes;
    private EventLoop.@Nullable Timer idleTimer;
    private long firstUncheckedSeq = NO_SEQ;

    /** Whether a check for moved anchors is scheduled, queued or running. */
    private boolean checkingMoves;

    /** The user of the next check is the author of this entry. */
    private byte[] lastUncheckedEntry = {};

    private boolean running;
    private boolean stopped;

    CommentWorker(EventLoop loop, DocumentLog document, CacheReservation cacheReservation, Runnable onStopped) {
        this.loop = loop;
        this.document = document;
        this.cacheReservation = cacheReservation;
        this.onStopped = onStopped;
    }

    void listThreads(DocumentRequest.ListComments request, Job job, Consumer<DocumentResponse> respond) {
        addTask(new Task(job, new CommentQuery.Listing(request), Optional::empty, respond));
    }

    void changeThreads(DocumentRequest.ChangeComments request, Job job, Consumer<DocumentResponse> respond) {
        long nowMillis = document.getStampClock().getTimeMillis();
        boolean isHeld = document.getLatestHold().isActive();
        addTask(new Task(
                job,
                new CommentQuery.Change(request, nowMillis, document.getCommittedSeq(), isHeld),
                () -> findRefusal(request, isHeld),
                respond));
    }

    /** Announces the threads to which {@code edit} or a later entry brings text back. */
    void checkMoves(LogRecord.Edit edit) {
        firstUncheckedSeq = Math.min(firstUncheckedSeq, edit.seq());
        lastUncheckedEntry = edit.entry();
        scheduleMoveCheck(MOVE_DELAY_NANOS);
    }

    @Override
    public void onClosed(Failure failure) {
        stop();
        for (Task task = pollTask(); task != null; task = pollTask()) {
            task.respond().accept(failure);
        }
    }

    /** A failover may yet lose a hold or a freeze that has not committed, so those give a retryable refusal. */
    private Optional<Failure> findRefusal(DocumentRequest.ChangeComments request, boolean wasHeld) {
        if (document.getLatestHold().isActive() && !wasHeld && CommentChange.isImport(request.change())) {
            return Optional.of(Failures.createOverloaded("a legal hold is being placed"));
        }
        if (document.getLatestHold().isActive() && CommentChange.altersExisting(request.change())) {
            return Optional.of(
                    document.getCommittedHead().hold().isActive()
                            ? Failures.createPermanent(
                                    ErrorCode.DOCUMENT_HELD,
                                    "Document " + document.getDocumentId()
                                            + " is under a legal hold, which keeps its comments as they are")
                            : Failures.createOverloaded("a legal hold is being placed"));
        }
        if (document.isFreezeAppended()) {
            return Optional.of(
                    document.getCommittedFreeze() == null
                            ? Failures.createOverloaded("the document is being frozen")
                            : Failures.createPermanent(
                                    ErrorCode.DOCUMENT_FROZEN,
                                    "Document " + document.getDocumentId() + " is frozen, and so are its comments"));
        }
        return document.canAppend() ? Optional.empty() : Optional.of(Failures.createBacklogFull());
    }

    private void scheduleMoveCheck(long delayNanos) {
        if (!checkingMoves && !stopped && firstUncheckedSeq != NO_SEQ) {
            checkingMoves = true;
            loop.schedule(delayNanos, this::startMoveCheck);
        }
    }

    private void startMoveCheck() {
        if (stopped) {
            return;
        }
        long firstSeq = firstUncheckedSeq;
        firstUncheckedSeq = NO_SEQ;
        // Each turn has a metered job of this user.
        Job job = Job.createUnmetered(
                Entry.readFrom(new ByteReader(lastUncheckedEntry)).user());
        addTask(new Task(job, new CommentQuery.MoveCheck(firstSeq), Optional::empty, response -> {
            checkingMoves = false;
            if (response instanceof Failure) {
                firstUncheckedSeq = Math.min(firstUncheckedSeq, firstSeq);
                scheduleMoveCheck(MOVE_RETRY_NANOS);
            } else {
                scheduleMoveCheck(MOVE_DELAY_NANOS + MOVE_DELAY_NANOS_PER_LOADED_BYTE * lastLoadedBytes);
            }
        }));
    }

    private UserTurns<Task> getQueue(Task task) {
        return task.query() instanceof CommentQuery.Change ? changes : reads;
    }

    private void addTask(Task task) {
        String user = task.job().getUser();
        if (getQueue(task).countItems(user) >= MAX_USER_TASK_COUNT) {
            task.respond().accept(Failures.createOverloaded("too many requests for comments are waiting"));
            return;
        }
        getQueue(task).addLast(user, task);
        if (!running) {
            runNextTask();
        }
    }

    private @Nullable Task pollTask() {
        Task task = (wasLastTaskChange ? reads : changes).pollItem();
        if (task == null) {
            return (wasLastTaskChange ? changes : reads).pollItem();
        }
        wasLastTaskChange = !wasLastTaskChange;
        return task;
    }

    private void runNextTask() {
        if (idleTimer != null) {
            idleTimer.cancel();
        }
        Task task = stopped ? null : pollTask();
        running = task != null;
        if (task == null) {
            idleTimer = stopped ? null : loop.schedule(IDLE_TIMEOUT_NANOS, this::stopIfIdle);
            return;
        }
        Job turnJob;
        try {
            task.job().requireActive();
            // A turn is short, and has its own job, so that a caller who leaves cannot interrupt a replay that others
            // share.
            turnJob = document.getBudget().startJob(task.job().getUser(), 0);
        } catch (BudgetException refusal) {
            failTask(task, refusal.toFailure());
            return;
        }
        startTurn(task, turnJob);
    }

    private void startTurn(Task task, Job turnJob) {
        long seq = document.getCommittedSeq();
        String documentId = document.getDocumentId();
        Map<String, SideThreads> cache = threadsBySide;
        document.getTasks()
                .readCommitted(
                        turnJob,
                        TaskClass.CONTENT,
                        reader -> {
                            var view = new CommentView(reader, seq, cache);
                            Outcome outcome = task.query().runTurn(view);
                            return new Turn(
                                    outcome,
                                    view.takeDueCheckpoints(documentId, outcome == null),
                                    view.estimateCachedBytes(),
                                    view.getLoadedBytes());
                        },
                        turn -> {
                            turnJob.close();
                            finishTurn(task, turn);
                        },
                        failure -> {
                            turnJob.close();
                            // A user who exceeds a share must not make the others read the threads again. That refusal
                            // precedes every change of a cached thread.
                            if (failure.code() != ErrorCode.RATE_LIMITED) {
                                discardCache();
                            }
                            failTask(task, failure);
                        });
    }

    private void finishTurn(Task task, Turn turn) {
        lastLoadedBytes = turn.loadedBytes();
        reserveCache(turn.cachedBytes());
        Outcome outcome = turn.outcome();
        if (outcome != null && !outcome.changedThreads().isEmpty()) {
            Optional<Failure> refusal = task.findRefusal().get();
            if (refusal.isPresent()) {
                abandonChange(task, refusal.get());
                return;
            }
            document.appendRecord(new LogRecord.CommentThreads(document.getDocumentId(), outcome.changedThreads()));
        }
        for (LogRecord checkpoint : turn.checkpoints()) {
            if (document.canAppend()) {
                document.appendRecord(checkpoint);
            }
        }
        if (outcome == null) {
            continueTask(task);
        } else if (outcome.changedThreads().isEmpty()) {
            finishTask(task, outcome);
        } else {
            document.awaitCommit(() -> finishTask(task, outcome), failure -> abandonChange(task, failure));
        }
    }

    /** Waits for the checkpoints, from which the next turn continues if the cache has been discarded. */
    private void continueTask(Task task) {
        if (!document.canAppend()) {
            failTask(task, Failures.createBacklogFull());
            return;
        }
        document.awaitCommit(
                () -> {
                    getQueue(task).addFirst(task.job().getUser(), task);
                    runNextTask();
                },
                failure -> failTask(task, failure));
    }

    private void finishTask(Task task, Outcome outcome) {
        outcome.announcementsBySide()
                .forEach((side, announcement) ->
                        document.announceComments(side, announcement.threads(), announcement.firstAbsentSeq()));
        task.respond().accept(outcome.response());
        runNextTask();
    }

    /** The cache has threads that were not logged. */
    private void abandonChange(Task task, Failure failure) {
        discardCache();
        failTask(task, failure);
    }

    private void failTask(Task task, Failure failure) {
        task.respond().accept(failure);
        // A closed shard fails each task at once, which must not nest.
        loop.execute(this::runNextTask);
    }

    private void reserveCache(long byteCount) {
        cacheReservation.releaseBytes(reservedBytes);
        boolean isReserved =
                !stopped && byteCount > 0 && cacheReservation.tryReserveBytes(document.getBudget(), byteCount);
        reservedBytes = isReserved ? byteCount : 0;
        if (!isReserved) {
            threadsBySide = new TreeMap<>();
        }
    }

    private void discardCache() {
        reserveCache(0);
    }

    private void stopIfIdle() {
        if (!checkingMoves) {
            stop();
        }
    }

    private void stop() {
        if (!stopped) {
            stopped = true;
            discardCache();
            onStopped.run();
            document.removeListener(this);
        }
    }
}
