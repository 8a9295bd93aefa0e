package dev.lattice.loadgen.measure;

import java.util.concurrent.TimeUnit;

/** Monotonic time since typing started. The wall clock is read once, only to agree on the start with other machines. */
public final class RunClock {
    private static final long MIN_START_DELAY_MILLIS = 500;
    private static final long START_DELAY_MILLIS_PER_GENERATOR = 8;

    private final long startEpochMillis;
    private final long startNanos;

    public RunClock(long startEpochMillis) {
        this.startEpochMillis = startEpochMillis;
        startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(startEpochMillis - System.currentTimeMillis());
    }

    /**
     * Returns a clock that starts once {@code generatorCount} generators can have learned its start time. That is a
     * whole Unix second, so that a script can inject faults at exact offsets from the printed value.
     */
    public static RunClock scheduleStart(int generatorCount) {
        long earliestEpochMillis =
                System.currentTimeMillis() + MIN_START_DELAY_MILLIS + START_DELAY_MILLIS_PER_GENERATOR * generatorCount;
        return new RunClock((earliestEpochMillis / 1000 + 1) * 1000);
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
