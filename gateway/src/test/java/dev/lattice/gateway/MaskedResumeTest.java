package dev.lattice.gateway;

import static dev.lattice.gateway.GatewayFixture.DOCUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.runtime.budget.FairQueue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A user without the history permission has left at version 1, and returns. */
class MaskedResumeTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final String firstToken = createToken(Role.VIEWER, false);
    private final FakeConnection first = fixture.open(firstToken);
    private final ServerMessage.Opened opened = first.received.getLast(ServerMessage.Opened.class);

    @BeforeEach
    void closeDocument() {
        first.disconnect();
        fixture.runMillis(6_000);
    }

    @ParameterizedTest
    @CsvSource({"VIEWER, true", "VIEWER, false", "EDITOR, true", "EDITOR, false"})
    void getsPlaceholdersForTextThatWasDeletedBeforeItsToken(Role role, boolean acceptsSnapshot) {
        storeEdit("bob", Delta.insertAt(0, "a secret\n\uD83D\uDE00 word "));
        storeEdit("bob", Delta.deleteAt(2, 10));

        FakeConnection resumed = resume(createToken(role, false), acceptsSnapshot);

        assertThat(readDeltas(resumed))
                .containsExactly(Delta.insertAt(0, "a ******\n\uD83D\uDFB6*word "), Delta.deleteAt(2, 10));
    }

    @Test
    void getsTextThatWasDeletedAfterItsTokenWasIssued() {
        storeEdit("bob", Delta.insertAt(0, "secret"));
        String token = createToken(Role.EDITOR, false);
        storeEdit("bob", Delta.deleteAt(0, 6));

        assertThat(readFirstText(resume(token, false))).isEqualTo("secret");
    }

    @Test
    void getsOnlyTheSuggestedLinksThatRemain() {
        List<Attributes> changes = List.of(
                Attributes.of("format:a", "bob\tlink\t\thttps://example.com/withdrawn"),
                Attributes.of("format:b", "bob\tlink\thttps://example.com/old\t"),
                Attributes.of("format:a", null));
        for (Attributes change : changes) {
            fixture.store.append(
                    DOCUMENT,
                    new Entry(
                            "bob",
                            "client",
                            1,
                            1,
                            DeltaCodec.encode(Delta.builder().retain(2, change).build())));
        }

        FakeConnection resumed = resume(createToken(Role.EDITOR, false), false);

        assertThat(readDeltas(resumed).toString()).contains("example.com/old").doesNotContain("withdrawn");
    }

    @Test
    void getsNoLinkOfManyWithdrawnSuggestions() {
        for (int index = 0; index < 300; index++) {
            storeFormat(0, Attributes.of("format:s" + index, "bob\tlink\t\thttps://example.com/withdrawn"));
            storeFormat(0, Attributes.of("format:s" + index, null));
        }

        List<Delta> received = readDeltas(resume(createToken(Role.EDITOR, false), false));

        assertThat(received).hasSize(600);
        assertThat(received.toString()).doesNotContain("withdrawn");
    }

    /** The first format in the log wins, so the reader's transformation needs the key. */
    @ParameterizedTest
    @CsvSource({"template, ''", "list, 'a|decimal,1,,'"})
    void getsTheKeyButNotTheValueOfAReplacedAttribute(String key, String prefix) {
        storeFormat(5, Attributes.of(key, prefix + "FIRST".repeat(20)));
        Delta lastEdit = storeFormat(5, Attributes.of(key, prefix + "LAST".repeat(20)));

        assertThat(readDeltas(resume(createToken(Role.EDITOR, false), false)))
                .containsExactly(
                        Delta.builder()
                                .retain(5)
                                .retain(1, Attributes.of(key, null))
                                .build(),
                        lastEdit);
    }

    @Test
    void getsTheStructureOfADeletedLine() {
        Attributes heading = Attributes.of("block", "h1");
        storeEdit("bob", Delta.insertAt(0, "\n", heading.with("list", "a|decimal,1,,secret")));
        storeEdit("bob", Delta.deleteAt(0, 1));

        assertThat(readDeltas(resume(createToken(Role.EDITOR, false), false)))
                .containsExactly(Delta.insertAt(0, "\n", heading), Delta.deleteAt(0, 1));
    }

    @Test
    void getsOnlyTheImagesAndListsThatRemain() {
        List<Delta> edits = new ArrayList<>();
        for (String value : List.of("KEPT", "DELETED")) {
            edits.add(Delta.builder()
                    .insert(
                            "\uFFFC",
                            Attributes.of("image", "data:image/png;base64," + value)
                                    .with("alt", value))
                    .insert("\n", Attributes.of("list", "a|decimal,1,," + value))
                    .build());
        }
        edits.add(Delta.deleteAt(0, 2));
        edits.forEach(
                edit -> fixture.store.append(DOCUMENT, new Entry("bob", "client", 1, 1, DeltaCodec.encode(edit))));

        List<Delta> received = readDeltas(resume(createToken(Role.EDITOR, false), false));

        assertThat(received).contains(edits.get(0));
        assertThat(received.toString()).doesNotContain("DELETED");
    }

    /** Every inserted character and link is unique, so the final content shows which of them the reader may see. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void getsExactlyTheCharactersAndLinksThatRemain(int seed) {
        var random = new Random(seed);
        Document stored = fixture.store.getLog(DOCUMENT).content;
        List<Delta> edits = new ArrayList<>();
        int caret = 0;
        for (int editIndex = 0; editIndex < 6_000; editIndex++) {
            int length = stored.getText().length() - 1;
            caret = random.nextInt(3) == 0 ? random.nextInt(length + 1) : Math.min(caret, length);
            int rangeLength = Math.min(length - caret, 1 + random.nextInt(8));
            Attributes link = Attributes.of("link", "https://example.com/" + editIndex);
            int kind = rangeLength == 0 ? 0 : random.nextInt(8);
            String text = "" + (char) (0x4E00 + 2 * editIndex) + (char) (0x4E01 + 2 * editIndex);
            Delta edit = switch (kind) {
                case 0, 1, 2, 3 -> Delta.insertAt(caret, text);
                case 4 -> Delta.insertAt(caret, text, link);
                case 5 -> Delta.deleteAt(caret, rangeLength);
                default ->
                    Delta.builder()
                            .retain(caret)
                            .retain(rangeLength, kind == 6 ? link : Attributes.of("link", null))
                            .build();
            };
            caret += edit.getInsertedLength();
            edits.add(edit);
            fixture.store.append(
                    DOCUMENT, new Entry("user" + editIndex / 7 % 3, "client", 1, 1, DeltaCodec.encode(edit)));
        }

        FakeConnection resumed = resume(createToken(Role.EDITOR, false), false);
        fixture.runMillis(1_000);

        List<Delta> received = readDeltas(resumed);
        assertThat(received.stream().map(Delta::getLengthChange).toList())
                .isEqualTo(edits.stream().map(Delta::getLengthChange).toList());
        Delta content = received.stream().reduce(Delta.insertAt(0, "hello\n"), Delta::compose);
        assertThat(content).isEqualTo(edits.stream().reduce(Delta.insertAt(0, "hello\n"), Delta::compose));
        Set<String> expectedValues = collectValues(List.of(content));
        expectedValues.add("*");
        assertThat(expectedValues).containsAll(collectValues(received));
    }

    private static Set<String> collectValues(List<Delta> deltas) {
        Set<String> values = new HashSet<>();
        deltas.stream().flatMap(delta -> delta.getComponents().stream()).forEach(component -> {
            component.text().chars().forEach(unit -> values.add(Character.toString(unit)));
            if (component.attributes().toMap().get("link") instanceof String link) {
                values.add(link);
            }
        });
        return values;
    }

    @Test
    void tokenWithoutIssueTimeCoversOnlyRecentEntries() {
        typeAndDelete("bob");
        String token =
                fixture.createToken(new Grant("vera", "Vera", DOCUMENT, Role.VIEWER, false, Long.MAX_VALUE, 0, 0));

        assertThat(readFirstText(resume(token, true))).isEqualTo("secret");
        fixture.runMillis(10_000);
        assertThat(readFirstText(resume(token, true))).isEqualTo("******");
    }

    @ParameterizedTest
    @CsvSource({"VIEWER", "EDITOR"})
    void cannotDownloadVersionWithDeletedText(Role role) {
        typeAndDelete("bob");
        var resumed = new FakeConnection(fixture.core, DOCUMENT, 0);
        var download = new PartialDownload(2, 100, 1, opened.generation(), opened.resumeToken());

        resumed.sendToGateway(new ClientMessage.Open(
                1,
                createToken(role, false),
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
    @CsvSource({"EDITOR, false, vera", "VIEWER, true, bob", "VIEWER, false, vera"})
    void authorsAndHistoryReadersGetDeletedText(Role role, boolean history, String author) {
        typeAndDelete(author);

        assertThat(readFirstText(resume(createToken(role, history), true))).isEqualTo("secret");
    }

    @Test
    void getsEarlierEntriesThatRemoveNothing() {
        storeEdit("bob", Delta.insertAt(0, "kept"));

        assertThat(readFirstText(resume(createToken(Role.VIEWER, false), true))).isEqualTo("kept");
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

        assertThat(clients).allMatch(client -> readFirstText(client).equals("secret"));
        assertThat(fixture.first.requests).singleElement().isInstanceOf(DocumentRequest.ReadEntries.class);
    }

    @Test
    void masksMoreThanAFewEntriesOffTheEventLoop() {
        storeLargeEdits(1);
        List<FairQueue.Ticket> tickets = Stream.of("a", "b")
                .map(user ->
                        fixture.maskPermits.requestPermit(fixture.gatewayProcess, user, ticket -> {}, refusal -> {}))
                .toList();
        FakeConnection resumed = resume(createToken(Role.VIEWER, false), false);
        assertThat(resumed.received.entries).isEmpty();

        tickets.forEach(FairQueue.Ticket::release);
        fixture.runMillis(50);

        assertThat(readFirstText(resumed)).isEqualTo("*".repeat(60_000));
    }

    @Test
    void usersTakeTurnsAndReadersThatLeaveStopTheirMasks() {
        ServerMessage.Opened otherOpened = fixture.openEditor("sam").received.getLast(ServerMessage.Opened.class);
        storeLargeEdits(10);
        String token = createToken(Role.VIEWER, false);
        List<FakeConnection> crowd = IntStream.range(0, 100)
                .mapToObj(index -> fixture.startOpen(token, opened.generation(), 1, opened.resumeToken(), false))
                .toList();
        fixture.runMillis(50);
        long nowMillis = fixture.gatewayProcess.getWallClockMillis();
        String otherToken = fixture.createToken(
                new Grant("sam", "Sam", DOCUMENT, Role.VIEWER, false, Long.MAX_VALUE, nowMillis, 0));

        FakeConnection other = fixture.startOpen(otherToken, opened.generation(), 1, otherOpened.resumeToken(), false);
        fixture.runMillis(100);

        assertThat(other.received.getSeq()).isEqualTo(21);
        assertThat(crowd).allMatch(connection -> connection.received.getSeq() < 21);
        crowd.forEach(FakeConnection::disconnect);
        fixture.runMillis(200);
        assertThat(fixture.maskPermits.getWaitingCount()).isZero();
        assertThat(fixture.budget.getUsedBytes()).isZero();
    }

    private void storeLargeEdits(int pairCount) {
        for (int count = 0; count < pairCount; count++) {
            fixture.first.commitInsert(DOCUMENT, "s".repeat(60_000));
            fixture.first.commitEdit(DOCUMENT, Delta.deleteAt(0, 60_000));
        }
        fixture.runMillis(3_000);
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

    private Delta storeFormat(int index, Attributes change) {
        Delta edit = Delta.builder().retain(index).retain(1, change).build();
        fixture.store.append(DOCUMENT, new Entry("bob", "client", 1, 1, DeltaCodec.encode(edit)));
        return edit;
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

    private static String readFirstText(FakeConnection connection) {
        return readDeltas(connection).get(0).getInsertedText();
    }

    private static List<Delta> readDeltas(FakeConnection connection) {
        return connection.received.entries.stream()
                .map(entry ->
                        DeltaCodec.decode(Entry.readFrom(new ByteReader(entry)).delta()))
                .toList();
    }
}
