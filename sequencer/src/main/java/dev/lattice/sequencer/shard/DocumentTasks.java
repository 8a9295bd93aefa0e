package dev.lattice.sequencer.shard;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.TaskQueue;
import dev.lattice.store.ClientKey;
import dev.lattice.store.ClientRecord;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The operations of one {@link DocumentLog} that wait for another thread or for a quorum. Each calls exactly one of its
 * callbacks, and keeps the document open until that returns. It fails if the document is deleted or this node stops
 * serving it meanwhile.
 */
public final class DocumentTasks {
    private static final int MAX_WAITING_TASK_COUNT = 65_536;

    private final ServedShard shard;
    private final DocumentLog document;
    private final RecordOverlay overlay;
    private int operationCount;

    DocumentTasks(ServedShard shard, DocumentLog document, RecordOverlay overlay) {
        this.shard = shard;
        this.document = document;
        this.overlay = overlay;
    }

    /** Waits until a quorum confirms that no other owner had committed anything when this method was called. */
    public void confirmEpoch(Runnable onConfirmed, Consumer<Failure> onFailure) {
        if (beginOperation(onFailure)) {
            shard.node.log.confirmEpoch(
                    shard.shard,
                    confirmed -> endOperation(
                            confirmed ? onConfirmed : () -> onFailure.accept(Failures.createUnavailable(shard.shard)),
                            onFailure));
        }
    }

    /** Runs a {@code query} that belongs to no user. */
    public <T> void readCommitted(
            TaskClass taskClass,
            Function<DocumentReader, T> query,
            Consumer<T> onSuccess,
            Consumer<Failure> onFailure) {
        readCommitted(Job.createUnmetered(Job.NO_USER), taskClass, query, onSuccess, onFailure);
    }

    /** Runs {@code query} off the event loop. It sees at least the records that are committed now. */
    public <T> void readCommitted(
            Job job,
            TaskClass taskClass,
            Function<DocumentReader, T> query,
            Consumer<T> onSuccess,
            Consumer<Failure> onFailure) {
        // A record that leaves the overlay after this copy is in the store's snapshot, which opens later.
        readStore(job, taskClass, overlay.copyRecords(), query, onSuccess, onFailure);
    }

    /** Looks up the outcome of a request, which is stored outside the document. Unlike other operations, it outlasts a deletion. */
    public void findLoggedResponseOfDeleted(
            Job job, RequestKey key, Consumer<Optional<DocumentResponse>> onSuccess, Consumer<Failure> onFailure) {
        var result = new CompletableFuture<Optional<DocumentResponse>>();
        readCommitted(
                job,
                TaskClass.LOOKUP,
                reader -> result.complete(reader.findLoggedResponse(key)),
                isComplete -> onSuccess.accept(result.join()),
                failure -> {
                    if (failure.code() != ErrorCode.DOCUMENT_DELETED) {
                        onFailure.accept(failure);
                    } else if (result.isDone()) {
                        onSuccess.accept(result.join());
                    } else {
                        onFailure.accept(
                                Failures.createOverloaded("it could not read the outcome of an earlier attempt"));
                    }
                });
    }

    /** Reads the row of a client that has no unapplied record. */
    public void readStoredClient(ClientKey client, Consumer<ClientRecord> onSuccess, Consumer<Failure> onFailure) {
        readStore(
                Job.createUnmetered(Job.NO_USER),
                TaskClass.LOOKUP,
                List::of,
                reader -> reader.readStoredClient(client),
                onSuccess,
                onFailure);
    }

    /** Runs {@code task} off the event loop. Its result is discarded if this node stops serving meanwhile. */
    public <T> void runInBackground(
            Job job, TaskClass taskClass, Supplier<T> task, Consumer<T> onSuccess, Consumer<Failure> onFailure) {
        if (!beginOperation(onFailure)) {
            return;
        }
        TaskQueue queue = shard.node.getTaskQueue(taskClass);
        if (queue.permits().getWaitingCount() >= MAX_WAITING_TASK_COUNT) {
            Failure failure = Failures.createOverloaded("too many reads are waiting");
            shard.node.loop.execute(() -> endOperation(() -> onFailure.accept(failure), onFailure));
            return;
        }
        queue.addTask(
                job,
                task,
                result -> endOperation(() -> onSuccess.accept(result), onFailure),
                exception -> endOperation(
                        () -> onFailure.accept(shard.store.reportException(document.getDocumentId(), exception)),
                        onFailure));
    }

    /** Returns whether this node has a backlog of the reads for which opens and keystrokes wait, as after an owner change. */
    public boolean hasLoadBacklog() {
        return shard.node.getTaskQueue(TaskClass.SEQUENCING).permits().getWaitingCount() > 0
                || !hasSpareCapacity(TaskClass.SMALL_LOAD)
                || !hasSpareCapacity(TaskClass.LOOKUP)
                || !hasSpareCapacity(TaskClass.SUBSCRIPTION_LOOKUP);
    }

    private boolean hasSpareCapacity(TaskClass taskClass) {
        return shard.node.getTaskQueue(taskClass).permits().hasSpareCapacity();
    }

    boolean isIdle() {
        return operationCount == 0;
    }

    /** Runs {@code callback} as an operation that has nothing to wait for. */
    void runNow(Runnable callback, Consumer<Failure> onFailure) {
        if (beginOperation(onFailure)) {
            endOperation(callback, onFailure);
        }
    }

    void runUnlessDeleted(Runnable callback, Consumer<Failure> onFailure) {
        if (document.isDeletionCommitted()) {
            onFailure.accept(Failures.createDeleted(document.getDocumentId()));
        } else {
            callback.run();
        }
    }

    private <T> void readStore(
            Job job,
            TaskClass taskClass,
            Supplier<List<LogRecord>> records,
            Function<DocumentReader, T> query,
            Consumer<T> onSuccess,
            Consumer<Failure> onFailure) {
        runInBackground(
                job,
                taskClass,
                () -> shard.store.runQuery(job, taskClass, document.getDocumentId(), records.get(), query),
                onSuccess,
                onFailure);
    }

    private boolean beginOperation(Consumer<Failure> onFailure) {
        if (shard.isClosed()) {
            onFailure.accept(Failures.createNotOwner(shard.shard));
            return false;
        }
        operationCount++;
        return true;
    }

    private void endOperation(Runnable callback, Consumer<Failure> onFailure) {
        if (shard.isClosed()) {
            onFailure.accept(Failures.createNotOwner(shard.shard));
            return;
        }
        // The operation stays counted during its callback, which may start another one or add a listener.
        runUnlessDeleted(callback, onFailure);
        operationCount--;
        document.releaseIfUnused();
    }
}
