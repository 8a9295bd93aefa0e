package dev.lattice.archive.cluster;

import java.util.concurrent.TimeUnit;

/** Limits the bytes per second of several threads together. */
final class Throttle {
    private final double nanosPerByte;
    private long nextNanos = System.nanoTime();
    private long totalBytes;

    Throttle(double bytesPerSecond) {
        nanosPerByte = TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
    }

    void waitForBytes(long byteCount) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(reserveBytes(byteCount));
    }

    synchronized long getTotalBytes() {
        return totalBytes;
    }

    private synchronized long reserveBytes(long byteCount) {
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(0, nextNanos - nowNanos);
        nextNanos = nowNanos + delayNanos + (long) (byteCount * nanosPerByte);
        totalBytes += byteCount;
        return delayNanos;
    }
}
