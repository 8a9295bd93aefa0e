package dev.lattice.gateway.stream;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides whom a degraded gateway serves. It refuses a client twice, which sends it to other gateways. One that comes a
 * third time in quick succession reaches none of them, and slow service is better than none.
 */
final class DegradedAdmission {
    private static final int REFUSAL_COUNT = 2;

    /** Shorter than the 30 s between a client's attempts to return to its first gateway. */
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final int MAX_CLIENT_COUNT = 50_000;

    private final Map<String, Integer> attemptCounts = new HashMap<>();
    private long periodEndNanos;

    boolean tryAdmitClient(String clientId, long nowNanos) {
        if (nowNanos >= periodEndNanos || attemptCounts.size() == MAX_CLIENT_COUNT) {
            attemptCounts.clear();
            periodEndNanos = nowNanos + PERIOD_NANOS;
        }
        attemptCounts.merge(clientId, 1, Integer::sum);
        return attemptCounts.remove(clientId, REFUSAL_COUNT + 1);
    }
}
