package dev.lattice.log.storage;

import dev.lattice.log.NodeContext;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.function.IntPredicate;

/** Deletes the applied entries that are kept for catch-up, oldest first, when they exceed the time or byte limit. */
final class BatchRetention {
    private record RetainedBatch(int shard, long lastIndex, int sizeBytes, long createdNanos, boolean recovered) {}

    private final NodeContext context;
    private final StoreWriter storeWriter;
    private final ArrayDeque<RetainedBatch> batches = new ArrayDeque<>();
    private long retainedBytes;
    private boolean deleting;

    BatchRetention(NodeContext context, StoreWriter storeWriter) {
        this.context = context;
        this.storeWriter = storeWriter;
    }

    void addBatch(int shard, long lastIndex, int sizeBytes) {
        enqueueBatch(
                new RetainedBatch(shard, lastIndex, sizeBytes, context.clock().getNanos(), false));
    }

    /** Tracks everything that earlier starts retained as one range, so that startup does not have to read it. */
    void addRecoveredRange(int shard, long lastIndex) {
        enqueueBatch(new RetainedBatch(shard, lastIndex, 0, context.clock().getNanos(), true));
    }

    /** Deletes expired batches, except those of shards being copied: the receiver needs them after its copy. */
    void deleteExpiredBatches(IntPredicate isBeingCopied) {
        if (deleting) {
            return;
        }
        var deletions = new WriteBatch();
        var deletedBatches = new ArrayList<RetainedBatch>();
        for (int remainingCount = batches.size(); remainingCount > 0 && isOldestExpired(); remainingCount--) {
            RetainedBatch batch = batches.removeFirst();
            retainedBytes -= batch.sizeBytes();
            if (isBeingCopied.test(batch.shard())) {
                enqueueBatch(batch);
                continue;
            }
            deletedBatches.add(batch);
            if (batch.recovered()) {
                deletions.deleteRange(
                        StoreFormat.createBatchKey(batch.shard(), 0),
                        StoreFormat.createBatchKey(batch.shard(), batch.lastIndex() + 1));
            } else {
                deletions.delete(StoreFormat.createBatchKey(batch.shard(), batch.lastIndex()));
            }
        }
        if (!deletedBatches.isEmpty()) {
            deleting = true;
            storeWriter.writeBatch(deletions, false, () -> deleting = false, () -> {
                deleting = false;
                deletedBatches.forEach(this::enqueueBatch);
            });
        }
    }

    private boolean isOldestExpired() {
        return retainedBytes > context.settings().retentionBytes()
                || context.clock().getNanosSince(batches.getFirst().createdNanos())
                        > context.settings().retentionNanos();
    }

    private void enqueueBatch(RetainedBatch batch) {
        batches.addLast(batch);
        retainedBytes += batch.sizeBytes();
    }
}
