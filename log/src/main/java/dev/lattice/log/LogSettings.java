package dev.lattice.log;

import java.util.concurrent.TimeUnit;

/**
 * The intervals and limits of the log. None of them affects safety.
 *
 * @param tickIntervalNanos the period of heartbeats and timeout checks
 * @param leaseTimeoutNanos how long a silent owner keeps its lease, and how long a journal write may take
 * @param flushIntervalNanos the minimum time between two flushes (journal write and append messages) of a node;
 *     under heavy load the time grows to three times this
 * @param applyIntervalNanos the mean time that a committed entry waits before it is applied to the store
 * @param checkpointIntervalNanos the period of journal compaction; the journal holds at most two periods
 * @param stablePeriodNanos how long a node must be healthy before ownership moves to it by plan
 * @param retentionNanos how long applied entries are kept for catch-up
 * @param retentionBytes how many bytes of applied entries a node keeps for catch-up
 * @param batchBytes the size at which a message, an apply batch or a copy chunk is split; a backlog can enlarge an apply batch
 * @param maxShardBacklogBytes the unapplied bytes at which a shard stops admitting entries
 * @param maxNodeBacklogBytes the unapplied bytes at which a node stops admitting entries
 * @param copyBytesPerSecond the rate at which a node receives shard copies
 */
public record LogSettings(
        long tickIntervalNanos,
        long leaseTimeoutNanos,
        long flushIntervalNanos,
        long applyIntervalNanos,
        long checkpointIntervalNanos,
        long stablePeriodNanos,
        long retentionNanos,
        long retentionBytes,
        int batchBytes,
        long maxShardBacklogBytes,
        long maxNodeBacklogBytes,
        long copyBytesPerSecond) {
    public static final LogSettings DEFAULT = new LogSettings(
            TimeUnit.MILLISECONDS.toNanos(100),
            TimeUnit.MILLISECONDS.toNanos(1500),
            TimeUnit.MILLISECONDS.toNanos(2),
            TimeUnit.SECONDS.toNanos(3),
            TimeUnit.SECONDS.toNanos(10),
            TimeUnit.SECONDS.toNanos(3),
            TimeUnit.MINUTES.toNanos(10),
            1L << 30,
            1 << 20,
            16L << 20,
            256L << 20,
            64L << 20);

    public LogSettings {
        if (tickIntervalNanos <= 0 || leaseTimeoutNanos < 3 * tickIntervalNanos) {
            throw new IllegalArgumentException(
                    "tickIntervalNanos=%d must be positive and at most a third of leaseTimeoutNanos=%d"
                            .formatted(tickIntervalNanos, leaseTimeoutNanos));
        }
        if (applyIntervalNanos <= 0 || batchBytes <= 0 || copyBytesPerSecond <= 0) {
            throw new IllegalArgumentException(
                    "applyIntervalNanos=%d, batchBytes=%d and copyBytesPerSecond=%d must be positive"
                            .formatted(applyIntervalNanos, batchBytes, copyBytesPerSecond));
        }
    }

    /** Returns these settings with other compaction limits. Small values make catch-up and shard copies frequent. */
    public LogSettings withCompaction(
            long applyIntervalNanos, long checkpointIntervalNanos, long retentionNanos, int batchBytes) {
        return withTuning(flushIntervalNanos, applyIntervalNanos, checkpointIntervalNanos, retentionNanos, batchBytes);
    }

    /** Returns these settings with another flush interval, which trades latency for CPU (journal/log-flush-interval.md). */
    public LogSettings withFlushInterval(long flushIntervalNanos) {
        return withTuning(flushIntervalNanos, applyIntervalNanos, checkpointIntervalNanos, retentionNanos, batchBytes);
    }

    /** Returns the largest page of a catch-up in multiples of {@code batchBytes}, which is 8 with the defaults. */
    public int getMaxPageBatchCount() {
        return (int) Math.max(8, maxShardBacklogBytes / 2 / batchBytes);
    }

    /** Returns how long a link may be silent before it is closed. */
    public long getLinkTimeoutNanos() {
        return 4 * leaseTimeoutNanos;
    }

    /** Returns the delay before a failed connection, probe or disk operation is repeated. */
    public long getRetryDelayNanos() {
        return 3 * tickIntervalNanos;
    }

    private LogSettings withTuning(
            long flushIntervalNanos,
            long applyIntervalNanos,
            long checkpointIntervalNanos,
            long retentionNanos,
            int batchBytes) {
        return new LogSettings(
                tickIntervalNanos,
                leaseTimeoutNanos,
                flushIntervalNanos,
                applyIntervalNanos,
                checkpointIntervalNanos,
                stablePeriodNanos,
                retentionNanos,
                retentionBytes,
                batchBytes,
                maxShardBacklogBytes,
                maxNodeBacklogBytes,
                copyBytesPerSecond);
    }
}
