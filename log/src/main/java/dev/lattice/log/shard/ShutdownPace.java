package dev.lattice.log.shard;

/**
 * Limits the handovers of a stopping node, by their count and by their load, so that successors take them on gradually.
 * Loads are in entries per second. See journal/handover-at-peak.md.
 */
final class ShutdownPace {
    private static final int MIN_TICKS = 10;
    private static final int MAX_TICKS = 35;
    private static final long MIN_LOAD_PER_TICK = 200;

    private final int shardsPerTick;
    private final long loadPerTick;
    private int remainingShardCount;

    /** Negative after the handover of a busy shard, which delays the next one. */
    private long remainingLoad;

    ShutdownPace(int shardCount, long load) {
        shardsPerTick = shardCount / MIN_TICKS + 1;
        loadPerTick = Math.max(MIN_LOAD_PER_TICK, load / MAX_TICKS);
        handleTick();
    }

    void handleTick() {
        remainingShardCount = shardsPerTick;
        remainingLoad = Math.min(0, remainingLoad) + loadPerTick;
    }

    boolean tryAcquireHandover(long load) {
        if (remainingShardCount == 0 || remainingLoad <= 0) {
            return false;
        }
        remainingShardCount--;
        remainingLoad -= load;
        return true;
    }
}
