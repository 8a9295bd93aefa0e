package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.LatencyReport;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.link.DocumentActivity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.protocol.link.SlowEdit;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LatencySplitTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final GatewayFixture fixture = new GatewayFixture();
    private final FakeConnection alice = fixture.openEditor("alice");

    @Test
    void dividesReportedTimeAmongClientOwnerAndReplicas() {
        fixture.first.editDelayNanos = TimeUnit.MILLISECONDS.toNanos(300);
        fixture.first.replicationMicros = 100_000;
        alice.submitInsert(1, 0, "ab");
        fixture.runMillis(400);

        sendReport(alice, 1, 340, 900, 400);

        assertStages(getOnlySlowEdit(), 560, 40, 0, 200, 100);
        assertThat(countKeystrokes("quiet")).isEqualTo(2);
        assertThat(inspectDocument(HOUR_MILLIS).clients())
                .containsExactly(new DocumentActivity.Client("alice", "client-1", "editor"));
    }

    @Test
    void chargesItsOwnStallToTheGatewayWhileItAwaitsTheOwner() {
        fixture.first.editDelayNanos = TimeUnit.MILLISECONDS.toNanos(20);
        alice.submitInsert(1, 0, "a");
        fixture.runMillis(10);
        stallGateway();
        fixture.runMillis(50);

        sendReport(alice, 1, 520, 520);

        assertStages(getOnlySlowEdit(), 0, 10, 510, 0, 0);
    }

    @Test
    void chargesItsOwnStallToTheGatewayWhileTheEditWaitsInTheSocket() {
        stallGateway();
        alice.submitInsert(1, 0, "a");
        fixture.runMillis(50);

        sendReport(alice, 1, 400, 400);

        assertStages(getOnlySlowEdit(), 0, 0, 400, 0, 0);
    }

    @Test
    void timesDeliveriesThatWaitForItsOwnStall() {
        for (int index = 1; index < 16; index++) {
            fixture.openEditor("reader-" + index);
        }
        commitForMillis(2_000);
        Timer timer = fixture.registry
                .get("lattice.gateway.delivery.stall")
                .tag("document", "busy")
                .timer();
        assertThat(timer.totalTime(TimeUnit.MILLISECONDS)).isZero();
        long countBefore = timer.count();

        fixture.gatewayProcess.pause();
        commitForMillis(500);
        fixture.gatewayProcess.resume();
        commitForMillis(500);

        // 500 entries for 16 readers, of which one delivery in 32 is timed. Half of them wait 250 ms on average.
        assertThat(timer.count() - countBefore).isCloseTo(250, within(3L));
        assertThat(timer.totalTime(TimeUnit.MILLISECONDS) / 250).isCloseTo(125, within(20.0));

        // Readers have left a gateway that was silent for this long.
        double totalMillis = timer.totalTime(TimeUnit.MILLISECONDS);
        fixture.gatewayProcess.pause();
        commitForMillis(2_000);
        fixture.gatewayProcess.resume();
        commitForMillis(100);
        assertThat(timer.totalTime(TimeUnit.MILLISECONDS)).isEqualTo(totalMillis);
    }

    @Test
    void logsSlowEditOfClientThatSendsNoReport() {
        FakeConnection bob = fixture.openWithChoice(DOCUMENT, 0, GatewayChoice.UNSTATED);
        fixture.first.editDelayNanos = TimeUnit.MILLISECONDS.toNanos(300);
        bob.submitInsert(1, 0, "a");
        fixture.runMillis(400);

        SlowEdit edit = getOnlySlowEdit();

        assertThat(edit.user()).isEqualTo("bob");
        assertThat(edit.isReported()).isFalse();
        assertStages(edit, 0, 0, 0, 300, 0);
        assertThat(inspectDocument(10).slowEdits()).isEmpty();
    }

    @Test
    void boundsTheEffectOfFalseReports() {
        FakeConnection viewer =
                fixture.open(fixture.createToken("victor", DOCUMENT, Role.VIEWER, false, Duration.ofHours(1)));
        sendReport(viewer, 1, 5_000, 5_000);
        assertThat(countKeystrokes("quiet")).isZero();

        for (int clientSeq = 1; clientSeq <= 5_000; clientSeq++) {
            sendReport(alice, clientSeq, 5_000, 5_000);
            fixture.runMillis(1);
        }

        // 50 a second, and a burst of 2 s.
        assertThat(countKeystrokes("quiet")).isBetween(300L, 360L);
        assertStages(getOnlySlowEdit(), 5_000, 0, 0, 0, 0);
        assertThat(fixture.core.isReady()).isTrue();
        assertThat(alice.closed).isFalse();
    }

    @Test
    void countsKeystrokesOfBusyDocumentApart() {
        for (int count = 0; count < 200; count++) {
            fixture.first.commitInsert(DOCUMENT, "a");
        }
        fixture.runMillis(15_000);
        sendReport(alice, 1, 5, 5);
        fixture.runMillis(10_000);
        sendReport(alice, 2, 5, 5, 5);

        assertThat(countKeystrokes("busy")).isEqualTo(1);
        assertThat(countKeystrokes("quiet")).isEqualTo(2);
    }

    @Test
    void refusesReportBeyondItsLimits() {
        sendReport(alice, 1, 1, 60_001);

        assertThat(alice.received.getLast(ServerMessage.Failure.class).message())
                .contains("keystrokeMicros=60001000 exceeds 60000000");
    }

    private void commitForMillis(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 2) {
            fixture.first.commitInsert(DOCUMENT, "a");
            fixture.runMillis(2);
        }
    }

    private void stallGateway() {
        fixture.gatewayProcess.pause();
        fixture.runMillis(500);
        fixture.gatewayProcess.resume();
    }

    private static void sendReport(FakeConnection client, long clientSeq, int roundTripMillis, int... keystrokeMillis) {
        var writer = new ByteWriter();
        LatencyReport.writeReport(
                writer,
                clientSeq,
                1_000 * roundTripMillis,
                Arrays.stream(keystrokeMillis).map(millis -> 1_000 * millis).toArray());
        client.listener.onMessage(new ByteReader(writer.toByteArray()));
    }

    private long countKeystrokes(String documentClass) {
        return fixture.registry
                .get("lattice.gateway.keystroke.latency")
                .tag("document", documentClass)
                .timer()
                .count();
    }

    private DocumentActivity inspectDocument(long maxAgeMillis) {
        fixture.first.messages.clear();
        fixture.first.broadcast(new OwnerMessage.Inspect(1, DOCUMENT, maxAgeMillis));
        fixture.runMillis(20);
        return GatewayFixture.selectByType(fixture.first.messages, GatewayMessage.Inspected.class)
                .get(0)
                .activity();
    }

    private SlowEdit getOnlySlowEdit() {
        List<SlowEdit> edits = inspectDocument(HOUR_MILLIS).slowEdits();
        assertThat(edits).hasSize(1);
        return edits.get(0);
    }

    /** The simulated links and the flush add a few milliseconds. */
    private static void assertStages(SlowEdit edit, int... expectedMillis) {
        int[] actualMillis = {
            edit.clientWaitMillis(),
            edit.clientLinkMillis(),
            edit.gatewayMillis(),
            edit.ownerMillis(),
            edit.replicasMillis()
        };
        for (int index = 0; index < actualMillis.length; index++) {
            assertThat(actualMillis[index])
                    .as("stage %d of %s", index, edit)
                    .isCloseTo(expectedMillis[index], within(10));
        }
    }
}
