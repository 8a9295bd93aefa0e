package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.link.OwnerMessage.Resend;
import org.junit.jupiter.api.Test;

/** A large room whose clients are all thousands of entries behind. Any refusal or rebase would put them further behind. */
class LaggingRoomTest {
    private static final String DOCUMENT_ID = "contract";
    private static final int TYPIST_COUNT = 2000;
    private static final int EDIT_COUNT = 4;

    @Test
    void acceptsPipelinedEditsWithoutResendsOrRebases() {
        var fixture = new SequencerFixture();
        FakeGateway gateway = fixture.gateway;
        gateway.createDocument(DOCUMENT_ID, "[]".repeat(TYPIST_COUNT) + "\n");
        gateway.subscribe(DOCUMENT_ID);

        for (int clientSeq = 1; clientSeq <= EDIT_COUNT; clientSeq++) {
            for (int typist = 0; typist < TYPIST_COUNT; typist++) {
                Delta edit = Delta.insertAt(2 * typist + clientSeq, Integer.toString(clientSeq));
                gateway.submitEdit("typist-" + typist, clientSeq, 1, edit);
            }
            fixture.runForMillis(300);
        }
        fixture.runForMillis(1000);

        assertThat(gateway.listMessages(Resend.class)).isEmpty();
        assertThat(fixture.getMetric("rebases")).isZero();
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("[1234]".repeat(TYPIST_COUNT) + "\n");
    }
}
