package dev.lattice.client;

import java.math.BigInteger;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one client's gateways. The first is its <em>preferred</em> gateway, to which it returns after a move or a
 * failure. Otherwise a restarted gateway would stay empty, and the last one of a rolling restart would hold 2.7 times
 * the mean. See journal/rolling-restart.md.
 */
final class GatewaySelector {
    private static final int MAX_RETURN_FAILURE_COUNT = 3;
    private static final int MAX_ATTEMPTS_PER_ROUND = 4;

    private final List<URI> urls;
    private int index;
    private int preferredIndex;
    private int stride;
    private int returnFailureCount;

    GatewaySelector(List<URI> urls) {
        this.urls = urls;
    }

    void selectFirst(int firstIndex) {
        index = Objects.checkIndex(firstIndex, urls.size());
        preferredIndex = index;
    }

    URI getSelectedUrl() {
        return urls.get(index);
    }

    URI getPreferredUrl() {
        return urls.get(preferredIndex);
    }

    /** Returns how many failed attempts share one backoff and timeout. In a large cluster a few say nothing about the rest. */
    int getAttemptsPerRound() {
        return Math.max(1, Math.min(MAX_ATTEMPTS_PER_ROUND, urls.size() / 2));
    }

    /** Selects another gateway than the selected one and {@code excludedUrl}, if there is one. */
    void selectNext(RandomGenerator random, boolean isFirstAttempt, @Nullable URI excludedUrl) {
        if (urls.size() > 1) {
            if (isFirstAttempt || stride == 0) {
                stride = drawStride(random);
            }
            index = (index + stride) % urls.size();
            if (getSelectedUrl().equals(excludedUrl)) {
                index = (index + 1) % urls.size();
            }
        }
    }

    void handleReturn() {
        index = preferredIndex;
        returnFailureCount = 0;
    }

    /** Prefers the selected gateway once the preferred one seems to have been removed. */
    void handleReturnFailure() {
        if (++returnFailureCount == MAX_RETURN_FAILURE_COUNT) {
            preferredIndex = index;
            returnFailureCount = 0;
        }
    }

    /**
     * Returns a random stride that reaches every gateway. With one stride for all clients, those who find several
     * adjacent gateways down, as in a rolling restart, would all land on the next one.
     */
    private int drawStride(RandomGenerator random) {
        int candidate;
        do {
            candidate = random.nextInt(1, urls.size());
        } while (!BigInteger.valueOf(candidate)
                .gcd(BigInteger.valueOf(urls.size()))
                .equals(BigInteger.ONE));
        return candidate;
    }
}
