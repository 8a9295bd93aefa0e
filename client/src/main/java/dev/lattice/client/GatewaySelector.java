package dev.lattice.client;

import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.ServerMessage;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses every gateway that one client connects to; other classes only give it a {@link Reason}. The client returns to
 * its <em>preferred</em> gateway after a move or a failure. Otherwise a restarted gateway would stay empty, and the last
 * one of a rolling restart would hold 2.7 times the mean (journal/rolling-restart.md).
 */
final class GatewaySelector {
    /** Why the client opens a connection. */
    enum Reason {
        /** It needs a new connection, and has nothing against its gateway. */
        RECONNECT,
        /** Its gateway has failed, has asked it to move, or has lost a comparison. */
        LEAVE,
        /** It needs a second gateway to compare its own with. */
        COMPARE,
        /** It is not at its preferred gateway. */
        RETURN;

        boolean isRequired() {
            return this == RECONNECT || this == LEAVE;
        }
    }

    /** Long enough for a gateway to restart and warm up. */
    private static final long MIN_RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int MAX_RETURN_DELAY_EXPONENT = 5;
    private static final int MAX_RETURN_FAILURE_COUNT = 3;

    /** Two suffice unless gateways disagree, as they may for a moment. */
    private static final int MAX_REDIRECT_COUNT = 3;

    /** A gateway of release 0.2.0 lists its whole cell, which may have failed as a whole. */
    private static final int MAX_ROUTE_COUNT = 5;

    /** A single URL may be a load balancer with several gateways. */
    private static final int MIN_ATTEMPTS_BEFORE_LAST_RESORT = 2;

    private final List<URI> urls;
    private List<URI> routes = List.of();
    private boolean routeRedirects;
    private int routeKey;
    private URI currentUrl;
    private URI preferredUrl;

    /** The key of the route that named the preferred gateway, or 0 while that is a random choice. */
    private int preferredKey;

    private int returnFailureCount;
    private int redirectCount;

    /** Whether the next {@link Reason#RETURN} follows a redirect at once, instead of the return delay. */
    private boolean isFollowingRedirect;

    private int lostComparisonCount;
    private boolean hasReturnedSinceLoss;

    /** The attempts since the last stable connection. */
    private int attemptCount;

    private Set<URI> triedUrls = Set.of();

    GatewaySelector(List<URI> urls) {
        this.urls = urls;
        currentUrl = urls.get(0);
        preferredUrl = currentUrl;
    }

    void selectFirst(int firstIndex) {
        currentUrl = urls.get(firstIndex);
        preferredUrl = currentUrl;
    }

    boolean isAtPreferredUrl() {
        return currentUrl.equals(preferredUrl);
    }

    int getAttemptCount() {
        return attemptCount;
    }

    /** Returns whether the next attempt to leave goes to a gateway that a route has listed. */
    boolean hasUntriedFallback() {
        return routes.stream().anyMatch(route -> !route.equals(currentUrl) && !triedUrls.contains(route));
    }

    int getRouteKey(URI url) {
        return url.equals(preferredUrl) ? preferredKey : 0;
    }

    GatewayChoice describeChoice(boolean isConnected) {
        return !isConnected && attemptCount > Math.max(MIN_ATTEMPTS_BEFORE_LAST_RESORT, urls.size())
                ? GatewayChoice.LAST_RESORT
                : GatewayChoice.HAS_ALTERNATIVES;
    }

    /**
     * Returns the gateway for the next attempt, or null if none suits while those to {@code pendingUrls} run. Routes come
     * first, in their order. Each gateway is tried once before any is repeated.
     */
    @Nullable
    URI selectUrl(Reason reason, List<URI> pendingUrls, boolean isConnected, RandomGenerator random) {
        if (reason == Reason.RETURN) {
            if (!isFollowingRedirect) {
                hasReturnedSinceLoss = true;
                redirectCount = 0;
            }
            return pendingUrls.isEmpty() ? preferredUrl : null;
        }
        var avoidedUrls = new HashSet<>(triedUrls);
        avoidedUrls.add(currentUrl);
        URI url = reason == Reason.RECONNECT ? currentUrl : findBestUrl(avoidedUrls, random);
        if (url == null) {
            avoidedUrls = new HashSet<>(pendingUrls);
            if (isConnected) {
                avoidedUrls.add(currentUrl);
            }
            url = avoidedUrls.contains(currentUrl) ? findBestUrl(avoidedUrls, random) : currentUrl;
        }
        if (url == null) {
            if (urls.size() > 1 && !pendingUrls.isEmpty()) {
                return null;
            }
            // A single URL may be a load balancer, and is its own alternative.
            url = urls.get(0);
        }
        avoidedUrls.add(url);
        triedUrls = avoidedUrls;
        attemptCount++;
        return url;
    }

    /** Forgets the attempts so far, because they have led to a stable connection. */
    void clearAttempts() {
        attemptCount = 0;
        triedUrls = Set.of();
    }

    void handleOpened(URI url) {
        isFollowingRedirect = false;
        currentUrl = url;
        if (isAtPreferredUrl()) {
            returnFailureCount = 0;
        }
    }

    /**
     * Remembers those URLs of {@code route} that lead to a configured one, and returns whether to return to the preferred
     * gateway now. A client that had to leave the gateway of an earlier route follows no other before it has returned.
     */
    boolean handleRoute(ServerMessage.Route route) {
        if (route.urls().isEmpty()) {
            return false;
        }
        routes = route.urls().stream()
                .map(this::resolveRoute)
                .filter(Objects::nonNull)
                .limit(MAX_ROUTE_COUNT)
                .toList();
        routeRedirects = route.redirects() && !routes.isEmpty();
        routeKey = route.key();
        if (route.movesNow()) {
            return false;
        }
        boolean followsRoute = isAtPreferredUrl() || preferredKey == 0;
        if (!route.redirects()) {
            redirectCount = 0;
            // Behind a load balancer, this is how the client learns which gateway to avoid.
            currentUrl = Objects.requireNonNullElse(resolveRoute(route.urls().get(0)), currentUrl);
        }
        if (followsRoute) {
            preferUrl(routeRedirects ? routes.get(0) : currentUrl);
        }
        isFollowingRedirect = followsRoute && routeRedirects && ++redirectCount <= MAX_REDIRECT_COUNT;
        return isFollowingRedirect;
    }

    /** A further loss counts only after an attempt to return. Otherwise a fault of the other gateway sent the client back. */
    void handleLostComparison() {
        if (isAtPreferredUrl() && (lostComparisonCount == 0 || hasReturnedSinceLoss)) {
            lostComparisonCount++;
            hasReturnedSinceLoss = false;
        }
    }

    /** The delay grows while the preferred gateway keeps losing comparisons, as it does if it is slow for this client alone. */
    long drawReturnDelayNanos(RandomGenerator random) {
        long minDelayNanos =
                MIN_RETURN_DELAY_NANOS << Math.min(Math.max(0, lostComparisonCount - 1), MAX_RETURN_DELAY_EXPONENT);
        return random.nextLong(minDelayNanos, 2 * minDelayNanos);
    }

    /** Prefers another gateway once the preferred one seems to have been removed. */
    void handleReturnFailure() {
        isFollowingRedirect = false;
        if (++returnFailureCount == MAX_RETURN_FAILURE_COUNT) {
            preferUrl(routeRedirects ? routes.get(0) : currentUrl);
        }
    }

    private void preferUrl(URI url) {
        if (!url.equals(preferredUrl)) {
            lostComparisonCount = 0;
        }
        preferredUrl = url;
        preferredKey = routeKey;
        returnFailureCount = 0;
    }

    /** Returns the first route outside {@code avoidedUrls}, or else a random URL on a host with the fewest of those. */
    private @Nullable URI findBestUrl(Set<URI> avoidedUrls, RandomGenerator random) {
        for (URI route : routes) {
            if (!avoidedUrls.contains(route)) {
                return route;
            }
        }
        var candidates = new ArrayList<>(urls);
        candidates.removeAll(avoidedUrls);
        if (candidates.isEmpty()) {
            return null;
        }
        Collections.shuffle(candidates, new Random(random.nextLong()));
        List<String> avoidedHosts = avoidedUrls.stream().map(URI::getHost).toList();
        return Collections.min(
                candidates, Comparator.comparingInt(url -> Collections.frequency(avoidedHosts, url.getHost())));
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
}
