package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.UserLimits;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.HealthReport;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DegradedGatewayTest {
    private static final GatewayIdentity SELF = new GatewayIdentity("gateway");
    private static final GatewayIdentity PEER = new GatewayIdentity("peer", "", "https://peer.example");

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void movesClientsButServesThemUntilTheyLeave() {
        FakeConnection alice = fixture.openEditor("alice");
        reportOutlier("gateway", SELF, PEER);

        assertThat(fixture.core.isReady()).isFalse();
        assertThat(fixture.getGauge("degraded")).isEqualTo(1);
        assertThat(alice.received.getAll(ServerMessage.Move.class)).hasSize(1);
        assertThat(getLastReport(fixture.second).verdicts()).containsExactly("gateway");
        alice.submitInsert(1, 1, "x");
        fixture.runMillis(50);
        assertThat(alice.received.getText()).isEqualTo("xhello\n");
    }

    @Test
    void admitsOnlyClientThatNamesItAsLastResort() {
        reportOutlier("gateway", SELF, PEER);

        for (int count = 0; count < 3; count++) {
            assertThat(fixture.openWithChoice(GatewayFixture.DOCUMENT, 0, GatewayChoice.HAS_ALTERNATIVES).closed)
                    .isTrue();
        }
        assertThat(fixture.openWithChoice(GatewayFixture.DOCUMENT, 0, GatewayChoice.LAST_RESORT)
                        .received
                        .getText())
                .isEqualTo("hello\n");
    }

    @Test
    void admitsReleasedClientAtItsThirdQuickAttempt() {
        reportOutlier("gateway", SELF, PEER);

        for (int count = 0; count < 3; count++) {
            assertThat(tryOpen("returning")).isFalse();
            fixture.runMillis(30_000);
        }
        assertThat(List.of(tryOpen("isolated"), tryOpen("isolated"), tryOpen("isolated")))
                .containsExactly(false, false, true);
    }

    @Test
    void servesAgainOnceItsLastPeerHasGone() {
        reportOutlier("gateway", SELF, PEER);

        fixture.first.broadcast(new OwnerMessage.Gateways(List.of(), List.of("peer")));
        fixture.second.broadcast(new OwnerMessage.Gateways(List.of(), List.of("peer")));
        fixture.runMillis(200);

        assertThat(fixture.core.isReady()).isTrue();
        assertThat(fixture.getGauge("degraded")).isZero();
        assertThat(tryOpen("new")).isTrue();
    }

    @Test
    void stopsListingDegradedPeer() {
        reportOutlier("absent", SELF, PEER);
        assertThat(fixture.core.getHealth().listHealthyGateways()).containsExactly(SELF, PEER);

        reportOutlier("peer", SELF, PEER);
        assertThat(fixture.core.getHealth().listHealthyGateways()).containsExactly(SELF);
        assertThat(fixture.core.isReady()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"other, true", "own, false"})
    void reportsSlowSequencerOnlyIfItsCellHasAFasterOne(String firstCell, boolean expectsOutlier) {
        var cells = new GatewayFixture(1, UserLimits.DEFAULT, new GatewayIdentity("gateway", firstCell, ""));

        cells.second.commitMicros = 500_000;
        cells.runMillis(4_000);

        assertThat(getLastReport(cells.first).outliers().containsKey("s2")).isEqualTo(expectsOutlier);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void reportsOwnerWithFastProbesOnlyIfItDelaysSeveralDocuments(int documentCount, boolean expectsOutlier) {
        var cell = new GatewayFixture(1, UserLimits.DEFAULT, new GatewayIdentity("gateway", "other", ""));
        var typists = new ArrayList<FakeConnection>();
        for (int index = 0; index < documentCount; index++) {
            String documentId = "document-" + index;
            cell.store.createDocument(documentId, Delta.insertAt(0, "\n"));
            String token = cell.createToken("alice", documentId, Role.EDITOR, false, Duration.ofHours(1));
            var typist = new FakeConnection(cell.core, documentId, 0);
            typist.sendToGateway(new ClientMessage.Open(1, token, "typist", 0, 0, new byte[0], false));
            typists.add(typist);
        }
        cell.first.editDelayNanos = TimeUnit.MILLISECONDS.toNanos(150);

        for (int clientSeq = 1; clientSeq <= 25; clientSeq++) {
            cell.runMillis(200);
            for (FakeConnection typist : typists) {
                typist.submitInsert(clientSeq, 1, "x");
            }
        }

        assertThat(getLastReport(cell.second).outliers().containsKey("s1")).isEqualTo(expectsOutlier);
    }

    private static HealthReport getLastReport(FakeSequencer sequencer) {
        List<GatewayMessage.Probe> probes = GatewayFixture.selectByType(sequencer.messages, GatewayMessage.Probe.class);
        return probes.get(probes.size() - 1).report();
    }

    private void reportOutlier(String gatewayId, GatewayIdentity... liveGateways) {
        for (FakeSequencer sequencer : List.of(fixture.first, fixture.second)) {
            sequencer.broadcast(new OwnerMessage.Gateways(List.of(liveGateways), List.of()));
            sequencer.outlierGateways = List.of(gatewayId);
        }
        fixture.runMillis(700);
    }

    private boolean tryOpen(String clientId) {
        var connection = new FakeConnection(fixture.core, GatewayFixture.DOCUMENT, 0);
        connection.sendToGateway(
                new ClientMessage.Open(1, fixture.createEditorToken("bob"), clientId, 0, 0, new byte[0], false));
        fixture.runMillis(50);
        return !connection.received.getAll(ServerMessage.Opened.class).isEmpty();
    }
}
