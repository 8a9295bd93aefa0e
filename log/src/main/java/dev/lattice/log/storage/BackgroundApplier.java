package dev.lattice.log.storage;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.NodeContext;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Moves committed entries from memory into the store, a shard at a time, after a random delay or at a size limit. */
final class BackgroundApplier {
    /** The ratio of the default {@code maxShardBacklogBytes} to the default {@code batchBytes}. */
    private static final int BATCHES_PER_BACKLOG = 16;

    private final NodeContext context;
    private final EntryApplier entryApplier;
    private final GroupCommit groupCommit;
    private final StoreWriter storeWriter;
    private final BatchRetention retention;
    private final Consumer<Replica> onApplied;
    private final BitSet waitingShards = new BitSet();
    private final BitSet applyingShards = new BitSet();
    private final long[] dueNanos;
    private final long[] holdEndNanos;
    private long applyingBytes;

    BackgroundApplier(
            NodeContext context,
            int shardCount,
            EntryApplier entryApplier,
            GroupCommit groupCommit,
            StoreWriter storeWriter,
            BatchRetention retention,
            Consumer<Replica> onApplied) {
        this.context = context;
        this.entryApplier = entryApplier;
        this.groupCommit = groupCommit;
        this.storeWriter = storeWriter;
        this.retention = retention;
        this.onApplied = onApplied;
        this.dueNanos = new long[shardCount];
        this.holdEndNanos = new long[shardCount];
        Arrays.fill(holdEndNanos, Long.MIN_VALUE);
    }

    void scheduleApply(Replica replica) {
        int shard = replica.getShard();
        if (applyingShards.get(shard)) {
            return;
        }
        long maxTailBytes = context.clock().getNanos() < holdEndNanos[shard]
                ? context.settings().maxShardBacklogBytes() / 2
                : context.settings().batchBytes();
        if (replica.getTail().getSizeBytes() >= maxTailBytes) {
            startApply(replica);
        } else if (!waitingShards.get(shard)) {
            long intervalNanos = context.settings().applyIntervalNanos();
            long delayNanos = intervalNanos / 2 + context.getLoop().getRandom().nextLong(intervalNanos);
            waitingShards.set(shard);
            dueNanos[shard] = context.clock().getNanos() + delayNanos;
        }
    }

    /** Raises the size limit of {@code shard} for a lease timeout, so that its entries stay in memory. */
    void holdTail(int shard) {
        holdEndNanos[shard] = context.clock().getNanos() + context.settings().leaseTimeoutNanos();
    }

    /** Returns whether the store is behind by over an eighth of the node's backlog, in entries that it has been given. */
    boolean isLagging() {
        return applyingBytes > context.settings().maxNodeBacklogBytes() / 8;
    }

    /**
     * Starts the applies that are due. From a sixteenth of the node's backlog, which only bulk writes reach, it starts all
     * that wait without a hold, and from a half it ends the holds too.
     */
    void startDueApplies(List<Replica> replicas, long unappliedBytes) {
        long nowNanos = context.clock().getNanos();
        boolean isBulk = unappliedBytes > context.settings().maxNodeBacklogBytes() / 16;
        boolean urgent = unappliedBytes > context.settings().maxNodeBacklogBytes() / 2;
        for (int shard = waitingShards.nextSetBit(0); shard >= 0; shard = waitingShards.nextSetBit(shard + 1)) {
            if (urgent) {
                holdEndNanos[shard] = Long.MIN_VALUE;
            }
            if ((isBulk && holdEndNanos[shard] <= nowNanos) || dueNanos[shard] <= nowNanos) {
                startApply(replicas.get(shard));
            }
        }
    }

    private void startApply(Replica replica) {
        int shard = replica.getShard();
        waitingShards.clear(shard);
        if (!hasEntriesToApply(replica)) {
            return;
        }
        applyingShards.set(shard);
        LogTail tail = replica.getTail();
        EntryBatch entries = tail.readBatch(tail.getBase().index(), replica.getCommitIndex(), computeBatchBytes(tail));
        long resetCount = replica.getResetCount();
        applyingBytes += countBytes(entries);
        // The store must not get ahead of the journal, or recovery would find a tail that does not connect to it.
        groupCommit.runAfterSync(() -> submitEntries(replica, resetCount, entries));
    }

    /** Each batch waits for the disk, so a backlog of many times {@code batchBytes} is applied in larger batches. */
    private long computeBatchBytes(LogTail tail) {
        long backlogBytes = Math.min(tail.getSizeBytes(), context.settings().maxShardBacklogBytes());
        return Math.max(context.settings().batchBytes(), backlogBytes / BATCHES_PER_BACKLOG);
    }

    private void submitEntries(Replica replica, long resetCount, EntryBatch entries) {
        if (replica.getResetCount() != resetCount || replica.getState().needsCopy()) {
            finishApply(replica, entries);
            return;
        }
        int shard = replica.getShard();
        boolean isDamageTolerated = replica.isDamageTolerated();
        LogPrefix prefix = replica.getTail().getPrefix(entries.getLastIndex());
        storeWriter.submitTask(
                store -> writeEntries(store, shard, entries, prefix, isDamageTolerated),
                retainedBytes -> {
                    retention.addBatch(shard, entries.getLastIndex(), retainedBytes);
                    if (replica.getResetCount() == resetCount) {
                        replica.discardAppliedEntries(entries.getLastIndex());
                        onApplied.accept(replica);
                    }
                    finishApply(replica, entries);
                },
                failure -> {
                    if (failure.isCorruption() && replica.getResetCount() == resetCount) {
                        replica.requireCopy();
                    }
                    context.scheduleRetry(() -> submitEntries(replica, resetCount, entries));
                });
    }

    private static long countBytes(EntryBatch entries) {
        return entries.entries().stream()
                .mapToLong(entry -> entry.payload().length)
                .sum();
    }

    private void finishApply(Replica replica, EntryBatch entries) {
        applyingBytes -= countBytes(entries);
        applyingShards.clear(replica.getShard());
        if (hasEntriesToApply(replica)) {
            scheduleApply(replica);
        }
    }

    /** Runs on the apply thread, and returns the bytes retained for catch-up. */
    private int writeEntries(
            KeyValueStore store, int shard, EntryBatch entries, LogPrefix prefix, boolean isDamageTolerated) {
        var batch = new WriteBatch();
        int retainedBytes = StoreFormat.putRetainedEntries(batch, shard, entries);
        LogPosition storedPosition = StoreFormat.readAppliedPosition(store, shard);
        // A write that reported a failure may have been applied, and must then not be applied again.
        if (!storedPosition.equals(entries.getLastPosition())) {
            if (!storedPosition.equals(entries.previous())) {
                throw new IllegalStateException(
                        "Cannot apply entries after position=%s to shard=%d at storedPosition=%s"
                                .formatted(entries.previous(), shard, storedPosition));
            }
            List<LogEntry> userEntries = entries.getUserEntries();
            if (!userEntries.isEmpty()) {
                if (isDamageTolerated) {
                    entryApplier.applyDespiteDamage(shard, userEntries, store, batch);
                } else {
                    entryApplier.applyEntries(shard, userEntries, store, batch);
                }
                StorePurger.recordDeletedRanges(batch, shard, entries.getLastIndex());
            }
            new ChangeIndex(shard, entryApplier).putEntries(store, entries, batch);
            StoreFormat.putAppliedPrefix(batch, shard, prefix);
            store.write(batch, false);
        }
        return retainedBytes;
    }

    private static boolean hasEntriesToApply(Replica replica) {
        return !replica.getState().needsCopy()
                && replica.getCommitIndex() > replica.getTail().getBase().index();
    }
}
