package dev.lattice.archive.cluster;

import java.time.Duration;

/**
 * @param maxMebibytesPerSecond the traffic with all sequencers together
 * @param threadCount the shards in progress at a time
 * @param retryTimeout how long to retry a shard whose sequencers do not answer
 */
public record TransferSettings(
        double maxMebibytesPerSecond, int threadCount, Duration retryTimeout, boolean printsProgress) {
    public TransferSettings {
        if (!(maxMebibytesPerSecond > 0) || threadCount < 1) {
            throw new IllegalArgumentException(
                    "--max-rate=%s and --threads=%d must be positive".formatted(maxMebibytesPerSecond, threadCount));
        }
    }
}
