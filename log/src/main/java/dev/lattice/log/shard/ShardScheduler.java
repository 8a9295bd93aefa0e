package dev.lattice.log.shard;

import dev.lattice.log.storage.GroupCommit;
import dev.lattice.runtime.EventLoop;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** Tracks which shards have work, so that an idle shard costs nothing per tick or per flush. */
final class ShardScheduler {
    /** Planned changes are spread over ticks, because each one makes the new owner load documents. */
    private static final int MAX_PLANNED_CHANGES_PER_TICK = 16;

    /** A stopping node spreads its handovers over this many ticks, a third of its timeout with the default settings. */
    private static final int SHUTDOWN_TICKS = 10;

    private final EventLoop loop;
    private final GroupCommit groupCommit;
    private final int shardCount;
    private final IntPredicate reviewShard;
    private final BitSet activeShards = new BitSet();
    private final BitSet dirtyShards = new BitSet();
    private int plannedChangeLimit = MAX_PLANNED_CHANGES_PER_TICK;
    private int plannedChangeCount;
    private boolean reviewScheduled;

    /** Creates a scheduler. {@code reviewShard} returns whether the shard needs another review at the next tick. */
    ShardScheduler(EventLoop loop, GroupCommit groupCommit, int shardCount, IntPredicate reviewShard) {
        this.loop = loop;
        this.groupCommit = groupCommit;
        this.shardCount = shardCount;
        this.reviewShard = reviewShard;
    }

    /** Reviews {@code shard} at the next tick. */
    void activateShard(int shard) {
        activeShards.set(shard);
    }

    void activateAllShards() {
        activeShards.set(0, shardCount);
    }

    /** Reviews the active shards without waiting for the tick, which matters for the length of a failover. */
    void scheduleReview() {
        if (!reviewScheduled) {
            reviewScheduled = true;
            loop.execute(() -> {
                reviewScheduled = false;
                reviewActiveShards();
            });
        }
    }

    /** Includes {@code shard} in the next flush. */
    void markDirty(int shard) {
        dirtyShards.set(shard);
        groupCommit.requestFlush();
    }

    /** Sets the rate of planned changes to what a stopping node needs for {@code ownedShardCount} handovers. */
    void paceShutdown(int ownedShardCount) {
        plannedChangeLimit = ownedShardCount / SHUTDOWN_TICKS + 1;
    }

    boolean tryAcquirePlannedChange() {
        return plannedChangeCount++ < plannedChangeLimit;
    }

    void handleTick() {
        plannedChangeCount = 0;
        reviewActiveShards();
    }

    void flushDirtyShards(IntConsumer flushShard) {
        for (int shard = dirtyShards.nextSetBit(0); shard >= 0; shard = dirtyShards.nextSetBit(shard + 1)) {
            dirtyShards.clear(shard);
            flushShard.accept(shard);
        }
    }

    private void reviewActiveShards() {
        for (int shard = activeShards.nextSetBit(0); shard >= 0; shard = activeShards.nextSetBit(shard + 1)) {
            activeShards.clear(shard);
            if (reviewShard.test(shard)) {
                activeShards.set(shard);
            }
        }
    }
}
