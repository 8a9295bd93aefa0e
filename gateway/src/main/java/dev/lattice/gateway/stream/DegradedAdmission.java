package dev.lattice.gateway.stream;

import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides whom a degraded gateway serves: the clients that reach no other gateway. One without a {@code gatewayChoice} does not say so,
 * and shows it by a third attempt in quick succession.
 */
final class DegradedAdmission {
    private static final int REFUSAL_COUNT = 2;

    /** Shorter than the 30 s between a client's attempts to return to its first gateway. */
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final int MAX_CLIENT_COUNT = 50_000;

    private final Map<String, Integer> attemptCounts = new HashMap<>();
    private long periodEndNanos;

    boolean tryAdmitClient(ClientMessage.Open open, long nowNanos) {
        if (open.gatewayChoice() != GatewayChoice.UNSTATED) {
            return open.gatewayChoice() == GatewayChoice.LAST_RESORT;
        }
        if (nowNanos >= periodEndNanos || attemptCounts.size() == MAX_CLIENT_COUNT) {
            attemptCounts.clear();
            periodEndNanos = nowNanos + PERIOD_NANOS;
        }
        attemptCounts.merge(open.clientId(), 1, Integer::sum);
        return attemptCounts.remove(open.clientId(), REFUSAL_COUNT + 1);
    }
}
