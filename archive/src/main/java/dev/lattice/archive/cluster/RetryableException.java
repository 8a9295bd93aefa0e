package dev.lattice.archive.cluster;

import java.time.Duration;

/** A failure that a failover, a restart or a short wait may cure. */
public final class RetryableException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final Duration waitTime;
    private final boolean hasProgressed;

    RetryableException(String message) {
        this(message, Duration.ZERO);
    }

    RetryableException(String message, Duration waitTime) {
        this(message, waitTime, false);
    }

    public RetryableException(String message, Duration waitTime, boolean hasProgressed) {
        super(message);
        this.waitTime = waitTime;
        this.hasProgressed = hasProgressed;
    }

    /** Returns whether the next attempt gets further than the earlier ones, so that the retry timeout starts again. */
    boolean hasProgressed() {
        return hasProgressed;
    }

    /** Returns how long the failed request took. */
    Duration getWaitTime() {
        return waitTime;
    }
}
