package dev.lattice.runtime.netty;

import dev.lattice.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Flushes a set of links together, and limits how many socket writes they make per second. Each write delays the next
 * round, so a node with a few peers flushes almost at once, and one with many sends fewer and fuller packets.
 */
final class FlushPacer {
    private static final long MAX_INTERVAL_NANOS = Long.getLong("x.maxPace", 8_000_000);
    private static final long MIN_TIMER_NANOS = 500_000;

    private final EventLoop loop;
    private final long delayPerWriteNanos;
    private final Runnable roundTask = this::runRound;
    private List<Runnable> pendingFlushes = new ArrayList<>();
    private List<Runnable> runningFlushes = new ArrayList<>();
    private long nextRoundNanos;

    FlushPacer(EventLoop loop, long delayPerWriteNanos) {
        this.loop = loop;
        this.delayPerWriteNanos = delayPerWriteNanos;
    }

    /** Runs {@code flush} once, in the next round. */
    void scheduleFlush(Runnable flush) {
        pendingFlushes.add(flush);
        if (pendingFlushes.size() > 1) {
            return;
        }
        long delayNanos = nextRoundNanos - loop.getNanoTime();
        if (delayNanos > MIN_TIMER_NANOS) {
            loop.schedule(delayNanos, roundTask);
        } else {
            loop.execute(roundTask);
        }
    }

    private void runRound() {
        List<Runnable> flushes = pendingFlushes;
        pendingFlushes = runningFlushes;
        runningFlushes = flushes;
        long nowNanos = loop.getNanoTime();
        nextRoundNanos = Math.min(
                Math.max(nowNanos, nextRoundNanos) + flushes.size() * delayPerWriteNanos,
                nowNanos + MAX_INTERVAL_NANOS);
        flushes.forEach(Runnable::run);
        flushes.clear();
    }
}
