package dev.lattice.coordination.zookeeper;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Delays connection attempts to one member after attempts that timed out, so that retries cannot sustain its overload.
 * A member that is down or in an election refuses an attempt sooner, which causes no delay.
 */
final class AttemptBackoff {
    /** Longer than an attempt waits at a follower whose leader is silent, and shorter than the session timeout. */
    private static final long SLOW_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long INITIAL_DELAY_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Also the most that the backoff adds to the recovery from a network partition. */
    private static final long MAX_DELAY_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final RandomGenerator random;
    private long delayLimitNanos = INITIAL_DELAY_LIMIT_NANOS;
    private long failureNanos;
    private long delayNanos;

    AttemptBackoff(RandomGenerator random) {
        this.random = random;
    }

    boolean isAttemptAllowed(long nowNanos) {
        return delayNanos == 0 || nowNanos - failureNanos >= delayNanos;
    }

    void recordFailure(long attemptStartNanos, long nowNanos) {
        if (nowNanos - attemptStartNanos >= SLOW_ATTEMPT_NANOS) {
            failureNanos = nowNanos;
            delayNanos = random.nextLong(delayLimitNanos);
            delayLimitNanos = Math.min(MAX_DELAY_LIMIT_NANOS, 2 * delayLimitNanos);
        }
    }
}
