package dev.lattice.archive.write;

import java.time.Duration;

/**
 * @param retention how far back a restore can go
 * @param baseInterval the age at which a shard's base copy is renewed
 */
public record ArchiveSettings(Duration retention, Duration baseInterval) {
    private static final Duration MAX_EXPIRY_INTERVAL = Duration.ofHours(1);

    public ArchiveSettings {
        if (retention.toSeconds() < 1 || baseInterval.toSeconds() < 1) {
            throw new IllegalArgumentException("--retention=%dms and --base-interval=%dms must be at least 1s"
                    .formatted(retention.toMillis(), baseInterval.toMillis()));
        }
    }

    Duration getExpiryInterval() {
        return baseInterval.compareTo(MAX_EXPIRY_INTERVAL) < 0 ? baseInterval : MAX_EXPIRY_INTERVAL;
    }
}
