package dev.lattice.coordination.zookeeper;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends a request at once while few are in flight, and otherwise in a batch with the others that wait. ZooKeeper's cost is
 * mostly per request, and a failover makes several for each shard. Thread-safe. See journal/many-shard-failover.md.
 */
final class RequestBatcher<T, R> {
    static final int MAX_BATCH_SIZE = 64;
    static final int MAX_PENDING_BATCH_COUNT = 4;

    private record Waiter<T, R>(T request, CompletableFuture<R> result) {}

    private final Function<List<T>, CompletableFuture<List<R>>> sendBatch;
    private final ArrayDeque<Waiter<T, R>> waiters = new ArrayDeque<>();
    private int pendingBatchCount;

    /** {@code sendBatch} returns one result for each request, in their order. */
    RequestBatcher(Function<List<T>, CompletableFuture<List<R>>> sendBatch) {
        this.sendBatch = sendBatch;
    }

    CompletableFuture<R> submitRequest(T request) {
        var result = new CompletableFuture<R>();
        synchronized (this) {
            waiters.add(new Waiter<>(request, result));
        }
        sendNextBatch();
        return result;
    }

    private void sendNextBatch() {
        List<Waiter<T, R>> batch = takeBatch();
        if (batch.isEmpty()) {
            return;
        }
        var unused = sendBatch
                .apply(batch.stream().map(Waiter::request).toList())
                .whenComplete((results, failure) -> {
                    synchronized (this) {
                        pendingBatchCount--;
                    }
                    sendNextBatch();
                    for (int index = 0; index < batch.size(); index++) {
                        if (failure == null) {
                            batch.get(index).result().complete(results.get(index));
                        } else {
                            batch.get(index).result().completeExceptionally(failure);
                        }
                    }
                });
    }

    private synchronized List<Waiter<T, R>> takeBatch() {
        var batch = new ArrayList<Waiter<T, R>>();
        while (pendingBatchCount < MAX_PENDING_BATCH_COUNT && batch.size() < MAX_BATCH_SIZE && !waiters.isEmpty()) {
            batch.add(waiters.remove());
        }
        pendingBatchCount += batch.isEmpty() ? 0 : 1;
        return batch;
    }
}
