package dev.lattice.log.shard;

import java.util.concurrent.TimeUnit;

/** How many entries a shard appends per second, measured between samples that are at least half a second apart. */
final class AppendRate {
    private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long windowStartNanos;
    private long windowStartIndex;
    private long entriesPerSecond;

    AppendRate(long nowNanos, long lastIndex) {
        windowStartNanos = nowNanos;
        windowStartIndex = lastIndex;
    }

    /** Ends the window if it is long enough, and returns the rate of the last complete one. */
    long sampleRate(long nowNanos, long lastIndex) {
        if (nowNanos - windowStartNanos >= MIN_WINDOW_NANOS) {
            entriesPerSecond = TimeUnit.SECONDS.toNanos(lastIndex - windowStartIndex) / (nowNanos - windowStartNanos);
            windowStartNanos = nowNanos;
            windowStartIndex = lastIndex;
        }
        return entriesPerSecond;
    }
}
