package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.cluster.Host;
import dev.lattice.simulation.cluster.SimulatedCluster;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A confirmed revocation holds whichever node was cut off. */
class RevocationFaultTest {
    private static final Grant ADMIN = RouteFixture.ADMIN;

    private final RouteFixture fixture = new RouteFixture(ADMIN);
    private final ScriptedGateway gateway = fixture.gateway;
    private final SimulatedCluster cluster = gateway.cluster;
    private final SimulatedNetwork network = cluster.getNetwork();

    @ParameterizedTest
    @MethodSource("listOwnerRoutes")
    void revokedTokenGetsNothingThroughGatewayThatIsBehind(String route) {
        List<String> state = fixture.readState();
        revokeDuringCut();

        CompletableFuture<ApiResponse> response = fixture.startRequest(ADMIN, fixture.createRequest(route));
        gateway.runFor(Duration.ofMillis(20));
        network.healPartitions();

        assertThat(gateway.waitForResponse(response).status()).isIn(401, 503);
        gateway.runFor(Duration.ofSeconds(5));
        assertThat(fixture.readState()).isEqualTo(state);
    }

    @Test
    void ownerRefusesStreamEditThatGatewayForwardedBeforeItReadRevocation() {
        ScriptedGateway.Connection connection = fixture.openStream(ADMIN);
        assertThat(connection.messages).hasAtLeastOneElementOfType(ServerMessage.Opened.class);
        List<String> state = fixture.readState();
        revokeDuringCut();

        gateway.process.schedule(TimeUnit.MILLISECONDS.toNanos(20), network::healPartitions);
        gateway.sendMessage(
                connection,
                new ClientMessage.Submit(
                        1, RouteFixture.HEAD_SEQ, 1, DeltaCodec.encode(Delta.insertAt(0, "x")), false, 0, 0));
        gateway.runFor(Duration.ofSeconds(5));

        assertThat(connection.messages).hasAtLeastOneElementOfType(ServerMessage.Failure.class);
        assertThat(fixture.readState()).isEqualTo(state);
    }

    @Test
    void revokedTokenGetsNoSnapshotWhileOnlyLiveLinksAreStalled() {
        fixture.openStream(RouteFixture.COLLEAGUE);
        gateway.runFor(Duration.ofSeconds(3));
        gateway.liveLinks.forEach(link -> network.setReadingPaused(link, true));
        revokeThroughOtherGateway();

        ScriptedGateway.Connection connection = fixture.openStream(ADMIN);

        assertThat(connection.messages)
                .singleElement()
                .isInstanceOfSatisfying(
                        ServerMessage.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo("token_revoked"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void sequencerWithoutCoordinatorsNeitherBlocksNorMissesRevocation(int index) {
        network.partitionHosts(cluster.getSequencers().get(index).getName(), SimulatedCoordinator.HOST);

        fixture.requireSuccess(RouteFixture.COLLEAGUE, "POST", "/v1/revocations", "{\"user\": \"dan\"}");
        revokeDuringCut();
        CompletableFuture<ApiResponse> response =
                fixture.startRequest(ADMIN, fixture.createRequest("GET /v1/documents/{id}"));
        gateway.runFor(Duration.ofMillis(20));
        for (Host host : cluster.getSequencers()) {
            network.unblockRoute(gateway.process.getHost(), host.getName());
            network.unblockRoute(host.getName(), gateway.process.getHost());
        }

        assertThat(gateway.waitForResponse(response).status()).isIn(401, 503);
    }

    @Test
    void revocationIsNotConfirmedWhileOwnerIsOutOfReach() {
        String owner = cluster.getRecord(ScriptedGateway.DOCUMENT_ID).owner();
        network.partitionHosts(owner, SimulatedCoordinator.HOST);
        network.partitionHosts(owner, gateway.process.getHost());
        gateway.runFor(Duration.ofSeconds(2));

        ApiResponse response = gateway.sendRequest(ADMIN, "POST", "/v1/revocations", "{\"user\": \"dan\"}");

        assertThat(RouteFixture.parseBody(response).path("detail").asText())
                .startsWith("The revocation is stored, but");
    }

    @Test
    void revocationCoversTokenWhoseIssuerHasClockAhead() {
        long issuedAtMillis = gateway.getWallClockMillis() + 45_000;
        fixture.requireSuccess(createGrant(issuedAtMillis), "GET", RouteFixture.PATH, "");
        gateway.runFor(Duration.ofMillis(100));

        long requestMillis = revokeUser();

        assertThat(gateway.sendRequest(createGrant(issuedAtMillis), "GET", RouteFixture.PATH, "")
                        .status())
                .isEqualTo(401);
        assertThat(cluster.getCoordinator()
                        .getRecords(MetadataTable.REVOCATIONS)
                        .values())
                .flatMap(bucket -> bucket.value().listRevocations())
                .containsExactly(
                        new Revocation("dan", "*", requestMillis), new Revocation("dan", "*", issuedAtMillis + 1));
        fixture.requireSuccess(createGrant(issuedAtMillis + 1_000), "GET", RouteFixture.PATH, "");
    }

    @Test
    void secondRevocationCoversTokenThatWasUsedAfterFirst() {
        useFutureToken();
        revokeUser();
        Grant secondToken = useFutureToken();

        revokeUser();

        assertThat(readStatus(secondToken)).isEqualTo(401);
        useFutureToken();
    }

    @Test
    void repeatedRevocationSparesTokenThatWasUsedAfterFirstAttempt() {
        var request = new RouteFixture.Request(
                "POST",
                "/v1/revocations",
                Map.of("Idempotency-Key", "key"),
                "{\"user\": \"dan\"}".getBytes(StandardCharsets.UTF_8));
        useFutureToken();
        ApiResponse first = fixture.sendRequest(ADMIN, request);
        gateway.runFor(Duration.ofSeconds(1));
        Grant laterToken = useFutureToken();

        ApiResponse repeated = fixture.sendRequest(ADMIN, request);
        gateway.runFor(Duration.ofSeconds(1));

        assertThat(RouteFixture.parseBody(repeated)).isEqualTo(RouteFixture.parseBody(first));
        assertThat(readStatus(laterToken)).isEqualTo(200);
    }

    @Test
    void lateExtensionSparesTokenThatWasIssuedAfterConfirmation() {
        assertThat(readStatusAfterLateExtension(Duration.ofSeconds(2))).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(
            value = "check-answers-2: an extension that arrives after its own date cannot be told from a request",
            withExceptions = AssertionError.class)
    void extensionAfterItsOwnDateSparesTokenThatWasIssuedAfterConfirmation() {
        assertThat(readStatusAfterLateExtension(Duration.ofSeconds(50))).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(
            value = "check-answers-2: a confirmation does not wait for the gateways' extensions",
            withExceptions = AssertionError.class)
    void confirmedRevocationCoversTokenThatOnlyUnreachableGatewayHasSeen() {
        Grant token = useFutureToken();
        cluster.getSequencers().forEach(host -> network.partitionHosts(gateway.process.getHost(), host.getName()));

        revokeThroughOtherGateway(new Revocation(token.user(), "*", gateway.getWallClockMillis()));
        gateway.runFor(Duration.ofSeconds(2));

        assertThat(cluster.getCoordinator()
                        .getRecords(MetadataTable.REVOCATIONS)
                        .values())
                .flatMap(bucket -> bucket.value().listRevocations())
                .anyMatch(revocation -> revocation.issuedBeforeMillis() > token.issuedAtMillis());
    }

    /** A conversion reads no document. */
    static Stream<String> listOwnerRoutes() {
        return RouteFixture.listRoutes().filter(route -> !route.endsWith("/convert"));
    }

    private static Grant createGrant(long issuedAtMillis) {
        return new Grant("dan", "Dan", "*", Role.EDITOR, false, Long.MAX_VALUE, issuedAtMillis, 0);
    }

    /** Returns the status for a token issued after a revocation that another gateway extends after {@code delay}. */
    private int readStatusAfterLateExtension(Duration delay) {
        var extension = new Revocation("dan", "*", gateway.getWallClockMillis() + 45_001);
        revokeUser();
        Grant laterToken = useFutureToken();
        gateway.runFor(delay);
        revokeThroughOtherGateway(extension);
        gateway.runFor(Duration.ofSeconds(1));
        return readStatus(laterToken);
    }

    /** Returns a used token of user {@code dan}, whose issuer's clock is 45 s ahead. */
    private Grant useFutureToken() {
        Grant token = createGrant(gateway.getWallClockMillis() + 45_000);
        fixture.requireSuccess(token, "GET", RouteFixture.PATH, "");
        gateway.runFor(Duration.ofMillis(100));
        return token;
    }

    private int readStatus(Grant token) {
        return gateway.sendRequest(token, "GET", RouteFixture.PATH, "").status();
    }

    /** Revokes the tokens of user {@code dan}, waits for the extension, and returns the confirmed {@code issuedBefore}. */
    private long revokeUser() {
        ApiResponse response = fixture.requireSuccess(ADMIN, "POST", "/v1/revocations", "{\"user\": \"dan\"}");
        gateway.runFor(Duration.ofSeconds(1));
        return RouteFixture.parseBody(response).path("issuedBefore").asLong();
    }

    /** Revokes {@link #ADMIN} through another gateway, while the scripted one is cut off from the sequencers. */
    private void revokeDuringCut() {
        cluster.getSequencers().forEach(host -> network.partitionHosts(gateway.process.getHost(), host.getName()));
        revokeThroughOtherGateway();
    }

    private void revokeThroughOtherGateway() {
        revokeThroughOtherGateway(new Revocation(ADMIN.user(), "*", gateway.getWallClockMillis()));
    }

    private void revokeThroughOtherGateway(Revocation revocation) {
        var answer = new CompletableFuture<DocumentResponse>();
        cluster.getGateways()
                .get(0)
                .revokeTokens(
                        new DocumentRequest.Revoke(revocation, StoredRevocation.OPERATOR, List.of()), answer::complete);
        cluster.getContext().getSimulation().runUntil(answer::isDone, Duration.ofSeconds(20));
        assertThat(answer).isCompletedWithValue(new DocumentResponse.Committed(revocation.issuedBeforeMillis()));
    }
}
