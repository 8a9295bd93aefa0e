package dev.lattice.client;

import static dev.lattice.client.ClientFixture.createRemoteEntry;
import static dev.lattice.ot.Delta.deleteAt;
import static dev.lattice.ot.Delta.insertAt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.client.FakeTransport.FakeSocket;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Original;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the client tells the owner about the screen of each edit: a declaration, or at feature level 4 an original. */
class DeclarationTest {
    private static final String FILLER = " and".repeat(20) + "\n";

    private final ClientFixture fixture = new ClientFixture();

    @Test
    void declaresKeystrokeInThreeBytes() {
        FakeSocket socket = fixture.openDocument("250\n");

        fixture.submit(insertAt(3, "0"));

        assertThat(listDeclarations(socket)).containsExactly(createDeclaration(1, 1, null));
        assertThat(listSubmits(socket).get(0).declarationBytes()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "😀, false", "00, true"})
    void flagsOnlyPasteAmongComposedKeys(String text, boolean hasFlag) {
        fixture.openDocument("\n").listener.onClose("Connection reset");

        fixture.submit(insertAt(0, "2"));
        fixture.submit(insertAt(1, text));
        fixture.submit(insertAt(1 + text.length(), "."));

        FakeSocket socket = resumeAfter(createRemoteEntry(insertAt(0, "1")));
        assertThat(listDeclarations(socket)).map(Declaration::isOffline).containsExactly(hasFlag);
    }

    @Test
    void countsEntryAsSeenAfterOneSecond() {
        FakeSocket socket = fixture.openDocument("250" + FILLER);
        fixture.advanceWithHeartbeats(5000);
        fixture.deliverEntries(createRemoteEntry(insertAt(0, "1")));

        fixture.advanceMillis(990);
        fixture.submit(insertAt(10, "x"));
        fixture.advanceMillis(140);
        fixture.submit(insertAt(20, "y"));

        assertThat(listDeclarations(socket))
                .containsExactly(createDeclaration(2, 1, null), createDeclaration(2, 2, null));
    }

    @Test
    void keepsSeenSeqOfFirstKeyForTenSecondsOfRun() {
        FakeSocket socket = fixture.openDocument("\n");

        for (int index = 0; index < 8; index++) {
            Delta key = insertAt(index, "a");
            fixture.deliverEntries(fixture.createOwnEntry(fixture.submit(key), key));
            fixture.advanceMillis(1500);
        }

        assertThat(listDeclarations(socket)).map(Declaration::seenSeq).containsExactly(1L, 1L, 1L, 1L, 1L, 1L, 1L, 8L);
    }

    @Test
    void declaresOfflineEditAsItWasMade() {
        fixture.openDocument("2500\n").listener.onClose("Connection reset");
        fixture.submit(deleteAt(3, 1));

        FakeSocket socket = resumeAfter(createRemoteEntry(insertAt(0, "3000")), createRemoteEntry(deleteAt(4, 4)));

        assertThat(listDeclarations(socket)).containsExactly(createDeclaration(1, 1, deleteAt(3, 1)));
        assertThat(listSubmits(socket).get(0).originalsBytes()).isZero();
    }

    @Test
    void composesOnCurrentScreenUntilEntryIsWithinOneCharacter() {
        fixture.openDocument("250" + FILLER).listener.onClose("Connection reset");
        assertThat(fixture.submit(insertAt(10, "a"))).isEqualTo(1);
        FakeSocket socket = fixture.waitForOpenMessage();
        socket.deliverMessages(fixture.createOpened(4, false));

        fixture.deliverEntries(createRemoteEntry(insertAt(0, "1")));
        assertThat(fixture.submit(insertAt(12, "b"))).isEqualTo(1);
        fixture.deliverEntries(createRemoteEntry(deleteAt(9, 1)));
        assertThat(fixture.submit(insertAt(12, "c"))).isEqualTo(2);
        fixture.deliverEntries(createRemoteEntry(insertAt(50, "z")));

        assertThat(listDeclarations(socket))
                .containsExactly(createDeclaration(2, 1, insertAt(11, "ab")), createDeclaration(3, 1, null));
    }

    @Test
    void omitsFormatsThatExceedSizeOfDeclaration() {
        DeltaBuilder edit = Delta.builder().insert("0");
        for (int index = 0; index < 750; index++) {
            edit.retain(1, Attributes.of("link", "https://example.com/" + index + "契".repeat(2000)));
        }

        byte[] encoded = new DeclaredEdit(edit.build(), 1, 1).encodeDeclaration(Delta.EMPTY);

        assertThat(Declaration.decode(encoded)).isEqualTo(createDeclaration(1, 1, insertAt(0, "0")));
    }

    @Test
    void leavesGatewayThatWouldDropPendingDeclaration() {
        fixture.openDocument("250\n").listener.onClose("Connection reset");
        fixture.submit(insertAt(3, "0"));
        fixture.featureLevel = 4;

        FakeSocket socket = fixture.waitForOpenMessage();
        socket.deliverMessages(fixture.createOpened(1, false));
        fixture.featureLevel = 5;

        assertThat(listSubmits(socket)).isEmpty();
        assertThat(listDeclarations(resumeAfter(createRemoteEntry(insertAt(0, "1")))))
                .containsExactly(createDeclaration(1, 1, insertAt(3, "0")));
    }

    @Test
    void sendsOriginalOfSentAndOfflineEditsAtLevel4() {
        fixture.featureLevel = 4;
        FakeSocket lostSocket = fixture.openDocument("250\n");
        fixture.submit(insertAt(3, "0"));
        lostSocket.listener.onClose("Connection reset");
        fixture.submit(deleteAt(0, 1));

        FakeSocket socket = resumeAfter(createRemoteEntry(insertAt(0, "1")), createRemoteEntry(insertAt(0, "$")));

        List<Original.Edit> edits = Stream.of(insertAt(3, "0"), deleteAt(0, 1))
                .map(delta -> Original.Edit.fromDelta(false, delta))
                .toList();
        assertThat(listSubmits(socket))
                .map(submit -> getSuffix(submit, submit.originalsBytes() + submit.declarationBytes()))
                .containsExactly(new byte[0], Originals.appendLineFormatRequest(new Original(1, 1, edits).toBytes()));
    }

    @Test
    void sendsNoOriginalForDistantEntryAtLevel4() {
        fixture.featureLevel = 4;
        fixture.openDocument("250" + FILLER).listener.onClose("Connection reset");
        fixture.submit(insertAt(60, "0"));

        assertThat(listSubmits(resumeAfter(createRemoteEntry(insertAt(0, "1")))))
                .map(ClientMessage.Submit::originalsBytes)
                .containsExactly(0);
    }

    private FakeSocket resumeAfter(Entry... entries) {
        FakeSocket socket = fixture.waitForOpenMessage();
        socket.deliverMessages(fixture.createOpened(fixture.seq + entries.length, false));
        fixture.deliverEntries(entries);
        return socket;
    }

    private static Declaration createDeclaration(long screenSeq, long seenSeq, @Nullable Delta original) {
        byte[] outline = original == null ? null : OutlineCodec.encode(original);
        return new Declaration(screenSeq, seenSeq, outline, true, Declaration.References.NONE);
    }

    private static List<ClientMessage.Submit> listSubmits(FakeSocket socket) {
        return socket.getMessages(ClientMessage.Submit.class);
    }

    private static List<Declaration> listDeclarations(FakeSocket socket) {
        return listSubmits(socket).stream()
                .map(submit -> Declaration.decode(getSuffix(submit, submit.declarationBytes())))
                .toList();
    }

    private static byte[] getSuffix(ClientMessage.Submit submit, int byteCount) {
        return Arrays.copyOfRange(submit.delta(), submit.delta().length - byteCount, submit.delta().length);
    }
}
