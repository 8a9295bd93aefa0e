package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A viewer without the history permission has left at version 1, and returns. */
class ViewerResumeTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final String firstToken = createToken(Role.VIEWER, false);
    private final FakeConnection first = fixture.open(firstToken);
    private final ServerMessage.Opened opened = first.received.getLast(ServerMessage.Opened.class);

    @BeforeEach
    void closeDocument() {
        first.disconnect();
        fixture.runMillis(6_000);
    }

    @Test
    void getsSnapshotInsteadOfTextThatWasDeletedBeforeItsToken() {
        typeAndDelete("bob");

        FakeConnection resumed = resume(createToken(Role.VIEWER, false), true);

        assertThat(resumed.received.getAll(ServerMessage.Edits.class)).isEmpty();
        assertThat(resumed.received.getText()).isEqualTo("hello\n");
        assertThat(resumed.received.getSeq()).isEqualTo(3);
    }

    @Test
    void isRefusedIfItAcceptsNoSnapshot() {
        typeAndDelete("bob");
        String token = createToken(Role.VIEWER, false);

        assertThat(resume(token, false).received.getErrorCode()).isEqualTo("unavailable");
        fixture.runMillis(10_000);
        assertThat(resume(token, false).received.getErrorCode()).isEqualTo("history_forbidden");
    }

    @Test
    void tokenWithoutIssueTimeCoversOnlyRecentEntries() {
        typeAndDelete("bob");
        String token =
                fixture.createToken(new Grant("vera", "Vera", DOCUMENT, Role.VIEWER, false, Long.MAX_VALUE, 0, 0));

        assertThat(isResumedByEntries(resume(token, true))).isTrue();
        fixture.runMillis(10_000);
        assertThat(isResumedByEntries(resume(token, true))).isFalse();
    }

    @Test
    void cannotDownloadVersionWithDeletedText() {
        typeAndDelete("bob");
        var resumed = new FakeConnection(fixture.core, DOCUMENT, 0);
        var download = new PartialDownload(2, 100, 1, opened.generation(), opened.resumeToken());

        resumed.sendToGateway(new ClientMessage.Open(
                1,
                createToken(Role.VIEWER, false),
                "client",
                0,
                0,
                new byte[0],
                false,
                2,
                1,
                download,
                0,
                GatewayChoice.UNSTATED));
        fixture.runMillis(50);

        assertThat(resumed.received.getLast(ServerMessage.Snapshot.class).seq()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"EDITOR, false, bob", "VIEWER, true, bob", "VIEWER, false, vera"})
    void editorsAndHistoryReadersGetEntries(Role role, boolean history, String author) {
        typeAndDelete(author);

        assertThat(isResumedByEntries(resume(createToken(role, history), true))).isTrue();
    }

    @Test
    void getsEarlierEntriesThatRemoveNothing() {
        storeEdit("bob", Delta.insertAt(0, "kept"));

        assertThat(isResumedByEntries(resume(createToken(Role.VIEWER, false), true)))
                .isTrue();
    }

    @Test
    void viewersWithUninterruptedAccessShareOneReadOfEntries() {
        typeAndDelete("bob");
        fixture.runMillis(60_000);
        fixture.first.requests.clear();

        List<FakeConnection> clients = IntStream.range(0, 1_000)
                .mapToObj(index -> fixture.startOpen(firstToken, opened.generation(), 1, opened.resumeToken(), true))
                .toList();
        fixture.runMillis(1_000);

        assertThat(clients).allMatch(ViewerResumeTest::isResumedByEntries);
        assertThat(fixture.first.requests).singleElement().isInstanceOf(DocumentRequest.ReadEntries.class);
    }

    private void typeAndDelete(String author) {
        storeEdit(author, Delta.insertAt(0, "secret"));
        storeEdit(author, Delta.deleteAt(0, 6));
    }

    private void storeEdit(String author, Delta delta) {
        long timeMillis = fixture.gatewayProcess.getWallClockMillis();
        fixture.store.append(DOCUMENT, new Entry(author, "client", 1, timeMillis, DeltaCodec.encode(delta)));
        fixture.runMillis(1_000);
    }

    private String createToken(Role role, boolean history) {
        long nowMillis = fixture.gatewayProcess.getWallClockMillis();
        return fixture.createToken(
                new Grant("vera", "Vera", DOCUMENT, role, history, nowMillis + 3_600_000, nowMillis, 0));
    }

    private FakeConnection resume(String token, boolean acceptsSnapshot) {
        FakeConnection resumed =
                fixture.startOpen(token, opened.generation(), 1, opened.resumeToken(), acceptsSnapshot);
        fixture.runMillis(50);
        return resumed;
    }

    private static boolean isResumedByEntries(FakeConnection connection) {
        return !connection.received.getLast(ServerMessage.Opened.class).sendsSnapshot()
                && connection.received.getSeq() > 1;
    }
}
