package dev.lattice.loadgen.typing;

import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** The times of one typist's keystrokes: bursts and pauses with a given mean rate. It never depends on the server. */
public final class KeystrokeSchedule {
    private static final double MEAN_BURST_KEYS = 12;
    private static final double MAX_BURST_INTERVAL_NANOS = 150e6;

    private final RandomGenerator random;
    private final double burstIntervalNanos;
    private final double meanPauseNanos;
    private long nextNanos;

    /** The end of the first pause, while an added keystroke precedes it; otherwise 0. */
    private long postponedNanos;

    public KeystrokeSchedule(RandomGenerator random, double keysPerSecond, long startNanos) {
        this.random = random;
        double meanIntervalNanos = 1e9 / keysPerSecond;
        burstIntervalNanos = Math.min(0.6 * meanIntervalNanos, MAX_BURST_INTERVAL_NANOS);
        meanPauseNanos = (meanIntervalNanos - burstIntervalNanos) * MEAN_BURST_KEYS;
        // Starting in the stationary distribution keeps all typists from bursting together in the first seconds.
        boolean startsInPause = random.nextDouble() >= burstIntervalNanos / meanIntervalNanos;
        nextNanos = startNanos + (long) (random.nextDouble() * burstIntervalNanos) + (startsInPause ? drawPause() : 0);
    }

    public long getNextNanos() {
        return nextNanos;
    }

    /** Adds one keystroke at a random time before {@code deadlineNanos} if the first pause lasts longer than that. */
    public void ensureKeystrokeBefore(long deadlineNanos) {
        if (nextNanos >= deadlineNanos) {
            postponedNanos = nextNanos;
            nextNanos = random.nextLong(deadlineNanos);
        }
    }

    /**
     * Passes the time of every keystroke through {@code dueNanos} to {@code typeKey}. With one keystroke per turn of its
     * event loop, a typist would fall further behind the longer the turns take.
     */
    public void consumeDueKeystrokes(long dueNanos, LongConsumer typeKey) {
        while (nextNanos <= dueNanos) {
            typeKey.accept(nextNanos);
            advance();
        }
    }

    public void advance() {
        if (postponedNanos != 0) {
            nextNanos = postponedNanos;
            postponedNanos = 0;
            return;
        }
        nextNanos += (long) (burstIntervalNanos * random.nextDouble(0.3, 1.7));
        if (random.nextDouble() < 1 / MEAN_BURST_KEYS) {
            nextNanos += drawPause();
        }
    }

    private long drawPause() {
        return (long) (meanPauseNanos * random.nextExponential());
    }
}
