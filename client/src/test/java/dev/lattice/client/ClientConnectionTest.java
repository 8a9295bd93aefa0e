package dev.lattice.client;

import static dev.lattice.client.ClientFixture.GATEWAYS;
import static dev.lattice.client.ClientFixture.createRemoteEntry;
import static dev.lattice.client.ClientFixture.createSnapshot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.client.FakeTransport.FakeSocket;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientConnectionTest {
    private static final Entry REMOTE_ENTRY = createRemoteEntry(Delta.insertAt(0, "x"));

    private final ClientFixture fixture = new ClientFixture();

    @Test
    void requestsTokenBeforeHandshakeCompletes() {
        fixture.client.open("client-1", 0);
        assertThat(fixture.tokenCount).isOne();

        assertThat(fixture.waitForOpenMessage().getOpenMessage().token()).isEqualTo("token-1");
    }

    @Test
    void resumesOnAnotherGatewayWithItsPositionAndIdentity() {
        FakeSocket first = fixture.openDocument("\n");
        fixture.deliverEntries(REMOTE_ENTRY);

        first.listener.onClose("Connection reset");
        FakeSocket second = fixture.waitForOpenMessage();

        assertThat(second.gatewayUrl).isNotEqualTo(first.gatewayUrl);
        assertThat(second.getOpenMessage())
                .usingRecursiveComparison()
                .ignoringFields("gatewayChoice")
                .isEqualTo(new ClientMessage.Open(1, "token-1", "client-1", 7, 2, new byte[] {1}, true));
    }

    @Test
    void keepsWaitingForOpenedWhileGatewaySendsQueued() {
        fixture.client.open("client-1", 0);
        FakeSocket socket = fixture.waitForOpenMessage();
        for (int count = 0; count < 9; count++) {
            fixture.advanceMillis(2000);
            socket.deliverMessages(new ServerMessage.Queued());
        }

        socket.deliverMessages(fixture.createOpened(1, true), ClientFixture.createSnapshot(1, "a\n"));

        assertThat(fixture.transport.sockets).containsExactly(socket);
        assertThat(fixture.getText()).isEqualTo("a\n");
    }

    @Test
    void leavesSilentGatewayAfterAnnouncedIntervalPlusMargin() {
        FakeSocket idle = fixture.openDocument("\n");
        fixture.advanceMillis(5400);
        assertThat(idle.closed).isFalse();
        fixture.advanceMillis(100);
        assertThat(idle.closed).isTrue();
        assertThat(fixture.client.getStatus()).isEqualTo(ClientStatus.OFFLINE);
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 4000})
    void entriesLeaveAnnouncedIntervalUnchanged(int intervalMillis) {
        FakeSocket socket = fixture.openDocument("\n");
        socket.deliverMessages(new ServerMessage.Heartbeat(1, intervalMillis, false, 0));

        fixture.deliverEntries(REMOTE_ENTRY);

        fixture.advanceMillis(intervalMillis + 1400);
        assertThat(socket.closed).isFalse();
        fixture.advanceMillis(100);
        assertThat(socket.closed).isTrue();
    }

    @Test
    void stalledClientReadsBeforeItLeavesSilentGateway() {
        FakeSocket socket = fixture.openDocument("\n");

        fixture.loop.pause();
        fixture.advanceMillis(8000);
        fixture.loop.resume();
        fixture.advanceMillis(200);
        assertThat(socket.closed).isFalse();

        fixture.advanceMillis(100);
        assertThat(socket.closed).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {5500, 5600, 5749, 5751, 8000})
    void keepsConnectionWhoseHeartbeatIsUnreadWhenItsTimerRuns(int busyMillis) {
        FakeSocket socket = fixture.openDocument("\n");

        fixture.loop.pause();
        fixture.advanceMillis(busyMillis);
        fixture.loop.resume();
        socket.deliverMessages(new ServerMessage.Heartbeat(1, 4000, false, 0));
        fixture.advanceMillis(5400);

        assertThat(socket.closed).isFalse();
    }

    @Test
    void leavesGatewayThatSendsHeartbeatsButAnswersNoEdit() {
        FakeSocket socket = fixture.openDocument("\n");
        // Without answers to its pings, the client would compare gateways and leave sooner.
        fixture.transport.observer = new FakeTransport.Observer() {
            @Override
            public void onSend(FakeSocket target, ClientMessage message) {
                if (message instanceof ClientMessage.Ping ping) {
                    fixture.loop.execute(() -> target.deliverMessages(new ServerMessage.Pong(ping.id(), 0)));
                }
            }
        };
        fixture.submit(Delta.insertAt(0, "A"));

        fixture.advanceWithHeartbeats(6900);
        assertThat(socket.closed).isFalse();
        fixture.advanceWithHeartbeats(100);

        assertThat(socket.closed).isTrue();
        assertThat(fixture.waitForOpenMessage().gatewayUrl).isNotEqualTo(socket.gatewayUrl);
    }

    @Test
    void stopsOnClusterBelowLowestLevel() {
        fixture.featureLevel = 3;

        fixture.openDocument("\n");

        assertThat(fixture.client.getStatus()).isEqualTo(ClientStatus.ERROR);
    }

    @Test
    void pausedReaderPingsAndDoesNotTreatItsPauseAsSilence() {
        FakeSocket socket = fixture.openDocument("\n");

        fixture.client.setReadingPaused(true);
        fixture.advanceMillis(60_000);
        assertThat(socket.readingPaused).isTrue();
        assertThat(socket.getMessages(ClientMessage.Ping.class)).hasSize(2);

        fixture.client.setReadingPaused(false);
        fixture.advanceMillis(5000);
        assertThat(socket.closed).isFalse();
        fixture.advanceMillis(500);
        assertThat(socket.closed).isTrue();
    }

    @Test
    void skipsFrozenAndRefusingGatewaysWithoutAwaitingTimeout() {
        fixture.transport.frozenGateways.add(GATEWAYS.get(0));
        fixture.transport.refusingGateways.add(GATEWAYS.get(1));
        long startNanos = fixture.loop.getNanoTime();

        fixture.client.open("client-1", 0);
        FakeSocket socket = fixture.waitForOpenMessage();

        assertThat(socket.gatewayUrl).isEqualTo(GATEWAYS.get(2));
        assertThat(Duration.ofNanos(socket.connectNanos - startNanos)).isLessThan(Duration.ofMillis(1050));
    }

    @ParameterizedTest
    @CsvSource({"true, false, 1500, 1875", "true, true, 250, 313", "false, false, 250, 313"})
    void delaysSecondAttemptOnlyForRoutedClientWithoutPendingEdits(
            boolean hasRoute, boolean hasPendingEdit, long minStaggerMillis, long maxStaggerMillis) {
        FakeSocket first = fixture.openDocument("\n");
        if (hasRoute) {
            first.deliverMessages(
                    new ServerMessage.Route(false, List.of("http://gateway-1", "http://gateway-3"), 5, false));
        }
        fixture.advanceWithHeartbeats(2000);
        if (hasPendingEdit) {
            fixture.submit(Delta.insertAt(0, "A"));
        }
        fixture.transport.frozenGateways.addAll(GATEWAYS);

        first.listener.onClose("Connection reset");
        fixture.advanceMillis(2000);

        List<FakeSocket> sockets = fixture.transport.sockets;
        assertThat(TimeUnit.NANOSECONDS.toMillis(sockets.get(2).connectNanos - sockets.get(1).connectNanos))
                .isBetween(minStaggerMillis, maxStaggerMillis);
    }

    @Test
    void doublesUpgradeTimeoutUpToItsLimitWithThreeAttemptsAtMost() {
        var singleUrlFixture = new ClientFixture(ClientSettings.forGateways(GATEWAYS.subList(0, 1)));
        FakeTransport transport = singleUrlFixture.transport;
        transport.frozenGateways.addAll(GATEWAYS);
        var timeoutsMillis = new TreeSet<Long>();
        transport.observer = new FakeTransport.Observer() {
            @Override
            public void onConnect(FakeSocket socket) {
                assertThat(transport.sockets).filteredOn(other -> !other.closed).hasSizeLessThanOrEqualTo(3);
            }

            @Override
            public void onClose(FakeSocket socket) {
                timeoutsMillis.add(
                        TimeUnit.NANOSECONDS.toMillis(singleUrlFixture.loop.getNanoTime() - socket.connectNanos));
            }
        };

        singleUrlFixture.client.open();
        singleUrlFixture.advanceMillis(200_000);

        assertThat(timeoutsMillis).containsExactly(1_500L, 3_000L, 6_000L, 12_000L, 24_000L);
    }

    @Test
    void opensAndSavesOnOneConnectionAtRoundTripOf8Seconds() {
        var slowFixture = new ClientFixture(ClientSettings.forGateways(GATEWAYS.subList(0, 1)));
        FakeTransport transport = slowFixture.transport;
        transport.frozenGateways.addAll(GATEWAYS);
        slowFixture.client.open();
        Predicate<FakeSocket> hasWaitedOneRoundTrip = socket ->
                !socket.closed && slowFixture.loop.getNanoTime() - socket.connectNanos >= TimeUnit.SECONDS.toNanos(8);
        while (transport.sockets.stream().noneMatch(hasWaitedOneRoundTrip)) {
            slowFixture.advanceMillis(100);
        }
        FakeSocket socket = transport.sockets.stream()
                .filter(hasWaitedOneRoundTrip)
                .findFirst()
                .orElseThrow();

        socket.listener.onOpen();
        slowFixture.advanceMillis(8000);
        assertThat(socket.closed).isFalse();
        socket.deliverMessages(slowFixture.createOpened(1, true), createSnapshot(1, "\n"));
        slowFixture.submit(Delta.insertAt(0, "A"));
        for (int count = 0; count < 8; count++) {
            socket.deliverMessages(new ServerMessage.Heartbeat(1, 1000, false, 0));
            slowFixture.advanceMillis(1000);
        }

        assertThat(socket.closed).isFalse();
    }

    @Test
    void followsRankedListAndNamesLastResortOnlyWithoutAnyConnection() {
        FakeSocket first = fixture.openDocument("\n");
        fixture.advanceWithHeartbeats(2000);

        first.deliverMessages(new ServerMessage.Route(false, List.of("http://gateway-3", "http://gateway-2"), 5, true));
        var opens = new ArrayList<String>();
        for (int count = 0; count < 5; count++) {
            FakeSocket socket = fixture.waitForOpenMessage();
            opens.add(
                    socket.gatewayUrl.getHost() + " " + socket.getOpenMessage().gatewayChoice());
            if (count == 3) {
                first.listener.onClose("Connection reset");
            }
            socket.deliverMessages(new ServerMessage.Failure("unavailable", "", true, 0));
        }

        assertThat(opens)
                .containsExactly(
                        "gateway-3 HAS_ALTERNATIVES",
                        "gateway-2 HAS_ALTERNATIVES",
                        "gateway-3 HAS_ALTERNATIVES",
                        "gateway-2 HAS_ALTERNATIVES",
                        "gateway-1 LAST_RESORT");
    }

    @Test
    void backsOffWithJitterAndStopsWhenClosed() {
        fixture.transport.refusingGateways.addAll(GATEWAYS);

        fixture.client.open();
        fixture.advanceMillis(60_000);
        fixture.client.close();
        List<FakeSocket> sockets = List.copyOf(fixture.transport.sockets);
        fixture.advanceMillis(60_000);

        assertThat(fixture.transport.sockets).isEqualTo(sockets).hasSizeBetween(25, 60);
        assertThat(IntStream.range(1, sockets.size())
                        .mapToLong(index -> sockets.get(index).connectNanos - sockets.get(index - 1).connectNanos))
                .doesNotHaveDuplicates()
                .allMatch(delayNanos -> delayNanos < TimeUnit.MILLISECONDS.toNanos(3200));
    }

    @Test
    void requestedReconnectIsPromptAlsoAfterShortConnections() {
        fixture.openDocument("\n");
        for (int count = 0; count < 20; count++) {
            long startNanos = fixture.loop.getNanoTime();

            fixture.client.reconnect();
            FakeSocket socket = fixture.waitForOpenMessage();
            socket.deliverMessages(fixture.createOpened(fixture.client.getSeq(), false));

            assertThat(socket.connectNanos - startNanos).isLessThan(TimeUnit.MILLISECONDS.toNanos(800));
        }
    }

    @Test
    void moveKeepsOldConnectionUntilNewOneOpensAndSkipsRepeatedEntries() {
        FakeSocket old = fixture.openDocument("\n");
        old.deliverMessages(ServerMessage.Route.MOVE_ANYWHERE);
        FakeSocket next = fixture.waitForOpenMessage();
        assertThat(next.gatewayUrl).isNotEqualTo(old.gatewayUrl);
        assertThat(next.getOpenMessage().acceptsSnapshot()).isFalse();

        fixture.submit(Delta.insertAt(0, "A"));
        old.deliverMessages(new ServerMessage.Edits(2, List.of(REMOTE_ENTRY.toBytes())));
        assertThat(old.getMessages(ClientMessage.Submit.class)).hasSize(1);
        assertThat(fixture.client.getStatus()).isEqualTo(ClientStatus.SAVING);

        next.deliverMessages(
                fixture.createOpened(3, false),
                new ServerMessage.Edits(2, List.of(REMOTE_ENTRY.toBytes(), REMOTE_ENTRY.toBytes())));

        assertThat(old.closed).isTrue();
        assertThat(fixture.entrySeqs).containsExactly(2L, 3L);
        assertThat(fixture.getText()).isEqualTo("xxA\n");
        assertThat(next.getMessages(ClientMessage.Submit.class))
                .map(ClientMessage.Submit::baseSeq)
                .containsExactly(3L);
    }

    @Test
    void moveNeverRetriesTheGatewayThatItLeaves() {
        FakeSocket old = fixture.openDocument("\n");
        fixture.transport.refusingGateways.addAll(GATEWAYS.subList(1, 3));

        old.deliverMessages(ServerMessage.Route.MOVE_ANYWHERE);
        fixture.advanceMillis(5000);

        assertThat(old.closed).isFalse();
        assertThat(fixture.transport.sockets)
                .hasSizeGreaterThan(4)
                .filteredOn(socket -> socket.gatewayUrl.equals(old.gatewayUrl))
                .containsExactly(old);
    }

    @Test
    void returnsToItsFirstGatewayWithoutGoingOffline() {
        FakeSocket first = fixture.openDocument("\n");
        FakeSocket temporary = moveClient(first);

        FakeSocket returned = waitForReturnAttempt(temporary);
        assertThat(returned.gatewayUrl).isEqualTo(first.gatewayUrl);
        assertThat(temporary.closed).isFalse();
        returned.deliverMessages(fixture.createOpened(1, false));
        fixture.advanceWithHeartbeats(200_000);

        assertThat(temporary.closed).isTrue();
        assertThat(fixture.transport.sockets).containsExactly(first, temporary, returned);
    }

    @Test
    void staysWhereItIsAfterThreeFailedReturns() {
        FakeSocket first = fixture.openDocument("\n");
        FakeSocket temporary = moveClient(first);
        fixture.transport.refusingGateways.add(first.gatewayUrl);

        for (int second = 0; second < 600; second++) {
            advanceOneSecond(temporary);
        }

        assertThat(temporary.closed).isFalse();
        assertThat(fixture.transport.sockets).hasSize(2 + 3);
    }

    @Test
    void pendingReturnDoesNotDelayResume() {
        FakeSocket first = fixture.openDocument("\n");
        FakeSocket temporary = moveClient(first);
        fixture.transport.frozenGateways.add(first.gatewayUrl);
        FakeSocket frozen = waitForReturnAttempt(temporary);

        temporary.listener.onClose("Connection reset");
        fixture.advanceMillis(100);

        assertThat(frozen.closed).isTrue();
        assertThat(fixture.getSocket()).isNotSameAs(frozen);
    }

    @Test
    void triesTwelveOfManyGatewaysWithinThreeSeconds() {
        List<URI> urls = IntStream.range(0, 40)
                .mapToObj(index -> URI.create("http://gateway-" + index))
                .toList();
        var largeFixture = new ClientFixture(ClientSettings.forGateways(urls));
        largeFixture.transport.refusingGateways.addAll(urls);

        largeFixture.client.open();
        largeFixture.advanceMillis(3000);

        assertThat(largeFixture.transport.sockets).hasSizeGreaterThan(12);
    }

    @Test
    void triesEveryHostBeforeSecondPortAndEveryGatewayBeforeRepeat() {
        List<URI> urls = IntStream.range(0, 12)
                .mapToObj(index -> URI.create("http://host-" + index / 3 + ":" + (8080 + index)))
                .toList();
        var largeFixture = new ClientFixture(ClientSettings.forGateways(urls));
        largeFixture.transport.refusingGateways.addAll(urls);

        largeFixture.client.open();
        largeFixture.advanceMillis(3000);

        List<URI> triedUrls = largeFixture.transport.sockets.stream()
                .map(socket -> socket.gatewayUrl)
                .toList();
        assertThat(triedUrls.subList(0, 4)).map(URI::getHost).doesNotHaveDuplicates();
        assertThat(triedUrls.subList(0, 12)).containsExactlyInAnyOrderElementsOf(urls);
    }

    @Test
    void gapInStreamCausesResumeInsteadOfApplyingEntry() {
        FakeSocket socket = fixture.openDocument("\n");

        socket.deliverMessages(new ServerMessage.Edits(3, List.of(REMOTE_ENTRY.toBytes())));

        assertThat(fixture.entrySeqs).isEmpty();
        assertThat(fixture.waitForOpenMessage().getOpenMessage().seq()).isEqualTo(1);
    }

    @Test
    void refreshesTokenBeforeExpiryAndRetriesWhileNoneIsAvailable() {
        fixture.tokenLifetimeMillis = 10_000;
        FakeSocket socket = fixture.openDocument("\n");
        fixture.tokenAvailable = false;
        fixture.advanceWithHeartbeats(8500);
        fixture.tokenAvailable = true;
        fixture.advanceWithHeartbeats(1000);
        socket.deliverMessages(new ServerMessage.TokenAccepted("viewer", 10_000));
        fixture.advanceWithHeartbeats(8000);

        assertThat(socket.getMessages(ClientMessage.RefreshToken.class))
                .map(ClientMessage.RefreshToken::token)
                .containsExactly("token-2", "token-3");
        assertThat(fixture.client.canSubmit()).isFalse();
    }

    @Test
    void expiredTokenIsReplacedAfterRetryDelayWithoutClosingClientId() {
        FakeSocket first = fixture.openDocument("\n");
        fixture.submit(Delta.insertAt(0, "A"));

        first.deliverMessages(new ServerMessage.Failure("token_expired", "", true, 700));
        FakeSocket second = fixture.waitForOpenMessage();
        second.deliverMessages(fixture.createOpened(1, false));

        assertThat(Duration.ofNanos(second.connectNanos - first.connectNanos))
                .isGreaterThanOrEqualTo(Duration.ofMillis(700));
        assertThat(second.getOpenMessage().token()).isEqualTo("token-2");
        assertThat(second.getOpenMessage().clientId()).isEqualTo("client-1");
        assertThat(second.getMessages(ClientMessage.Submit.class)).hasSize(1);
    }

    @Test
    void firstOpenFailsWhenReplacementTokenIsExpiredToo() {
        var expired = new ServerMessage.Failure("token_expired", "", true, 0);
        fixture.client.open();

        fixture.waitForOpenMessage().deliverMessages(expired);
        fixture.waitForOpenMessage().deliverMessages(expired);

        assertThat(fixture.errorCodes).containsExactly("token_expired");
    }

    @Test
    void permanentErrorStopsClientAndKeepsPendingEdits() {
        FakeSocket socket = fixture.openDocument("\n");
        fixture.submit(Delta.insertAt(0, "A"));

        socket.deliverMessages(new ServerMessage.Failure("generation_mismatch", "", false, 0));
        fixture.advanceMillis(60_000);

        assertThat(fixture.errorCodes).containsExactly("generation_mismatch");
        assertThat(fixture.transport.sockets).containsExactly(socket);
        assertThat(fixture.client.getPendingEdits()).containsExactly(Delta.insertAt(0, "A"));
        assertThat(fixture.getText()).isEqualTo("A\n");
        assertThatThrownBy(() -> fixture.submit(Delta.insertAt(0, "B"))).hasMessageContaining("status=ERROR");
    }

    @Test
    void ignoresUnknownMessageTypeAndStopsOnMalformedMessage() {
        FakeSocket socket = fixture.openDocument("\n");

        socket.listener.onMessage(new ByteReader(new byte[] {99, 1, 0}));
        assertThat(fixture.errorCodes).isEmpty();
        socket.listener.onMessage(new ByteReader(new byte[] {ServerMessage.Edits.TYPE, 9}));
        assertThat(fixture.errorCodes).containsExactly(ClientException.PROTOCOL_ERROR);
    }

    @Test
    void interruptedFirstSnapshotIsOpenedAgainFromScratch() {
        ServerMessage.Snapshot whole = createSnapshot(5, "abc\n");
        var firstPart = new ServerMessage.Snapshot(5, whole.checksum(), 6, Arrays.copyOf(whole.part(), 3));
        var secondPart = new ServerMessage.Snapshot(5, whole.checksum(), 6, Arrays.copyOfRange(whole.part(), 3, 6));
        fixture.client.open();
        fixture.waitForOpenMessage().deliverMessages(fixture.createOpened(5, true), firstPart);
        assertThat(fixture.client.canSubmit()).isFalse();

        fixture.getSocket().listener.onClose("Connection reset");
        FakeSocket socket = fixture.waitForOpenMessage();
        socket.deliverMessages(fixture.createOpened(5, true), firstPart, secondPart);

        assertThat(socket.getOpenMessage().generation()).isZero();
        assertThat(socket.getOpenMessage().resumeToken()).isEmpty();
        assertThat(fixture.getText()).isEqualTo("abc\n");
    }

    @Test
    void resumeAcceptsSnapshotWithoutPendingEdits() {
        fixture.openDocument("a\n").listener.onClose("Connection reset");

        fixture.waitForOpenMessage()
                .deliverMessages(fixture.createOpened(200_000, true), createSnapshot(200_000, "b\n"));

        assertThat(fixture.getText()).isEqualTo("b\n");
        assertThat(fixture.client.getSeq()).isEqualTo(200_000);
    }

    @Test
    void typingAfterOpenDiscardsSnapshotAndResumesWithOldResumeToken() {
        fixture.openDocument("a\n").listener.onClose("Connection reset");
        FakeSocket second = fixture.waitForOpenMessage();

        fixture.submit(Delta.insertAt(0, "A"));
        second.deliverMessages(fixture.createOpened(200_000, true), createSnapshot(200_000, "b\n"));

        assertThat(fixture.getText()).isEqualTo("Aa\n");
        assertThat(second.getMessages(ClientMessage.Submit.class)).isEmpty();
        assertThat(fixture.waitForOpenMessage().getOpenMessage())
                .usingRecursiveComparison()
                .ignoringFields("gatewayChoice")
                .isEqualTo(new ClientMessage.Open(1, "token-1", "client-1", 7, 1, new byte[] {1}, false));
    }

    private FakeSocket moveClient(FakeSocket socket) {
        socket.deliverMessages(ServerMessage.Route.MOVE_ANYWHERE);
        FakeSocket next = fixture.waitForOpenMessage();
        next.deliverMessages(fixture.createOpened(1, false));
        return next;
    }

    private FakeSocket waitForReturnAttempt(FakeSocket active) {
        for (int second = 0; second <= 60 && fixture.getSocket() == active; second++) {
            advanceOneSecond(active);
        }
        assertThat(fixture.getSocket()).isNotSameAs(active);
        return fixture.getSocket();
    }

    private void advanceOneSecond(FakeSocket active) {
        active.deliverMessages(new ServerMessage.Heartbeat(1, 4000, false, 0));
        fixture.advanceMillis(1000);
    }
}
