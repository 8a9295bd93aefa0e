package dev.lattice.loadgen.generator;

import java.util.concurrent.TimeUnit;

/** Makes a client a slow reader until typing stops. */
final class ReadThrottle {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long READING_NANOS = PERIOD_NANOS / 20;

    private ReadThrottle() {}

    /** @param stalls whether the client reads nothing at all, instead of for a twentieth of each period */
    static void throttleReads(SimulatedClient reader, boolean stalls) {
        GeneratorLoop loop = reader.loop;
        loop.scheduleDuringTyping(0, () -> reader.client.setReadingPaused(true));
        long lastNanos = loop.getStopNanos() - 2 * READING_NANOS;
        for (long nanos = loop.random.nextLong(1, PERIOD_NANOS); !stalls && nanos < lastNanos; nanos += PERIOD_NANOS) {
            loop.scheduleDuringTyping(nanos, () -> reader.client.setReadingPaused(false));
            loop.scheduleDuringTyping(nanos + READING_NANOS, () -> reader.client.setReadingPaused(true));
        }
        loop.scheduleDuringTyping(loop.getStopNanos() - 1, () -> reader.client.setReadingPaused(false));
    }
}
