package dev.lattice.sequencer.comment;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredThread;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the comment requests of one document, one at a time and off the event loop. Each starts once the records of the previous
 * one have committed, so it reads only durable threads. The worker holds no text, and stops when it is idle.
 */
final class CommentWorker implements DocumentLog.Listener {
    private static final int MAX_QUEUED_TASK_COUNT = 4_096;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The delay of a check for moved anchors, which also bounds their rate. */
    private static final long MOVE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MOVE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_SEQ = Long.MAX_VALUE;

    /** A larger change is announced without its threads, so that it does not delay the entries of a room. */
    private static final int MAX_ANNOUNCED_BYTES = 64 << 10;

    /**
     * @param changedThreads must commit before anybody learns the rest
     * @param announcements encoded {@link ThreadList}s by side, or empty arrays
     */
    private record Outcome(
            List<StoredThread> changedThreads, Map<String, byte[]> announcements, DocumentResponse response) {
        static Outcome fromResponse(DocumentResponse response) {
            return new Outcome(List.of(), Map.of(), response);
        }
    }

    private record Completion(Outcome outcome, List<LogRecord> checkpoints) {}

    /** {@code findRefusal} runs on the event loop, just before the append of changed threads. */
    private record Task(
            Job job,
            Function<CommentView, Outcome> query,
            Supplier<Optional<Failure>> findRefusal,
            Consumer<DocumentResponse> respond) {}

    private final EventLoop loop;
    private final DocumentLog document;
    private final Runnable onStopped;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();

    /** Only the running task uses it. */
    private Map<String, AnchorTracker> trackersBySide = new TreeMap<>();

    private EventLoop.@Nullable Timer idleTimer;
    private long firstUncheckedSeq = NO_SEQ;
    private boolean running;
    private boolean stopped;

    CommentWorker(EventLoop loop, DocumentLog document, Runnable onStopped) {
        this.loop = loop;
        this.document = document;
        this.onStopped = onStopped;
    }

    void listThreads(String userSide, Job job, Consumer<DocumentResponse> respond) {
        addTask(new Task(
                job,
                view -> Outcome.fromResponse(createResponse(view, userSide, thread -> !thread.isDeleted())),
                Optional::empty,
                respond));
    }

    void changeThreads(DocumentRequest.ChangeComments request, Job job, Consumer<DocumentResponse> respond) {
        long nowMillis = document.getStampClock().getTimeMillis();
        addTask(new Task(job, view -> applyChange(view, request, nowMillis), () -> findRefusal(request), respond));
    }

    /** Announces the threads to which entry {@code seq} or a later one brings text back. */
    void checkMoves(long seq) {
        scheduleMoveCheck(seq, MOVE_DELAY_NANOS);
    }

    @Override
    public void onClosed(Failure failure) {
        stop();
        while (!tasks.isEmpty()) {
            tasks.remove().respond().accept(failure);
        }
    }

    /** A failover may yet lose a hold or a freeze that has not committed, so those give a retryable refusal. */
    private Optional<Failure> findRefusal(DocumentRequest.ChangeComments request) {
        if (document.getLatestHold().isActive() && CommentChange.erasesText(request.change())) {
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

    private static Outcome applyChange(CommentView view, DocumentRequest.ChangeComments request, long nowMillis) {
        String userSide = request.commenter().side();
        ThreadEditor.Result result;
        try {
            result = new ThreadEditor(view, request.commenter(), request.changeId(), nowMillis)
                    .applyChange(CommentChange.readFrom(new ByteReader(request.change())));
        } catch (ThreadEditor.RefusedException refusal) {
            return Outcome.fromResponse(refusal.toFailure());
        }
        Predicate<CommentThread> isAnswered = thread -> result.answeredIds().contains(thread.id());
        Map<String, byte[]> announcements = new TreeMap<>();
        for (StoredThread stored : result.changedThreads()) {
            announcements.computeIfAbsent(
                    stored.thread().side(), side -> encodeAnnouncement(view, view.locateThreads(side, isAnswered)));
        }
        return new Outcome(result.changedThreads(), announcements, createResponse(view, userSide, isAnswered));
    }

    private static Outcome findMoves(CommentView view, long firstSeq) {
        Map<String, byte[]> announcements = new TreeMap<>();
        for (String side : view.reader.getComments().listSides()) {
            List<CommentThread> moved = view.locateMovedThreads(side, firstSeq);
            if (!moved.isEmpty()) {
                announcements.put(side, encodeAnnouncement(view, moved));
            }
        }
        return new Outcome(List.of(), announcements, new DocumentResponse.Committed(0));
    }

    private static byte[] encodeAnnouncement(CommentView view, List<CommentThread> threads) {
        byte[] encoded = new ThreadList(view.seq, threads).toBytes();
        return encoded.length <= MAX_ANNOUNCED_BYTES ? encoded : new byte[0];
    }

    private static DocumentResponse createResponse(
            CommentView view, String userSide, Predicate<CommentThread> isSelected) {
        List<CommentThread> threads = CommentThread.listReadableSides(userSide).stream()
                .flatMap(side -> view.locateThreads(side, isSelected).stream())
                .sorted(Comparator.comparingInt(CommentThread::start)
                        .thenComparingLong(thread -> thread.isDeleted()
                                ? 0
                                : thread.comments().get(0).timeMillis())
                        .thenComparingLong(CommentThread::id))
                .toList();
        return DocumentResponse.Comments.fromList(new ThreadList(view.seq, threads));
    }

    private void scheduleMoveCheck(long seq, long delayNanos) {
        if (firstUncheckedSeq == NO_SEQ) {
            loop.schedule(delayNanos, this::startMoveCheck);
        }
        firstUncheckedSeq = Math.min(firstUncheckedSeq, seq);
    }

    private void startMoveCheck() {
        long firstSeq = firstUncheckedSeq;
        if (stopped) {
            return;
        }
        if (running && tasks.stream().anyMatch(task -> task.job().getUser().equals(Job.NO_USER))) {
            loop.schedule(MOVE_DELAY_NANOS, this::startMoveCheck);
            return;
        }
        firstUncheckedSeq = NO_SEQ;
        addTask(new Task(
                Job.createUnmetered(Job.NO_USER), view -> findMoves(view, firstSeq), Optional::empty, response -> {
                    if (response instanceof Failure && !stopped) {
                        scheduleMoveCheck(firstSeq, MOVE_RETRY_NANOS);
                    }
                }));
    }

    private void addTask(Task task) {
        if (tasks.size() >= MAX_QUEUED_TASK_COUNT) {
            task.respond().accept(Failures.createOverloaded("too many requests for comments are waiting"));
            return;
        }
        tasks.add(task);
        if (!running) {
            runNextTask();
        }
    }

    private void runNextTask() {
        if (idleTimer != null) {
            idleTimer.cancel();
        }
        running = !stopped && !tasks.isEmpty();
        if (!running) {
            idleTimer = stopped ? null : loop.schedule(IDLE_TIMEOUT_NANOS, this::stopIfIdle);
            return;
        }
        Task task = tasks.remove();
        long seq = document.getCommittedSeq();
        String documentId = document.getDocumentId();
        Map<String, AnchorTracker> trackers = trackersBySide;
        document.getTasks()
                .readCommitted(
                        task.job(),
                        TaskClass.CONTENT,
                        reader -> {
                            var view = new CommentView(reader, seq, trackers);
                            return new Completion(task.query().apply(view), view.takeDueCheckpoints(documentId));
                        },
                        completion -> commitOutcome(task, completion),
                        failure -> failTask(task, failure));
    }

    private void commitOutcome(Task task, Completion completion) {
        Outcome outcome = completion.outcome();
        if (!outcome.changedThreads().isEmpty()) {
            Optional<Failure> refusal = task.findRefusal().get();
            if (refusal.isPresent()) {
                failTask(task, refusal.get());
                return;
            }
            document.appendRecord(new LogRecord.CommentThreads(document.getDocumentId(), outcome.changedThreads()));
        }
        for (LogRecord checkpoint : completion.checkpoints()) {
            if (document.canAppend()) {
                document.appendRecord(checkpoint);
            }
        }
        if (outcome.changedThreads().isEmpty()) {
            finishTask(task, outcome);
        } else {
            document.awaitCommit(() -> finishTask(task, outcome), failure -> failTask(task, failure));
        }
    }

    private void finishTask(Task task, Outcome outcome) {
        outcome.announcements().forEach(document::announceComments);
        task.respond().accept(outcome.response());
        runNextTask();
    }

    private void failTask(Task task, Failure failure) {
        // The cache may hold the anchor of a thread that was not logged.
        trackersBySide = new TreeMap<>();
        task.respond().accept(failure);
        // A closed shard fails each task at once, which must not nest.
        loop.execute(this::runNextTask);
    }

    private void stopIfIdle() {
        if (firstUncheckedSeq == NO_SEQ) {
            stop();
        }
    }

    private void stop() {
        if (!stopped) {
            stopped = true;
            onStopped.run();
            document.removeListener(this);
        }
    }
}
