package dev.lattice.loadgen.measure;

import java.util.concurrent.TimeUnit;

/** Monotonic time since typing started. The wall clock is read once, only to agree on the start with other machines. */
public final class RunClock {
    private final long startEpochMillis;
    private final long startNanos;

    public RunClock(long startEpochMillis) {
        this.startEpochMillis = startEpochMillis;
        startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(startEpochMillis - System.currentTimeMillis());
    }

    /** Returns the second of a timeline that contains {@code elapsedNanos}. */
    public static int convertToSecond(long elapsedNanos) {
        return (int) Math.max(0, elapsedNanos / 1_000_000_000);
    }

    public long getStartEpochMillis() {
        return startEpochMillis;
    }

    public long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    public double getElapsedSeconds() {
        return getElapsedNanos() / 1e9;
    }

    public void sleepUntilSecond(double second) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep((long) (second * 1e9) - getElapsedNanos());
    }
}
