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
 * the mean (journal/rolling-restart.md). A redirect replaces the preferred gateway by one of the document's
 * <em>routes</em> (journal/cells.md).
 */
final class GatewaySelector {
    private static final int MAX_RETURN_FAILURE_COUNT = 3;
    private static final int MAX_ATTEMPTS_PER_ROUND = 4;

    /** Two suffice unless gateways disagree, as they may for a moment. */
    private static final int MAX_REDIRECT_COUNT = 3;

    private final List<URI> urls;
    private List<URI> routes = List.of();
    private URI selectedUrl;
    private URI preferredUrl;
    private int returnFailureCount;
    private int redirectCount;

    /** The gateways that have failed since the last stable connection. */
    private Set<URI> failedUrls = Set.of();

    GatewaySelector(List<URI> urls) {
        this.urls = urls;
        selectedUrl = urls.get(0);
        preferredUrl = selectedUrl;
    }

    void selectFirst(int firstIndex) {
        preferUrl(urls.get(firstIndex));
    }

    URI getSelectedUrl() {
        return selectedUrl;
    }

    URI getPreferredUrl() {
        return preferredUrl;
    }

    boolean isAtPreferredUrl() {
        return selectedUrl.equals(preferredUrl);
    }

    boolean isRoute(URI url) {
        return routes.contains(url);
    }

    /** Returns how many failed attempts share one backoff and timeout. In a large cluster a few say nothing about the rest. */
    int getAttemptsPerRound() {
        return Math.max(1, Math.min(MAX_ATTEMPTS_PER_ROUND, urls.size() / 2));
    }

    /**
     * Remembers those of {@code routeUrls} that lead to a configured URL, and returns whether to move to the preferred
     * gateway now. A client that had to leave its preferred gateway follows no redirect before it has returned.
     */
    boolean handleRoute(List<String> routeUrls, boolean redirects) {
        routes = routeUrls.stream()
                .map(this::resolveRoute)
                .filter(Objects::nonNull)
                .toList();
        if (!redirects) {
            redirectCount = 0;
        }
        if (!redirects || routes.isEmpty() || !isAtPreferredUrl()) {
            return false;
        }
        preferredUrl = routes.get(0);
        return ++redirectCount <= MAX_REDIRECT_COUNT;
    }

    /**
     * Selects another gateway than the selected one and {@code excludedUrl}. Each is tried once before any is repeated.
     * Attempts alternate between the routes and the other gateways, because a whole cell may have failed.
     */
    void selectNext(RandomGenerator random, boolean isFirstAttempt, @Nullable URI excludedUrl) {
        var avoidedUrls = new HashSet<>(List.of(selectedUrl, Objects.requireNonNullElse(excludedUrl, selectedUrl)));
        if (!isFirstAttempt) {
            var allFailedUrls = new HashSet<>(failedUrls);
            allFailedUrls.addAll(avoidedUrls);
            avoidedUrls =
                    allFailedUrls.containsAll(urls) && allFailedUrls.containsAll(routes) ? avoidedUrls : allFailedUrls;
        }
        failedUrls = avoidedUrls;
        List<URI> bestRoutes = listBestUrls(routes, avoidedUrls);
        List<URI> bestOthers =
                listBestUrls(urls.stream().filter(url -> !isRoute(url)).toList(), avoidedUrls);
        if (!bestRoutes.isEmpty() && (isFirstAttempt || !isRoute(selectedUrl) || bestOthers.isEmpty())) {
            selectedUrl = bestRoutes.get(0);
        } else if (!bestOthers.isEmpty()) {
            selectedUrl = bestOthers.get(random.nextInt(bestOthers.size()));
        }
    }

    /** Returns a gateway to compare with the selected one. A single URL may be a load balancer, and is its own alternative. */
    URI drawAlternativeUrl(RandomGenerator random) {
        List<URI> bestUrls = listBestUrls(routes.size() > 1 ? routes : urls, Set.of(selectedUrl));
        return bestUrls.isEmpty() ? selectedUrl : bestUrls.get(random.nextInt(bestUrls.size()));
    }

    void preferUrl(URI url) {
        selectedUrl = url;
        preferredUrl = url;
    }

    void handleOpened(URI url) {
        selectedUrl = url;
        if (isAtPreferredUrl()) {
            returnFailureCount = 0;
        }
    }

    /** Prefers another gateway once the preferred one seems to have been removed. */
    void handleReturnFailure() {
        if (++returnFailureCount == MAX_RETURN_FAILURE_COUNT) {
            preferredUrl = routes.isEmpty() || isRoute(selectedUrl) ? selectedUrl : routes.get(0);
            returnFailureCount = 0;
        }
    }

    /** Returns the configured URL that {@code routeUrl} names, with its query, which is a hint for a load balancer. */
    private @Nullable URI resolveRoute(String routeUrl) {
        int queryIndex = routeUrl.contains("?") ? routeUrl.indexOf('?') : routeUrl.length();
        String base = normalizeUrl(routeUrl.substring(0, queryIndex));
        for (URI url : urls) {
            if (normalizeUrl(url.toString()).equals(base)) {
                return queryIndex == routeUrl.length() ? url : URI.create(url + routeUrl.substring(queryIndex));
            }
        }
        return null;
    }

    private static String normalizeUrl(String url) {
        String httpUrl = url.startsWith("ws") ? "http" + url.substring(2) : url;
        return httpUrl.endsWith("/") ? httpUrl.substring(0, httpUrl.length() - 1) : httpUrl;
    }

    /** Returns the candidates outside {@code avoidedUrls} on the hosts with the fewest of those, in their order. */
    private static List<URI> listBestUrls(List<URI> candidates, Set<URI> avoidedUrls) {
        Map<String, Integer> avoidedCountByHost = new HashMap<>();
        avoidedUrls.forEach(url -> avoidedCountByHost.merge(url.getHost(), 1, Integer::sum));
        List<URI> bestUrls = new ArrayList<>();
        int minCount = Integer.MAX_VALUE;
        for (URI url : candidates) {
            int count = avoidedCountByHost.getOrDefault(url.getHost(), 0);
            if (count <= minCount && !avoidedUrls.contains(url)) {
                if (count < minCount) {
                    bestUrls.clear();
                    minCount = count;
                }
                bestUrls.add(url);
            }
        }
        return bestUrls;
    }
}
