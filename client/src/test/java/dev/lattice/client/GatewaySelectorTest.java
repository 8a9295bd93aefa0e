package dev.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.GatewaySelector.Reason;
import dev.lattice.protocol.client.ServerMessage.Route;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewaySelectorTest {
    private static final int KEY = 7;

    private GatewaySelector selector = createSelector("ws://a:1/", "ws://b:1/", "ws://b:2/", "ws://c:1/");

    @Test
    void followsOnlyRoutesToConfiguredUrls() {
        assertThat(followRedirect("http://unknown:1")).isFalse();
        assertThat(followRedirect("http://unknown:1", "http://c:1")).isTrue();

        assertThat(selectUrl(Reason.RETURN)).hasToString("ws://c:1/");
    }

    @Test
    void avoidsItsOwnGatewayBehindLoadBalancer() {
        selector = createSelector("https://proxy/lattice");

        selector.handleRoute(new Route(
                false, List.of("https://proxy/lattice/?route=g1", "https://proxy/lattice?route=g2"), KEY, false));

        assertThat(selectUrl(Reason.LEAVE)).hasToString("https://proxy/lattice?route=g2");
        assertThat(selectUrl(Reason.RETURN)).hasToString("https://proxy/lattice?route=g1");
    }

    @Test
    void triesRoutesInOrderAndKeepsThemThroughMoveWithoutAdvice() {
        followRedirect("http://b:1", "http://c:1", "http://b:2");

        selector.handleRoute(Route.MOVE_ANYWHERE);

        assertThat(Stream.generate(() -> selectUrl(Reason.LEAVE)).limit(4))
                .map(URI::getAuthority)
                .containsExactly("c:1", "b:2", "a:1", "b:1");
    }

    @Test
    void followsNoRouteWhileAwayUntilThreeReturnsHaveFailed() {
        followRedirect("http://b:1", "http://c:1");
        URI fallback = selectUrl(Reason.LEAVE);
        selector.handleOpened(fallback);

        assertThat(selector.getRouteKey(fallback)).isZero();
        assertThat(selector.handleRoute(new Route(true, List.of("http://b:2"), KEY, false)))
                .isFalse();
        for (int count = 0; count < 3; count++) {
            assertThat(selectUrl(Reason.RETURN)).hasToString("ws://b:1/");
            selector.handleReturnFailure();
        }
        assertThat(selectUrl(Reason.RETURN)).hasToString("ws://b:2/");
        assertThat(selector.getRouteKey(selectUrl(Reason.RETURN))).isEqualTo(KEY);
    }

    @Test
    void returnsLaterEachTimeThatPreferredGatewayLosesComparisonAgain() {
        for (long minSeconds : List.of(30, 60, 120)) {
            selectUrl(Reason.RETURN);
            selector.handleLostComparison();
            selector.handleLostComparison();
            assertThat(Duration.ofNanos(selector.drawReturnDelayNanos(new SplittableRandom(1))))
                    .isBetween(Duration.ofSeconds(minSeconds), Duration.ofSeconds(2 * minSeconds));
        }
    }

    @Test
    void stopsFollowingGatewaysThatDisagree() {
        assertThat(Stream.of("http://b:1", "http://c:1", "http://b:1", "http://c:1")
                        .map(this::followRedirect))
                .containsExactly(true, true, true, false);
    }

    @Test
    void followsRedirectsAgainAfterReturnDelay() {
        Stream.of("http://b:1", "http://c:1", "http://b:1", "http://c:1").forEach(this::followRedirect);

        assertThat(Stream.of("http://b:1", "http://c:1", "http://b:1", "http://c:1")
                        .map(this::followRedirect))
                .containsExactly(true, true, true, false);
    }

    @Test
    void redirectToPreferredGatewayDoesNotDoubleReturnDelay() {
        selector.handleLostComparison();
        selector.handleOpened(selectUrl(Reason.LEAVE));
        assertThat(followRedirect("http://a:1")).isTrue();

        selector.handleLostComparison();

        assertThat(Duration.ofNanos(selector.drawReturnDelayNanos(new SplittableRandom(1))))
                .isLessThan(Duration.ofSeconds(60));
    }

    private boolean followRedirect(String... routeUrls) {
        boolean returnsNow = selector.handleRoute(new Route(true, List.of(routeUrls), KEY, false));
        selector.handleOpened(selectUrl(Reason.RETURN));
        return returnsNow;
    }

    private URI selectUrl(Reason reason) {
        return Objects.requireNonNull(selector.selectUrl(reason, List.of(), false, new SplittableRandom(1)));
    }

    private static GatewaySelector createSelector(String... urls) {
        return new GatewaySelector(Stream.of(urls).map(URI::create).toList());
    }
}
