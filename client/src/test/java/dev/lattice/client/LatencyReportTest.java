package dev.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.FakeTransport.FakeSocket;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.client.LatencyReport;
import dev.lattice.protocol.client.ServerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyReportTest {
    private static final Delta KEYSTROKE = Delta.insertAt(0, "a");

    private final ClientFixture fixture = new ClientFixture();

    @Test
    void reportsEachKeystrokeOfAComposedEditWithTheNextMessage() {
        FakeSocket socket = fixture.openDocument("\n");
        fixture.submit(KEYSTROKE);
        // The age rule holds the next two.
        fixture.advanceMillis(300);
        fixture.submit(KEYSTROKE);
        fixture.advanceMillis(100);
        fixture.submit(KEYSTROKE);
        acknowledgeEdit(socket, 1, KEYSTROKE);
        fixture.advanceMillis(30);
        acknowledgeEdit(socket, 2, Delta.insertAt(0, "aa"));
        assertThat(socket.reports).extracting(LatencyReport::getRoundTripMicros).containsExactly(400_000);

        fixture.submit(KEYSTROKE);

        LatencyReport report = socket.reports.get(1);
        assertThat(report.getClientSeq()).isEqualTo(2);
        assertThat(report.getRoundTripMicros()).isEqualTo(30_000);
        assertThat(report.getKeystrokeCount()).isEqualTo(2);
        assertThat(report.getKeystrokeMicros(0)).isEqualTo(130_000);
        assertThat(report.getKeystrokeMicros(1)).isEqualTo(30_000);
    }

    @Test
    void sendsItsLastReportBeforeItCloses() {
        FakeSocket socket = fixture.openDocument("\n");
        fixture.submit(KEYSTROKE);
        acknowledgeEdit(socket, 1, KEYSTROKE);

        fixture.client.close();

        assertThat(socket.reports).hasSize(1);
    }

    private void acknowledgeEdit(FakeSocket socket, long clientSeq, Delta edit) {
        socket.deliverMessages(new ServerMessage.Edits(
                clientSeq + 1, List.of(fixture.createOwnEntry(clientSeq, edit).toBytes())));
    }
}
