package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static dev.lattice.gateway.GatewayFixture.selectByType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Participant;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SessionRulesTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void refusesOpenWithClientIdOfRestore() {
        var connection = new FakeConnection(fixture.core, GatewayFixture.DOCUMENT, 0);
        connection.sendToGateway(
                new ClientMessage.Open(1, fixture.createEditorToken("alice"), "restore:1:2", 0, 0, new byte[0], false));
        fixture.runMillis(50);

        assertThat(connection.closed).isTrue();
        assertThat(connection.received.getErrorCode()).isEqualTo("malformed_request");
    }

    @Test
    void refusesWrongExpiredAndForeignTokens() {
        assertThat(fixture.open("wrong").received.getErrorCode()).isEqualTo("invalid_token");
        assertThat(fixture.open(fixture.createToken("a", DOCUMENT, Role.ADMIN, true, Duration.ZERO))
                        .received
                        .getErrorCode())
                .isEqualTo("token_expired");
        assertThat(fixture.open(fixture.createToken("a", "other", Role.ADMIN, true, HOUR))
                        .received
                        .getErrorCode())
                .isEqualTo("forbidden");
        assertThat(fixture.first.getSubscriberCount()).isZero();
    }

    @Test
    void verifiesCachedTokenAgainAfterFiveMinutes() {
        String token = fixture.createEditorToken("alice");
        fixture.open(token).received.getLast(ServerMessage.Opened.class);
        fixture.removeSigningKey(token);

        fixture.runMillis(Duration.ofMinutes(5).toMillis());

        assertThat(fixture.open(token).received.getErrorCode()).isEqualTo("invalid_token");
    }

    @Test
    void closesRevokedUsersConnectionWithinHalfASecondOfTheSequencersMessage() {
        FakeConnection revoked = fixture.openEditor("alice");
        FakeConnection other = fixture.openEditor("bob");

        fixture.first.sendRevocation(new Revocation("alice", DOCUMENT, 1));
        fixture.runMillis(500);

        assertThat(revoked.received.getErrorCode()).isEqualTo("token_revoked");
        other.submitInsert(1, 0, "x");
        fixture.runMillis(50);
        assertThat(fixture.getStoredText()).isEqualTo("xhello\n");
    }

    @ParameterizedTest
    @EnumSource(names = {"VIEWER", "COMMENTER"})
    void readOnlyRoleCannotWrite(Role role) {
        FakeConnection viewer = fixture.open(fixture.createToken("viewer", DOCUMENT, role, true, HOUR));
        viewer.submitInsert(1, 0, "x");
        fixture.runMillis(50);

        assertThat(viewer.received.getErrorCode()).isEqualTo("forbidden");
        assertThat(fixture.getStoredText()).isEqualTo("hello\n");
    }

    @Test
    void resentEditOfAViewerOnlyMakesTheOwnerCloseItsClient() {
        FakeConnection viewer = fixture.startResume(
                fixture.createToken("alice", DOCUMENT, Role.VIEWER, false, HOUR), fixture.openEditor("alice"));
        fixture.first.editDelayNanos = HOUR.toNanos();
        fixture.runMillis(50);

        viewer.submitInsert(1, 0, "x");
        fixture.runMillis(50);

        GatewayMessage.Submit forwarded = selectByType(fixture.first.messages, GatewayMessage.Submit.class)
                .get(0);
        assertThat(forwarded.baseSeq()).isZero();
        assertThat(forwarded.delta()).isEmpty();
        fixture.first.publish(
                DOCUMENT,
                id -> new OwnerMessage.Rejected(
                        id, forwarded.connectionId(), ErrorCode.MALFORMED_REQUEST, "", forwarded.clientId(), 0, 0));
        fixture.runMillis(50);
        assertThat(viewer.received.getLast(ServerMessage.Rejected.class).code()).isEqualTo("forbidden");
        assertThat(viewer.closed).isFalse();
    }

    @Test
    void closesConnectionAtExpiryUnlessRefreshedWhateverTheWallClockDoes() {
        String token = fixture.createToken("alice", DOCUMENT, Role.EDITOR, false, Duration.ofSeconds(20));
        FakeConnection expiring = fixture.open(token);
        FakeConnection refreshed = fixture.open(token);
        refreshed.sendToGateway(
                new ClientMessage.RefreshToken(fixture.createToken("alice", DOCUMENT, Role.VIEWER, false, HOUR)));
        fixture.runMillis(50);
        fixture.gatewayProcess.stepWallClock(Duration.ofDays(1).toMillis());

        fixture.runMillis(19_700);
        assertThat(expiring.closed).isFalse();
        fixture.runMillis(250);

        assertThat(expiring.received.getErrorCode()).isEqualTo("token_expired");
        assertThat(refreshed.closed).isFalse();
        assertThat(refreshed.received.getLast(ServerMessage.TokenAccepted.class).role())
                .isEqualTo("viewer");
    }

    @Test
    void refusesCachedTokenOnceExpired() {
        String token = fixture.createToken("alice", DOCUMENT, Role.EDITOR, false, Duration.ofSeconds(1));
        fixture.open(token);
        fixture.runMillis(1_000);

        assertThat(fixture.open(token).received.getAll(ServerMessage.Opened.class))
                .isEmpty();
    }

    @Test
    void refreshCannotChangeUser() {
        FakeConnection alice = fixture.openEditor("alice");
        alice.sendToGateway(new ClientMessage.RefreshToken(fixture.createEditorToken("bob")));
        fixture.runMillis(50);

        assertThat(alice.received.getErrorCode()).isEqualTo("forbidden");
    }

    @Test
    void closesUnauthenticatedAndSilentConnectionsOnly() {
        var unauthenticated = new FakeConnection(fixture.core, DOCUMENT, 0);
        FakeConnection silent = fixture.openEditor("silent");
        FakeConnection pinging = fixture.openEditor("pinging");
        unauthenticated.sendToGateway(new ClientMessage.Ping());
        fixture.runMillis(10_000);
        assertThat(unauthenticated.received.getErrorCode()).isEqualTo("request_timeout");
        assertThat(silent.closed).isFalse();

        for (int count = 0; count < 3; count++) {
            pinging.sendToGateway(new ClientMessage.Ping());
            fixture.runMillis(30_000);
        }

        assertThat(silent.received.getErrorCode()).isEqualTo("request_timeout");
        assertThat(pinging.closed).isFalse();
    }

    @Test
    void releasesSnapshotOfStalledTransfer() {
        FakeConnection stalled = fixture.startOpen(fixture.createEditorToken("stalled"));
        stalled.setWritable(false);
        fixture.runMillis(10_000);
        assertThat(fixture.getGauge("cache.snapshot.bytes")).isPositive();
        fixture.runMillis(30_000);

        assertThat(stalled.received.getErrorCode()).isEqualTo("request_timeout");
        assertThat(fixture.getGauge("cache.snapshot.bytes")).isZero();
    }

    @Test
    void limitsConnectionsPerUser() {
        var limited = new GatewayFixture(1, new UserLimits(2, 100));
        FakeConnection first = limited.openEditor("alice");
        limited.openEditor("alice");

        assertThat(limited.openEditor("alice").received.getErrorCode()).isEqualTo("rate_limited");
        assertThat(limited.openEditor("bob").closed).isFalse();
        first.disconnect();
        assertThat(limited.openEditor("alice").closed).isFalse();
    }

    @Test
    void limitsEditRateWithRetryHintAndKeepsConnection() {
        var limited = new GatewayFixture(1, new UserLimits(10, 10));
        FakeConnection alice = limited.openEditor("alice");
        FakeConnection bob = limited.openEditor("bob");

        IntStream.rangeClosed(1, 1_000).forEach(clientSeq -> alice.submitInsert(clientSeq, 0, "a"));
        bob.submitInsert(1, 0, "b");
        assertThat(alice.received.getAll(ServerMessage.Resend.class)).hasSize(1);
        limited.runMillis(alice.received.getLast(ServerMessage.Resend.class).retryAfterMillis());
        alice.submitInsert(22, 1, "c");
        limited.runMillis(50);

        assertThat(limited.getStoredText()).isEqualTo("cb" + "a".repeat(21) + "hello\n");
    }

    @Test
    void dropsExcessPresenceWithoutDelayingEdits() {
        var limited = new GatewayFixture(1, new UserLimits(10, 10));
        FakeConnection alice = limited.openEditor("alice");

        IntStream.range(0, 1_000).forEach(index -> alice.sendToGateway(new ClientMessage.SetPresence(1, index, index)));
        alice.submitInsert(1, 0, "a");
        limited.runMillis(1_000);

        assertThat(limited.getStoredText()).isEqualTo("ahello\n");
        assertThat(getLastAnchor(limited)).isEqualTo(20);
        alice.sendToGateway(new ClientMessage.SetPresence(1, 3, 3));
        limited.runMillis(1_000);
        assertThat(getLastAnchor(limited)).isEqualTo(3);
    }

    private static long getLastAnchor(GatewayFixture source) {
        byte[] participant = selectByType(source.first.messages, GatewayMessage.PresenceChanges.class).stream()
                .flatMap(changes -> changes.participants().stream())
                .reduce((earlier, later) -> later)
                .orElseThrow();
        return Participant.readFrom(new ByteReader(participant)).anchor();
    }

    @Test
    void closesConnectionThatExceedsPingRate() {
        var limited = new GatewayFixture(1, new UserLimits(10, 1));
        FakeConnection alice = limited.openEditor("alice");

        IntStream.range(0, 21).forEach(index -> alice.sendToGateway(new ClientMessage.Ping()));
        assertThat(alice.closed).isFalse();
        alice.sendToGateway(new ClientMessage.Ping());

        assertThat(alice.received.getErrorCode()).isEqualTo("rate_limited");
    }

    @Test
    void closesClientThatSendsButNeverReads() {
        String token = fixture.createEditorToken("alice");
        FakeConnection alice = fixture.open(token);
        alice.setWritable(false);

        IntStream.range(0, 1_000).forEach(count -> alice.sendToGateway(new ClientMessage.RefreshToken(token)));

        assertThat(alice.received.getErrorCode()).isEqualTo("overloaded");
        assertThat(alice.sentArrays.size()).isLessThan(300);
    }

    @Test
    void refusesMessagesOutOfOrderAndInvalidOpens() {
        String token = fixture.createEditorToken("alice");
        assertThat(sendFirst(new ClientMessage.Submit(1, 1, 0, new byte[1]))).isEqualTo("malformed_request");
        assertThat(sendFirst(new ClientMessage.Open(2, token, "a", 0, 0, new byte[0], false)))
                .isEqualTo("unsupported_schema");
        assertThat(sendFirst(new ClientMessage.Open(1, token, "a b", 0, 0, new byte[0], false)))
                .isEqualTo("malformed_request");
        assertThat(sendFirst(new ClientMessage.Open(1, token, "a", 0, 5, new byte[0], false)))
                .isEqualTo("malformed_request");
    }

    @Test
    void mutatedMessagesEndAtMostTheirOwnConnection() {
        FakeConnection bystander = fixture.openEditor("bystander");
        String token = fixture.createToken("viewer", DOCUMENT, Role.VIEWER, true, HOUR);
        List<ClientMessage> templates = List.of(
                new ClientMessage.Open(1, token, "a", 1, 1, new byte[24], true),
                new ClientMessage.Submit(1, 1, 0, new byte[4]),
                new ClientMessage.SetPresence(1, 2, 3),
                new ClientMessage.RefreshToken(token));
        var random = new SplittableRandom(1);
        var codes = new TreeSet<String>();
        for (int count = 0; count < 3_000; count++) {
            byte[] message = templates.get(random.nextInt(templates.size())).toBytes();
            message[random.nextInt(message.length)] = (byte) random.nextInt(256);
            ClientMessage.Open resume = parseOpen(message);
            FakeConnection client = resume == null
                    ? fixture.startOpen(token)
                    : new FakeConnection(fixture.core, DOCUMENT, resume.seq());
            fixture.runMillis(5);
            client.listener.onMessage(new ByteReader(message));
            fixture.runMillis(5);
            client.received.getAll(ServerMessage.Failure.class).forEach(failure -> codes.add(failure.code()));
            client.disconnect();
        }
        bystander.submitInsert(1, 0, "x");
        fixture.runMillis(50);

        assertThat(codes)
                .contains("malformed_request", "invalid_token", "forbidden")
                .doesNotContain("internal_error");
        assertThat(selectByType(fixture.first.messages, GatewayMessage.Submit.class))
                .hasSize(1);
        assertThat(bystander.received.getText()).isEqualTo("xhello\n");
    }

    @Test
    void neverRelaysPresenceThatJavaScriptCannotDecode() {
        FakeConnection viewer = fixture.open(fixture.createToken("viewer", DOCUMENT, Role.VIEWER, false, HOUR));

        viewer.sendToGateway(new ClientMessage.SetPresence(1L << 53, 0, 0));
        fixture.runMillis(200);

        assertThat(viewer.received.getErrorCode()).isEqualTo("malformed_request");
        assertThat(selectByType(fixture.first.messages, GatewayMessage.PresenceChanges.class))
                .flatMap(GatewayMessage.PresenceChanges::participants)
                .isEmpty();
    }

    @Test
    void limitsProtocolMessagesPerWebSocketMessage() {
        FakeConnection alice = fixture.openEditor("alice");
        var batch = new ByteWriter();
        IntStream.range(0, 1_024).forEach(index -> new ClientMessage.Ping().writeTo(batch));
        alice.listener.onMessage(new ByteReader(batch.toByteArray()));
        assertThat(alice.closed).isFalse();

        new ClientMessage.Ping().writeTo(batch);
        alice.listener.onMessage(new ByteReader(batch.toByteArray()));

        assertThat(alice.received.getErrorCode()).isEqualTo("malformed_request");
    }

    private static ClientMessage.@Nullable Open parseOpen(byte[] message) {
        try {
            return ClientMessage.readFrom(new ByteReader(message)) instanceof ClientMessage.Open open ? open : null;
        } catch (MalformedDataException exception) {
            return null;
        }
    }

    private String sendFirst(ClientMessage message) {
        var client = new FakeConnection(fixture.core, DOCUMENT, 0);
        client.sendToGateway(message);
        assertThat(client.closed).isTrue();
        return client.received.getErrorCode();
    }
}
