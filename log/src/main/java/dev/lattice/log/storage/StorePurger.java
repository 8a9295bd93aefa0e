package dev.lattice.log.storage;

import dev.lattice.log.NodeContext;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes deleted key ranges from the disk. A {@link PendingPurge} is stored atomically with each deletion, so it survives
 * a restart. It runs once the entries that wrote the range are no longer retained, and compacts both.
 */
public final class StorePurger {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorePurger.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** After a purge, the next one waits this many times its duration, which leaves the disk to the journal. */
    private static final int PAUSE_FACTOR = 4;

    private final NodeContext context;
    private final StoreWriter storeWriter;
    private long dueNanos;
    private boolean running;

    StorePurger(NodeContext context, StoreWriter storeWriter) {
        this.context = context;
        this.storeWriter = storeWriter;
        dueNanos = context.clock().getNanos() + POLL_INTERVAL_NANOS;
    }

    /** Adds a pending purge for each range that {@code batch} deletes. */
    public static void recordDeletedRanges(WriteBatch batch, int shard, long lastIndex) {
        List<WriteBatch.Mutation> mutations = batch.getMutations();
        int mutationCount = mutations.size();
        for (int index = 0; index < mutationCount; index++) {
            if (mutations.get(index) instanceof WriteBatch.DeleteRange range) {
                StoreFormat.putPendingPurge(
                        batch, new PendingPurge(shard, lastIndex, range.startKey(), range.endKey()));
            }
        }
    }

    /** Compacts the ranges of one purge that is ready, and returns it. Blocks. */
    static Optional<PendingPurge> compactNextRange(KeyValueStore store) {
        Optional<PendingPurge> nextPurge = findReadyPurge(store);
        nextPurge.ifPresent(purge -> {
            store.compactRange(purge.startKey(), purge.endKey());
            store.compactRange(createFirstBatchKey(purge), createEndBatchKey(purge));
        });
        return nextPurge;
    }

    void purgeIfDue() {
        long startNanos = context.clock().getNanos();
        if (running || startNanos < dueNanos) {
            return;
        }
        running = true;
        KeyValueStore store = context.environment().store();
        Runnable pollLater = () -> scheduleNextPurge(POLL_INTERVAL_NANOS);
        Runnable continuePurging =
                () -> scheduleNextPurge(PAUSE_FACTOR * context.clock().getNanosSince(startNanos));
        context.environment()
                .readExecutor()
                .submit(
                        () -> compactNextRange(store),
                        finishedPurge -> finishedPurge.ifPresentOrElse(
                                purge -> storeWriter.writeBatch(
                                        new WriteBatch().delete(StoreFormat.createPurgeKey(purge)),
                                        false,
                                        continuePurging,
                                        pollLater),
                                pollLater),
                        failure -> {
                            LOGGER.warn(
                                    "Cannot compact deleted data off the disk",
                                    StorageFailures.requireStorageFailure(failure));
                            pollLater.run();
                        });
    }

    private void scheduleNextPurge(long delayNanos) {
        running = false;
        dueNanos = context.clock().getNanos() + delayNanos;
    }

    private static Optional<PendingPurge> findReadyPurge(KeyValueStore store) {
        List<PendingPurge> readyPurges = new ArrayList<>(1);
        Set<Integer> waitingShards = new HashSet<>();
        StoreFormat.visitPendingPurges(store, purge -> {
            if (waitingShards.contains(purge.shard())
                    || store.findLast(createFirstBatchKey(purge), createEndBatchKey(purge)) != null) {
                waitingShards.add(purge.shard());
            } else {
                readyPurges.add(purge);
            }
            return readyPurges.isEmpty();
        });
        return readyPurges.stream().findFirst();
    }

    private static byte[] createFirstBatchKey(PendingPurge purge) {
        return StoreFormat.createBatchKey(purge.shard(), 0);
    }

    private static byte[] createEndBatchKey(PendingPurge purge) {
        return StoreFormat.createBatchKey(purge.shard(), purge.lastIndex() + 1);
    }
}
