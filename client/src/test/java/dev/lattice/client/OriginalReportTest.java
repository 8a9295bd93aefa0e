package dev.lattice.client;

import static dev.lattice.client.ClientFixture.createRemoteEntry;
import static dev.lattice.ot.Delta.insertAt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class OriginalReportTest {
    private final ClientFixture fixture = new ClientFixture();

    @Test
    void sendsOfflineEditsWithTheirOriginal() {
        FakeTransport.FakeSocket socket = editOffline();

        ClientMessage.Submit submit =
                socket.getMessages(ClientMessage.Submit.class).get(0);
        assertThat(DeltaCodec.readDelta(new ByteReader(submit.delta()))).isEqualTo(insertAt(5, "0"));
        assertThat(getOriginals(submit)).isEqualTo(encodeOriginal(insertAt(3, "0")));
    }

    @Test
    void resendsAnEarlierEditWithAProvisionalOriginal() {
        FakeTransport.FakeSocket lostSocket = fixture.openDocument("250\n");
        fixture.submit(insertAt(3, "0"));
        lostSocket.listener.onClose("Connection reset");

        List<ClientMessage.Submit> submits = resumeAfterRemoteEntries().getMessages(ClientMessage.Submit.class);

        byte[] original = encodeOriginal(insertAt(3, "0"));
        assertThat(submits)
                .map(OriginalReportTest::getOriginals)
                .containsExactly(Originals.appendProvisional(new byte[0], original), original);
    }

    @Test
    void omitsFormatsThatExceedTheSizeOfAnOriginal() {
        int linkCount = 750;
        DeltaBuilder edit = Delta.builder().insert("0");
        for (int index = 0; index < linkCount; index++) {
            edit.retain(1, Attributes.of("link", "https://example.com/" + index + "契".repeat(2000)));
        }
        var keeper = new OriginalKeeper(() -> 1);
        keeper.handleOpened(true);

        keeper.keepEdits(1, List.of(new PendingEdits.Edit(1, edit.build(), false, 0)), insertAt(0, "1"));

        assertThat(keeper.takeLateOriginal())
                .isEqualTo(new Original(1, 1, List.of(Original.Edit.fromDelta(false, insertAt(0, "0")))).toBytes());
    }

    @Test
    void exceedsEightCarriersOnlyForANearEntry() {
        var keeper = new OriginalKeeper(() -> 1);
        keeper.handleOpened(true);
        List<PendingEdits.Edit> edits = new ArrayList<>();
        for (int clientSeq = 1; clientSeq <= 8; clientSeq++) {
            var carrier = new PendingEdits.Edit(clientSeq, insertAt(0, "x".repeat(100)), false, 0);
            carrier.isCovered = true;
            carrier.originals = encodeOriginal(carrier.delta);
            edits.add(carrier);
        }
        edits.add(new PendingEdits.Edit(9, insertAt(900, "0"), false, 0));

        keeper.keepEdits(1, edits, insertAt(900, "0"));
        assertThat(keeper.hasOriginal()).isFalse();
        keeper.keepEdits(2, edits, insertAt(100, "0"));
        assertThat(keeper.hasOriginal()).isTrue();
    }

    @Test
    void sendsNoOriginalBelowLevel3() {
        fixture.featureLevel = 2;

        assertThat(editOffline().getMessages(ClientMessage.Submit.class))
                .extracting(ClientMessage.Submit::originalsBytes)
                .containsExactly(0);
    }

    @Test
    void reportsALateAcknowledgementInAnEmptyEdit() {
        List<ClientMessage.Submit> submits = acknowledgeAfter(2500);

        ClientMessage.Submit last = submits.get(submits.size() - 1);
        assertThat(last.clientSeq()).isEqualTo(2);
        assertThat(DeltaCodec.readDelta(new ByteReader(last.delta()))).isEqualTo(Delta.EMPTY);
        assertThat(getOriginals(last)).isEqualTo(encodeOriginal(insertAt(3, "0")));
    }

    @Test
    void reportsNothingAfterATimelyAcknowledgement() {
        assertThat(acknowledgeAfter(100))
                .extracting(ClientMessage.Submit::originalsBytes)
                .containsExactly(0);
    }

    @Test
    void reportsATimelyInsertThatAStrikethroughOvertakes() {
        FakeTransport.FakeSocket socket = fixture.openDocument("shall pay\n");
        fixture.submit(insertAt(6, "not "));

        deliverEntry(
                socket,
                2,
                createRemoteEntry(
                        Delta.builder().retain(9, Attributes.of("strike", true)).build()));
        deliverEntry(socket, 3, createRemoteEntry(insertAt(0, "We ")));

        assertThat(socket.getMessages(ClientMessage.Submit.class))
                .map(OriginalReportTest::getOriginals)
                .containsExactly(new byte[0], encodeOriginal(insertAt(6, "not ")));
    }

    @Test
    void reportsATimelyLineFormatThatASplitOvertakes() {
        FakeTransport.FakeSocket socket = fixture.openDocument("Fees\n");
        Delta format = Delta.builder()
                .retain(4)
                .retain(1, Attributes.of("block", "h1"))
                .build();
        fixture.submit(format);

        deliverEntry(socket, 2, createRemoteEntry(insertAt(4, "\n")));

        assertThat(socket.getMessages(ClientMessage.Submit.class))
                .map(OriginalReportTest::getOriginals)
                .containsExactly(new byte[0], encodeOriginal(format));
    }

    private FakeTransport.FakeSocket editOffline() {
        fixture.openDocument("250\n").listener.onClose("Connection reset");
        fixture.submit(insertAt(3, "0"));
        return resumeAfterRemoteEntries();
    }

    private FakeTransport.FakeSocket resumeAfterRemoteEntries() {
        FakeTransport.FakeSocket socket = fixture.waitForOpenMessage();
        socket.deliverMessages(fixture.createOpened(3, false));
        fixture.deliverEntries(createRemoteEntry(insertAt(0, "1")), createRemoteEntry(insertAt(0, "$")));
        return socket;
    }

    /** The remote entry transforms the edit long before that is late. */
    private List<ClientMessage.Submit> acknowledgeAfter(int millis) {
        FakeTransport.FakeSocket socket = fixture.openDocument("250\n");
        fixture.submit(insertAt(3, "0"));
        for (int count = 0; count < 5; count++) {
            deliverEntry(socket, 2 + count, createRemoteEntry(insertAt(0, "1")));
            fixture.advanceMillis(millis / 5);
        }
        deliverEntry(socket, 7, fixture.createOwnEntry(1, insertAt(8, "0")));
        return socket.getMessages(ClientMessage.Submit.class);
    }

    private static void deliverEntry(FakeTransport.FakeSocket socket, long seq, Entry entry) {
        socket.deliverMessages(new ServerMessage.Edits(seq, List.of(entry.toBytes())));
    }

    private static byte[] encodeOriginal(Delta edit) {
        return Originals.appendLineFormatRequest(
                new Original(1, 1, List.of(Original.Edit.fromDelta(false, edit))).toBytes());
    }

    private static byte[] getOriginals(ClientMessage.Submit submit) {
        return Arrays.copyOfRange(
                submit.delta(), submit.delta().length - submit.originalsBytes(), submit.delta().length);
    }
}
