package dev.lattice.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
    private int returnFailureCount;

    /** The gateways that have failed since the last stable connection. */
    private Set<URI> failedUrls = Set.of();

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

    /** Selects another gateway than the selected one and {@code excludedUrl}. Each is tried once before any is repeated. */
    void selectNext(RandomGenerator random, boolean isFirstAttempt, @Nullable URI excludedUrl) {
        var avoidedUrls =
                new HashSet<>(List.of(getSelectedUrl(), Objects.requireNonNullElse(excludedUrl, getSelectedUrl())));
        if (!isFirstAttempt) {
            var allFailedUrls = new HashSet<>(failedUrls);
            allFailedUrls.addAll(avoidedUrls);
            avoidedUrls = allFailedUrls.containsAll(urls) ? avoidedUrls : allFailedUrls;
        }
        failedUrls = avoidedUrls;
        URI url = drawUrl(random, avoidedUrls);
        if (url != null) {
            index = urls.indexOf(url);
        }
    }

    /** Returns a gateway to compare with the selected one. A single URL may be a load balancer, and is its own alternative. */
    URI drawAlternativeUrl(RandomGenerator random) {
        return Objects.requireNonNullElse(drawUrl(random, Set.of(getSelectedUrl())), getSelectedUrl());
    }

    void preferUrl(URI url) {
        selectFirst(urls.indexOf(url));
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

    /** Returns a random gateway outside {@code avoidedUrls}, on a host with the fewest of those, or null if there is none. */
    private @Nullable URI drawUrl(RandomGenerator random, Set<URI> avoidedUrls) {
        Map<String, Integer> avoidedCountByHost = new HashMap<>();
        avoidedUrls.forEach(url -> avoidedCountByHost.merge(url.getHost(), 1, Integer::sum));
        List<URI> bestUrls = new ArrayList<>();
        int minCount = Integer.MAX_VALUE;
        for (URI url : urls) {
            int count = avoidedCountByHost.getOrDefault(url.getHost(), 0);
            if (count <= minCount && !avoidedUrls.contains(url)) {
                if (count < minCount) {
                    bestUrls.clear();
                    minCount = count;
                }
                bestUrls.add(url);
            }
        }
        return bestUrls.isEmpty() ? null : bestUrls.get(random.nextInt(bestUrls.size()));
    }
}
