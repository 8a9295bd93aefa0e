package dev.lattice.client;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Computes each edit's {@code seenSeq}, by the rules in docs/integrators/protocol.md#declarations. It errs towards earlier versions. */
final class SeenVersions {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

    /** A reaction takes 1 s. */
    private static final int REACTION_TICK_COUNT = 8;

    private static final long MAX_RUN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_RUN_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The version at the start of each of the latest ticks, in a ring. */
    private final long[] seqsByTick = new long[REACTION_TICK_COUNT + 1];

    private long lastTick;
    private long runSeenSeq;
    private long runStartNanos;
    private long lastEditNanos;

    /** Starts at a snapshot, which counts as seen. */
    void reset(long nowNanos, long seq) {
        Arrays.fill(seqsByTick, seq);
        lastTick = Math.floorDiv(nowNanos, TICK_NANOS);
        runSeenSeq = 0;
    }

    /** Records that the copy has had version {@code seq} since the last call. Call it before entries are applied. */
    void advanceTime(long nowNanos, long seq) {
        long tick = Math.floorDiv(nowNanos, TICK_NANOS);
        for (long next = Math.max(lastTick, tick - seqsByTick.length) + 1; next <= tick; next++) {
            seqsByTick[Math.floorMod(next, seqsByTick.length)] = seq;
        }
        lastTick = tick;
    }

    /** Returns the {@code seenSeq} of an edit of version {@code seq}. {@code followsOwnTyping} is whether it can continue a run. */
    long recordEdit(long nowNanos, long seq, boolean followsOwnTyping) {
        boolean continuesRun = followsOwnTyping
                && runSeenSeq != 0
                && nowNanos - lastEditNanos < MAX_RUN_PAUSE_NANOS
                && nowNanos - runStartNanos < MAX_RUN_NANOS;
        if (!continuesRun) {
            advanceTime(nowNanos, seq);
            runSeenSeq = seqsByTick[Math.floorMod(lastTick - REACTION_TICK_COUNT, seqsByTick.length)];
            runStartNanos = nowNanos;
        }
        lastEditNanos = nowNanos;
        return runSeenSeq;
    }
}
