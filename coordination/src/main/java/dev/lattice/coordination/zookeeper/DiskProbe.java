package dev.lattice.coordination.zookeeper;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk that stalls or fails. ZooKeeper does not: a member answers pings without its disk, and two others commit
 * without it. Thread-safe.
 */
final class DiskProbe {
    static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Longer than the 4 s in which a restarted member must synchronize with the leader. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);

    interface SyncedWrite {
        void writeAndSync() throws IOException;
    }

    private final SyncedWrite write;
    private final LongSupplier getNanoTime;
    private volatile long startNanos;
    private volatile boolean isWriting;
    private volatile boolean hasFailed;

    DiskProbe(SyncedWrite write, LongSupplier getNanoTime) {
        this.write = write;
        this.getNanoTime = getNanoTime;
    }

    /** Call every {@link #INTERVAL_NANOS}, on a thread that may block. */
    void probeDisk() {
        startNanos = getNanoTime.getAsLong();
        isWriting = true;
        try {
            write.writeAndSync();
            long durationNanos = getNanoTime.getAsLong() - startNanos;
            hasFailed = durationNanos >= STALL_NANOS;
            if (hasFailed) {
                LOGGER.warn("An fsync of the data directory took {} ms", TimeUnit.NANOSECONDS.toMillis(durationNanos));
            }
        } catch (IOException exception) {
            if (!hasFailed) {
                LOGGER.warn("Cannot write to the data directory: {}", exception.toString());
            }
            hasFailed = true;
        } finally {
            isWriting = false;
        }
    }

    boolean isFailing() {
        return (isWriting && getNanoTime.getAsLong() - startNanos >= STALL_NANOS) || hasFailed;
    }
}
