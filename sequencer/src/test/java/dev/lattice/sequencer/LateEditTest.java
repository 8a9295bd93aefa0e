package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage.Resend;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stream edits whose {@code baseSeq} precedes the entries that the owner keeps in memory. */
class LateEditTest {
    private static final String DOCUMENT_ID = "contract";
    private static final int OTHER_EDIT_COUNT = 300;
    private static final String OTHER_TEXT = "o".repeat(OTHER_EDIT_COUNT);
    private static final long HEAD_SEQ = OTHER_EDIT_COUNT + 1;

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private int subscriptionId;

    @BeforeEach
    void createHistory() {
        gateway.createDocument(DOCUMENT_ID, "ab\n");
        subscriptionId = gateway.requestSubscription(DOCUMENT_ID);
        fixture.runForMillis(50);
        for (int seq = 1; seq <= OTHER_EDIT_COUNT; seq++) {
            gateway.submitEdit("other", seq, seq, Delta.insertAt(1, "o"));
            fixture.runForMillis(30);
        }
        fixture.runForMillis(10_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isRebasedWithItsOwnFlag(boolean continuation) {
        byte[] delta = DeltaCodec.encode(Delta.insertAt(1, "L"));

        gateway.sendMessage(new GatewayMessage.Submit(
                subscriptionId, 1, "user", "late", 1, 1, 7, delta, continuation, Originals.NONE));
        fixture.runForMillis(100);

        assertThat(gateway.readText(DOCUMENT_ID))
                .isEqualTo(continuation ? "aL" + OTHER_TEXT + "b\n" : "a" + OTHER_TEXT + "Lb\n");
        assertThat(gateway.listMessages(Resend.class)).isEmpty();
        assertThat(fixture.getMetric("rebases")).isEqualTo(1);
        assertThat(fixture.getMetric("waiting.bytes")).isZero();
    }

    @Test
    void holdsOnlyItsOwnClientAndAppliesOnceDespiteResend() {
        // A gap makes the owner load the client's row, which it could not while the disk is stalled.
        gateway.submitEdit("late", 2, 1, Delta.EMPTY);
        gateway.takeMessage(Resend.class);
        fixture.disk.setStalled(true);

        gateway.submitEdit("late", 1, 1, Delta.insertAt(2, "L"));
        gateway.submitEdit("late", 1, 1, Delta.insertAt(2, "L"));
        gateway.submitEdit("other", HEAD_SEQ, HEAD_SEQ, Delta.insertAt(0, "O"));
        fixture.runForMillis(100);
        assertThat(fixture.log.getCommittedSeq(DOCUMENT_ID)).isEqualTo(HEAD_SEQ + 1);
        fixture.disk.setStalled(false);
        fixture.runForMillis(100);

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Oa" + OTHER_TEXT + "bL\n");
    }

    @Test
    void stopsOnceItsClientHasLeftButOnlyOnce() {
        disconnectDuringRebase(100);
        assertThat(fixture.log.getCommittedSeq(DOCUMENT_ID)).isEqualTo(HEAD_SEQ);
        assertThat(fixture.getMetric("rebases")).isEqualTo(1);
        assertThat(fixture.getMetric("waiting.bytes")).isZero();

        disconnectDuringRebase(100);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("a" + OTHER_TEXT + "bL\n");
    }

    @Test
    void outlivesConnectionThatClientReplacesAfterItsTimeouts() {
        disconnectDuringRebase(7_000);

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("a" + OTHER_TEXT + "bL\n");
    }

    private void disconnectDuringRebase(long delayMillis) {
        // A gap makes the owner load the client's row, which it could not while the disk is stalled.
        gateway.submitEdit("late", 2, 1, Delta.EMPTY);
        fixture.runForMillis(100);
        fixture.disk.setStalled(true);
        gateway.submitEdit("late", 1, 1, Delta.insertAt(2, "L"));
        gateway.submitEdit("late", 1, 1, Delta.insertAt(2, "L"));
        fixture.runForMillis(delayMillis);
        gateway.sendMessage(new GatewayMessage.Disconnected(subscriptionId, 1));
        fixture.runForMillis(100);
        fixture.disk.setStalled(false);
        fixture.runForMillis(100);
    }

    @Test
    void editPipelinedBehindItIsAskedForBaseThatCoversIt() {
        gateway.submitEdit("late", 1, 1, Delta.insertAt(2, "1"));
        gateway.submitEdit("late", 2, 1, Delta.insertAt(3, "2"));

        assertThat(gateway.takeMessage(Resend.class).minBaseSeq()).isEqualTo(HEAD_SEQ + 1);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("a" + OTHER_TEXT + "b1\n");
    }

    @Test
    void floodOfLateKeystrokesIsMostlyResentButLargeEditIsStillRebased() {
        for (int index = 0; index <= 20; index++) {
            gateway.submitEdit("late-" + index, 2, 1, Delta.EMPTY);
        }
        fixture.runForMillis(100);
        gateway.messages.clear();
        fixture.disk.setStalled(true);

        for (int index = 0; index < 20; index++) {
            gateway.submitEdit("late-" + index, 1, 1, Delta.insertAt(0, "k"));
        }
        gateway.submitEdit("late-20", 1, 1, Delta.insertAt(2, "p".repeat(20_000)));
        fixture.runForMillis(100);
        fixture.disk.setStalled(false);
        fixture.runForMillis(100);

        assertThat(gateway.listMessages(Resend.class)).hasSize(16);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("kkkka" + OTHER_TEXT + "b" + "p".repeat(20_000) + "\n");

        gateway.submitEdit("late-19", 1, 1, Delta.insertAt(0, "k"));
        fixture.runForMillis(1000);
        assertThat(gateway.listMessages(Resend.class)).hasSize(17);
        gateway.submitEdit("late-19", 1, 1, Delta.insertAt(0, "k"));
        fixture.runForMillis(100);
        assertThat(gateway.readText(DOCUMENT_ID)).startsWith("kkkkka");
    }
}
