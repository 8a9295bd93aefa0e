package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.gateway.routing.ClientRoutes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.client.ServerMessage.Route;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingByDocumentTest {
    private static final GatewayIdentity SELF = new GatewayIdentity("gateway", "own", "http://self:1");
    private static final GatewayIdentity PEER = new GatewayIdentity("peer", "own", "http://peer:1");
    private static final GatewayIdentity FOREIGN = new GatewayIdentity("foreign", "other", "http://foreign:1");

    private final GatewayFixture fixture = new GatewayFixture(1, UserLimits.DEFAULT, SELF);
    private int routeKey;

    @Test
    void dividesDocumentsAmongTheCellAndKeepsRoutedClients() {
        announceGateways(SELF, PEER, FOREIGN);
        var routes = new ArrayList<Route>();

        for (int index = 0; index < 100; index++) {
            fixture.store.createDocument("deal-" + index + "a", Delta.insertAt(0, "\n"));
            routes.add(openDocument("deal-" + index + "a", false));
            assertThat(openDocument("deal-" + index + "a", true).redirects()).isFalse();
        }

        int key = routes.get(0).key();
        assertThat(routes)
                .containsOnly(
                        new Route(false, List.of(SELF.url(), PEER.url(), FOREIGN.url()), key, false),
                        new Route(true, List.of(PEER.url(), FOREIGN.url()), key, false));
        assertThat(routes.stream().filter(Route::redirects).count()).isBetween(35L, 65L);
    }

    @Test
    void answersResumeAndRoutesItInOneWrite() {
        announceGateways(SELF, PEER, FOREIGN);
        FakeConnection previous = fixture.openEditor("alice");

        FakeConnection resumed = fixture.startResume(fixture.createEditorToken("alice"), previous);
        fixture.runMillis(10);

        assertThat(resumed.sentArrays).hasSize(1);
        assertThat(resumed.received.messages)
                .hasExactlyElementsOfTypes(ServerMessage.Opened.class, Route.class, ServerMessage.Heartbeat.class);
    }

    @Test
    void spreadsGrowingRoomOverItsCellAndThenOverAll() {
        announceGateways(SELF, PEER, FOREIGN);
        String documentId = IntStream.range(0, 100)
                .mapToObj(index -> "room-" + index)
                .filter(id -> {
                    fixture.store.createDocument(id, Delta.insertAt(0, "\n"));
                    return !openDocument(id, false).redirects();
                })
                .findFirst()
                .orElseThrow();

        List<Route> routes = IntStream.range(0, 107)
                .mapToObj(index -> openDocument(documentId, true))
                .toList();

        List<String> targets = routes.stream().map(route -> route.urls().get(0)).toList();
        assertThat(targets.subList(0, 7)).containsOnly(SELF.url());
        assertThat(targets.subList(7, 11)).doesNotContain(FOREIGN.url());
        for (GatewayIdentity gateway : List.of(SELF, PEER, FOREIGN)) {
            assertThat(targets.subList(11, 107))
                    .filteredOn(gateway.url()::equals)
                    .hasSizeBetween(20, 44);
        }
    }

    @Test
    void servesAndRedirectsOnceTheDocumentMovesToAnotherCell() {
        announceGateways(SELF, FOREIGN);
        FakeConnection alice = fixture.openEditor("alice");

        fixture.first.announceOwner(2, "s2");
        fixture.second.announceOwner(2, "s2");
        fixture.runMillis(3_000);
        alice.submitInsert(1, 1, "x");
        fixture.runMillis(50);

        List<Route> routes = alice.received.getAll(Route.class);
        assertThat(routes)
                .extracting(Route::redirects, Route::urls)
                .containsExactly(tuple(false, List.of(SELF.url(), FOREIGN.url())), tuple(true, List.of(FOREIGN.url())));
        assertThat(openDocument(GatewayFixture.DOCUMENT, routes.get(0).key()).redirects())
                .as("a client with the outdated route is redirected")
                .isTrue();
        assertThat(alice.received.getText()).isEqualTo("xhello\n");
    }

    @Test
    void busyGatewayRedirectsClientsOfIdleDocumentOnlyAfterItsNextEditAndPacesThem() {
        announceGateways(PEER);
        fixture.store.createDocument("idle", Delta.insertAt(0, "\n"));
        var clients = new ArrayList<FakeConnection>();
        for (int index = 0; index < 20; index++) {
            fixture.exhaustBudget();
            clients.add(fixture.openWithChoice("idle", 0, GatewayChoice.HAS_ALTERNATIVES));
        }
        fixture.runMillis(10_000);
        assertThat(clients)
                .flatMap(client -> client.received.getAll(Route.class))
                .containsOnly(new Route(false, List.of(SELF.url(), PEER.url()), ClientRoutes.PROVISIONAL_KEY, false));

        fixture.first.commitInsert("idle", "x");
        fixture.runMillis(200);
        assertThat(clients)
                .filteredOn(client -> client.received.getLast(Route.class).redirects())
                .hasSizeBetween(5, 11);

        fixture.runMillis(300);
        assertThat(clients)
                .allSatisfy(client -> assertThat(client.received.getAll(Route.class))
                        .extracting(Route::redirects)
                        .containsExactly(false, true));
    }

    @Test
    void servesWithoutAdviceUntilTheCellHasAGateway() {
        announceGateways(FOREIGN);

        FakeConnection alice = fixture.openEditor("alice");

        assertThat(alice.received.getAll(Route.class)).isEmpty();
        assertThat(alice.received.getText()).isEqualTo("hello\n");

        announceGateways(PEER);
        assertThat(alice.received.getLast(Route.class).urls()).containsExactly(PEER.url(), FOREIGN.url());
    }

    @Test
    void sendsNoNewRouteForFailoverWithinTheCell() {
        announceGateways(SELF);
        FakeConnection alice = fixture.openEditor("alice");
        announceGateways(PEER);

        fixture.first.announceOwner(2, "s1");
        fixture.runMillis(3_000);

        assertThat(alice.received.getAll(Route.class)).hasSize(1);
    }

    @Test
    void listAlternatesZonesAndCellsAndOmitsTheSenderOnceItStops() {
        List<GatewayIdentity> gateways = IntStream.range(0, 18)
                .mapToObj(index -> new GatewayIdentity(
                        index == 0 ? "gateway" : "g" + index,
                        index < 9 ? "own" : "other",
                        "http://g" + index,
                        "zone-" + index % 3))
                .toList();
        var zoned = new GatewayFixture(1, UserLimits.DEFAULT, gateways.get(0));
        zoned.first.broadcast(new OwnerMessage.Gateways(gateways, List.of()));
        zoned.runMillis(200);
        Map<String, GatewayIdentity> gatewaysByUrl =
                gateways.stream().collect(Collectors.toMap(GatewayIdentity::url, gateway -> gateway));
        int key = zoned.openWithChoice(GatewayFixture.DOCUMENT, 0, GatewayChoice.HAS_ALTERNATIVES)
                .received
                .getLast(Route.class)
                .key();
        FakeConnection client = zoned.openWithChoice(GatewayFixture.DOCUMENT, key, GatewayChoice.HAS_ALTERNATIVES);

        List<String> urls = client.received.getLast(Route.class).urls();
        List<GatewayIdentity> ranking = urls.stream().map(gatewaysByUrl::get).toList();
        assertThat(ranking).map(GatewayIdentity::cell).containsExactly("own", "own", "other", "own", "other");
        assertThat(ranking.subList(0, 3))
                .map(GatewayIdentity::zone)
                .startsWith("zone-0")
                .doesNotHaveDuplicates();

        zoned.core.drain(0, () -> {});
        zoned.runMillis(50);
        assertThat(client.received.getLast(Route.class)).isEqualTo(new Route(false, urls.subList(1, 5), key, true));
        assertThat(client.received.getAll(ServerMessage.Move.class)).isEmpty();
    }

    @Test
    void gatewayThatIsCutOffMovesClientsWithoutAdviceAndRefusesAtOnce() {
        announceGateways(SELF, PEER);
        FakeConnection client = fixture.openWithChoice(GatewayFixture.DOCUMENT, 0, GatewayChoice.HAS_ALTERNATIVES);
        fixture.store.createDocument("unopened", Delta.insertAt(0, "\n"));

        fixture.network.partitionHosts("gateway", "s1");
        fixture.network.partitionHosts("gateway", "s2");
        fixture.runMillis(1_500);

        assertThat(client.received.getLast(Route.class)).isEqualTo(Route.MOVE_ANYWHERE);
        FakeConnection latecomer = fixture.openWithChoice("unopened", 0, GatewayChoice.LAST_RESORT);
        assertThat(latecomer.received.getLast(ServerMessage.Failure.class).code())
                .isEqualTo("unavailable");
        var responses = new ArrayList<DocumentResponse>();
        fixture.core.getRequests().send("unopened", new DocumentRequest.ReadEntries(0, 1), responses::add);
        fixture.runMillis(150);
        assertThat(responses).singleElement().isInstanceOf(DocumentResponse.Failure.class);
    }

    @Test
    void silenceOfRemovedSequencersDoesNotMakeFailoverLookLikePartition() {
        var removedNodes = List.of(new NodeAddress("old-1", "old-1"), new NodeAddress("old-2", "old-2"));
        fixture.second.broadcast(new OwnerMessage.ShardMap(
                "s2", 1, 1, removedNodes, List.of(), FeatureLevel.HIGHEST, "other", List.of("old-1", "old-2")));
        fixture.runMillis(3_000);

        fixture.firstProcess.pause();
        var responses = new ArrayList<DocumentResponse>();
        fixture.core.getRequests().send(GatewayFixture.DOCUMENT, new DocumentRequest.ReadEntries(0, 1), responses::add);
        fixture.runMillis(5_000);

        assertThat(responses).isEmpty();
    }

    private void announceGateways(GatewayIdentity... gateways) {
        fixture.first.broadcast(new OwnerMessage.Gateways(List.of(gateways), List.of()));
        fixture.runMillis(200);
    }

    private Route openDocument(String documentId, boolean isRouted) {
        return openDocument(documentId, isRouted ? routeKey : 0);
    }

    private Route openDocument(String documentId, int followedKey) {
        FakeConnection connection = fixture.openWithChoice(documentId, followedKey, GatewayChoice.HAS_ALTERNATIVES);
        Route route = connection.received.getLast(Route.class);
        routeKey = route.key();
        return route;
    }
}
