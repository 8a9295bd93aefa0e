package dev.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewaySelectorTest {
    private static final List<String> CELL = List.of("http://b:1", "http://b:2", "http://c:1");

    private final GatewaySelector selector = createSelector("ws://a:1/", "ws://b:1/", "ws://b:2/", "ws://c:1/");

    @Test
    void followsOnlyRoutesToConfiguredUrls() {
        assertThat(selector.handleRoute(List.of("http://unknown:1"), true)).isFalse();
        assertThat(selector.handleRoute(List.of("http://unknown:1", "http://c:1"), true))
                .isTrue();

        assertThat(selector.getPreferredUrl()).hasToString("ws://c:1/");
    }

    @Test
    void keepsLoadBalancersHint() {
        GatewaySelector proxied = createSelector("https://proxy/lattice");

        proxied.handleRoute(List.of("https://proxy/lattice/?route=g2"), true);

        assertThat(proxied.getPreferredUrl()).hasToString("https://proxy/lattice?route=g2");
    }

    @Test
    void triesAnotherMachineOfTheCellAndThenAnotherCell() {
        followRedirect(CELL);

        selector.selectNext(new SplittableRandom(1), true, null);
        assertThat(selector.getSelectedUrl()).hasToString("ws://c:1/");
        selector.selectNext(new SplittableRandom(1), false, null);
        assertThat(selector.getSelectedUrl()).hasToString("ws://a:1/");
        assertThat(selector.handleRoute(CELL, true)).isFalse();
        assertThat(selector.getPreferredUrl()).hasToString("ws://b:1/");
    }

    @Test
    void stopsFollowingGatewaysThatDisagree() {
        assertThat(Stream.of("http://b:1", "http://c:1", "http://b:1", "http://c:1")
                        .map(url -> followRedirect(List.of(url))))
                .containsExactly(true, true, true, false);
    }

    private boolean followRedirect(List<String> routeUrls) {
        boolean movesNow = selector.handleRoute(routeUrls, true);
        selector.handleOpened(selector.getPreferredUrl());
        return movesNow;
    }

    private static GatewaySelector createSelector(String... urls) {
        return new GatewaySelector(Stream.of(urls).map(URI::create).toList());
    }
}
