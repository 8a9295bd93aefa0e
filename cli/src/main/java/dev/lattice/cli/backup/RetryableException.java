package dev.lattice.cli.backup;

import java.time.Duration;

/** A failure that a failover, a restart or a short wait may cure. */
final class RetryableException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final Duration waitTime;

    RetryableException(String message) {
        this(message, Duration.ZERO);
    }

    RetryableException(String message, Duration waitTime) {
        super(message);
        this.waitTime = waitTime;
    }

    /** Returns how long the failed request took. */
    Duration getWaitTime() {
        return waitTime;
    }
}
