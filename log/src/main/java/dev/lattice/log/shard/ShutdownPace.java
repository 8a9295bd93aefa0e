package dev.lattice.log.shard;

/**
 * Limits the handovers of a stopping node, by their count and by their load, so that successors take them on gradually.
 * A shard's unapplied entries, which span about 1.6 s on average, stand for its load. See journal/handover-at-peak.md.
 */
final class ShutdownPace {
    private static final int MIN_TICKS = 10;
    private static final int MAX_TICKS = 35;
    private static final long MIN_ENTRIES_PER_TICK = 300;

    private final int shardsPerTick;
    private final long entriesPerTick;
    private int remainingShardCount;

    /** Negative after the handover of a busy shard, which delays the next one. */
    private long remainingEntryCount;

    ShutdownPace(int shardCount, long entryCount) {
        shardsPerTick = shardCount / MIN_TICKS + 1;
        entriesPerTick = Math.max(MIN_ENTRIES_PER_TICK, entryCount / MAX_TICKS);
        handleTick();
    }

    void handleTick() {
        remainingShardCount = shardsPerTick;
        remainingEntryCount = Math.min(0, remainingEntryCount) + entriesPerTick;
    }

    boolean tryAcquireHandover(long entryCount) {
        if (remainingShardCount == 0 || remainingEntryCount <= 0) {
            return false;
        }
        remainingShardCount--;
        remainingEntryCount -= entryCount;
        return true;
    }
}
