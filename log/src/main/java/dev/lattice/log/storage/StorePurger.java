package dev.lattice.log.storage;

import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes deleted key ranges from the disk. A {@link PendingPurge} is stored atomically with each deletion, so it survives
 * a restart. Once the entries that wrote the range are no longer retained, it joins the next {@link PurgePlan}.
 */
public final class StorePurger {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorePurger.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeContext context;
    private final StoreWriter storeWriter;
    private @Nullable PurgePlan plan;
    private long[] resetCounts = {};
    private int finishedCompactionCount;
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

    void purgeIfDue(List<Replica> replicas) {
        if (running || context.clock().getNanos() < dueNanos) {
            return;
        }
        running = true;
        KeyValueStore store = context.environment().store();
        PurgePlan currentPlan = plan;
        if (currentPlan == null) {
            resetCounts = replicas.stream().mapToLong(Replica::getResetCount).toArray();
            submitTask(() -> PurgePlan.createPlan(store), newPlan -> {
                plan = newPlan.purges().isEmpty() ? null : newPlan;
                finishedCompactionCount = 0;
                scheduleNextStep(plan == null ? POLL_INTERVAL_NANOS : 0);
            });
        } else if (finishedCompactionCount < currentPlan.compactions().size()) {
            compactRange(store, currentPlan.compactions().get(finishedCompactionCount));
        } else {
            // A replica that was discarded again has recorded the same purge again, perhaps after its compaction.
            WriteBatch batch = currentPlan.createCompletionBatch(
                    shard -> replicas.get(shard).getResetCount() == resetCounts[shard]);
            storeWriter.writeBatch(batch, false, this::endPlan, this::endPlan);
        }
    }

    /** Afterwards the purger pauses for as long as the compaction took, which leaves the disk to the journal. */
    private void compactRange(KeyValueStore store, KeyRange range) {
        long startNanos = context.clock().getNanos();
        submitTask(
                () -> {
                    store.compactRange(range.startKey(), range.endKey());
                    return range;
                },
                compactedRange -> {
                    finishedCompactionCount++;
                    scheduleNextStep(context.clock().getNanosSince(startNanos));
                });
    }

    private <T> void submitTask(Supplier<T> task, Consumer<T> onSuccess) {
        context.environment().readExecutor().submit(task, onSuccess, failure -> {
            LOGGER.warn("Cannot compact deleted data off the disk", StorageFailures.requireStorageFailure(failure));
            scheduleNextStep(POLL_INTERVAL_NANOS);
        });
    }

    private void endPlan() {
        plan = null;
        scheduleNextStep(POLL_INTERVAL_NANOS);
    }

    private void scheduleNextStep(long delayNanos) {
        running = false;
        dueNanos = context.clock().getNanos() + delayNanos;
    }
}
