package dev.lattice.log.shard;

import dev.lattice.log.storage.GroupCommit;
import dev.lattice.runtime.EventLoop;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Tracks which shards have work, so that an idle shard costs nothing per tick or per flush. */
final class ShardScheduler {
    /** Planned changes are spread over ticks, because each one makes the new owner load documents. */
    private static final int MAX_PLANNED_CHANGES_PER_TICK = 16;

    /** Thousands of simultaneous claims would all take as long as the last. See journal/many-shard-failover.md. */
    private static final int MAX_IDLE_CLAIMS_PER_TICK = 128;

    /** Leaves the processors to the failover of the edited shards, before the second group of idle ones starts. */
    private static final int IDLE_CLAIM_DELAY_TICKS = 2;

    private final EventLoop loop;
    private final GroupCommit groupCommit;
    private final int shardCount;
    private final IntPredicate reviewShard;
    private final BitSet activeShards = new BitSet();
    private final BitSet dirtyShards = new BitSet();
    private @Nullable ShutdownPace shutdownPace;
    private int plannedChangeCount;
    private int idleClaimCount;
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

    boolean tryAcquirePlannedChange() {
        return plannedChangeCount++ < MAX_PLANNED_CHANGES_PER_TICK;
    }

    /** Queues the claim of a shard that nobody edits, and returns the number of ticks that it must wait. */
    int reserveIdleClaim() {
        int groupIndex = idleClaimCount++ / MAX_IDLE_CLAIMS_PER_TICK;
        return groupIndex == 0 ? 0 : IDLE_CLAIM_DELAY_TICKS + groupIndex;
    }

    void beginShutdown(ShutdownPace pace) {
        shutdownPace = pace;
    }

    /** Returns whether a shard with {@code entriesPerSecond} may be handed over now. Only a stopping node waits. */
    boolean tryAcquireHandover(long entriesPerSecond) {
        return shutdownPace == null || shutdownPace.tryAcquireHandover(entriesPerSecond);
    }

    void handleTick() {
        plannedChangeCount = 0;
        idleClaimCount = Math.max(0, idleClaimCount - MAX_IDLE_CLAIMS_PER_TICK);
        if (shutdownPace != null) {
            shutdownPace.handleTick();
        }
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
