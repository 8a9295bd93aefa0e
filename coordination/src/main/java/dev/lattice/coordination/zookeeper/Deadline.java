package dev.lattice.coordination.zookeeper;

import java.time.Duration;

/** The time limit of an operator's command. */
final class Deadline {
    private static final long POLL_INTERVAL_MILLIS = 50;

    private final Duration timeout;
    private final long startNanos = System.nanoTime();

    Deadline(Duration timeout) {
        this.timeout = timeout;
    }

    Duration getRemainingTime() {
        return timeout.minusNanos(System.nanoTime() - startNanos);
    }

    boolean hasPassed() {
        return getRemainingTime().isNegative();
    }

    /** Waits before another attempt, or throws with {@code reason} if the time is up. */
    void pauseOrFail(String reason) {
        if (hasPassed()) {
            throw new AdminException("Timed out after " + timeout.toSeconds() + " s: " + reason);
        }
        pauseBriefly();
    }

    void pauseBriefly() {
        try {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new AdminException("Interrupted");
        }
    }
}
