package dev.lattice.client;

import static dev.lattice.client.ClientFixture.GATEWAYS;
import static dev.lattice.client.ClientFixture.createRemoteEntry;
import static dev.lattice.ot.Delta.insertAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.client.FakeTransport.FakeSocket;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The editing rules that test-vectors/client-scenarios.json does not cover. */
class ClientEditingTest {
    private final ClientFixture fixture = new ClientFixture();

    @Test
    void composedEditsShareClientSeqAndAreSentEvenIfEmpty() {
        var narrow = new ClientFixture(ClientSettings.forGateways(GATEWAYS).withWindowSize(1));
        FakeSocket socket = narrow.openDocument("\n");

        List<Long> clientSeqs = List.of(
                narrow.submit(insertAt(0, "A")), narrow.submit(insertAt(1, "B")), narrow.submit(Delta.deleteAt(1, 1)));
        narrow.deliverEntries(narrow.createOwnEntry(1, insertAt(0, "A")));

        assertThat(clientSeqs).containsExactly(1L, 2L, 2L);
        assertThat(getSentDeltas(socket)).containsExactly(insertAt(0, "A"), Delta.EMPTY);
    }

    @Test
    void offlineTypingIsSentWithoutFurtherInputAfterVeryLongCatchUp() {
        fixture.openDocument("\n").listener.onClose("Connection reset");
        fixture.submit(insertAt(0, "A"));
        fixture.submit(insertAt(1, "B"));
        FakeSocket socket = fixture.waitForOpenMessage();
        assertThat(socket.getOpenMessage().acceptsSnapshot()).isFalse();

        socket.deliverMessages(fixture.createOpened(100_001, false));
        Entry[] page =
                Collections.nCopies(1000, createRemoteEntry(insertAt(0, "x"))).toArray(Entry[]::new);
        for (int pageIndex = 0; pageIndex < 100; pageIndex++) {
            fixture.advanceMillis(100);
            fixture.deliverEntries(page);
        }

        assertThat(getSentDeltas(socket)).containsExactly(insertAt(100_000, "AB"));
    }

    @Test
    void invalidOrOversizedEditThrowsAndSendsNothing() {
        FakeSocket socket = fixture.openDocument("\n");

        assertThatThrownBy(() -> fixture.submit(insertAt(1, "A"))).hasMessageContaining("final newline");
        assertThatThrownBy(() -> fixture.submit(insertAt(0, "x".repeat(Schema.MAX_EDIT_INSERTED_LENGTH + 1))))
                .hasMessageContaining("insertedLength=4000001");

        assertThat(getSentDeltas(socket)).isEmpty();
        assertThat(fixture.client.getStatus()).isEqualTo(ClientStatus.SAVED);
        assertThat(fixture.getText()).isEqualTo("\n");
    }

    @Test
    void offlinePastesAreNotComposedBeyondEditLimit() {
        fixture.openDocument("\n").listener.onClose("Connection reset");
        Delta paste = insertAt(0, "x".repeat(3_000_000));

        assertThat(List.of(fixture.submit(paste), fixture.submit(paste))).containsExactly(1L, 2L);
    }

    @Test
    void suggestedFormatsAreNotComposedIntoUnsentInserts() {
        fixture.role = "suggester";
        fixture.openDocument("\n").listener.onClose("Connection reset");
        Delta insert =
                Delta.builder().insert("x", Attributes.of("ins", "a:alice")).build();
        Delta format = Delta.builder()
                .retain(1, Attributes.of("bold", true).with("format:b", "alice\tbold\t\ttrue"))
                .build();

        for (long count = 1; count <= 100; count++) {
            assertThat(List.of(fixture.submit(insert), fixture.submit(format))).containsExactly(count, count + 1);
        }
    }

    @Test
    void suggestedCellsAreNotComposedWithDeletions() {
        fixture.role = "suggester";
        fixture.openDocument("\n").listener.onClose("Connection reset");
        Delta cell = Delta.builder()
                .insert("\n", Attributes.of("ins", "a:alice").with("cell", "t/0/0"))
                .build();

        assertThat(List.of(
                        fixture.submit(cell),
                        fixture.submit(cell),
                        fixture.submit(Delta.deleteAt(0, 1)),
                        fixture.submit(cell)))
                .containsExactly(1L, 1L, 2L, 3L);
    }

    @Test
    void rejectionOutlivesConnectionAndEditingContinuesUnderNewClientId() {
        FakeSocket first = fixture.openDocument("ab\n");
        fixture.submit(insertAt(0, "A"));
        fixture.submit(Delta.builder()
                .retain(1)
                .retain(1, Attributes.of("bold", true))
                .delete(1)
                .build());
        first.deliverMessages(new ServerMessage.Rejected("document_frozen", "", "client-1", 1, 2));
        first.listener.onClose("Connection reset");

        FakeSocket second = fixture.waitForOpenMessage();
        second.deliverMessages(fixture.createOpened(1, false));
        fixture.deliverEntries(fixture.createOwnEntry(1, insertAt(0, "A")));
        assertThat(getSentDeltas(second)).isEmpty();
        assertThat(fixture.getText()).isEqualTo("Aab\n");
        assertThat(fixture.rejections).map(Rejection::code).containsExactly("document_frozen");

        assertThat(fixture.submit(insertAt(0, "B"))).isEqualTo(1);
        FakeSocket third = fixture.waitForOpenMessage();
        third.deliverMessages(
                fixture.createOpened(2, false), new ServerMessage.Rejected("document_frozen", "", "client-1", 1, 2));
        assertThat(third.getOpenMessage().clientId()).isNotEqualTo("client-1");
        assertThat(getSentDeltas(third)).containsExactly(insertAt(0, "B"));
        assertThat(fixture.rejections).hasSize(1);
    }

    @Test
    void acknowledgementWithAnotherDeltaIsDivergenceThatKeepsTheEdit() {
        fixture.openDocument("a\n");
        fixture.submit(insertAt(0, "A"));

        fixture.deliverEntries(fixture.createOwnEntry(1, insertAt(1, "A")));

        assertThat(fixture.errorCodes).containsExactly(ClientException.DIVERGED);
        assertThat(fixture.client.getPendingEdits()).containsExactly(insertAt(0, "A"));
    }

    @Test
    void checksumIsComparedWithoutPendingEditsAndOnlyAtOwnSeq() {
        FakeSocket socket = fixture.openDocument("a\n");
        fixture.submit(insertAt(0, "A"));
        int checksum = Document.fromText("a\n").getChecksum();

        socket.deliverMessages(
                new ServerMessage.Heartbeat(1, 500, true, checksum), new ServerMessage.Heartbeat(0, 500, true, 1));
        assertThat(fixture.errorCodes).isEmpty();
        socket.deliverMessages(new ServerMessage.Heartbeat(1, 500, true, checksum + 1));

        assertThat(fixture.errorCodes).containsExactly(ClientException.DIVERGED);
        assertThat(fixture.getText()).isEqualTo("Aa\n");
    }

    @Test
    void lengthOnlyCopyTracksBothVersions() {
        var copy = new LengthOnlyCopy();
        copy.loadContent(insertAt(0, "abc\n"));

        copy.applyLocalEdit(Delta.deleteAt(0, 2));
        copy.applyEntry(Delta.deleteAt(1, 2), Delta.deleteAt(0, 1), true);
        assertThat(copy.getLength()).isEqualTo(1);
        assertThatThrownBy(() -> copy.applyLocalEdit(insertAt(1, "x"))).isInstanceOf(InvalidDeltaException.class);

        copy.revertEdits(List.of(Delta.deleteAt(0, 1)));
        assertThat(copy.getLength()).isEqualTo(2);
    }

    private static List<Delta> getSentDeltas(FakeSocket socket) {
        return socket.getMessages(ClientMessage.Submit.class).stream()
                .map(submit -> DeltaCodec.readDelta(new ByteReader(submit.delta())))
                .toList();
    }
}
