package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.history.Passage;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Committed;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HistoryTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;
    private long headSeq = 1;

    @BeforeEach
    void createDocument() {
        gateway.createDocument(DOCUMENT_ID, "Pay 100 now\n");
    }

    @Test
    void restorePastComponentLimitIsRefusedOrRetainsUnchangedText() {
        String clause = "Seller is not liable. ";
        submitEdit("alice", Delta.insertAt(0, clause + "ab".repeat(120_000) + " "));
        for (int startIndex : new int[] {120_000, 0}) {
            DeltaBuilder edit = Delta.builder().retain(clause.length() + startIndex);
            IntStream.range(0, 60_000).forEach(index -> edit.retain(1).delete(1));
            submitEdit("alice", edit.build());
        }

        DocumentResponse response = call(new DocumentRequest.ReadRestoringEdit(2, 4));

        if (response instanceof DocumentResponse.Edit edit) {
            assertThat(DeltaCodec.decode(edit.delta()).getInsertedText().indexOf(clause))
                    .as("index of the unchanged clause in the inserted text")
                    .isNegative();
        } else {
            assertThat(FakeGateway.getErrorCode(response)).isEqualTo(ErrorCode.EDIT_TOO_LARGE);
            assertThat(call(new DocumentRequest.ReadRestoringEdit(3, 4))).isInstanceOf(DocumentResponse.Edit.class);
        }
    }

    @Test
    void findsVersionByTimeAfterEntryStampedMinutesAhead() {
        reportMedianTime(fixture.process.getWallClockMillis());
        assertVersionAfterSkewedEdit();
    }

    /** Without a median time, the owner stamps entries as release 0.3.0 did. */
    @Test
    @ExpectedToFail(value = "The wrong stamp hides the later versions", withExceptions = AssertionError.class)
    void findsVersionByTimeAfterUncorrectedStamp() {
        assertVersionAfterSkewedEdit();
    }

    private void assertVersionAfterSkewedEdit() {
        long creationMillis = fixture.process.getWallClockMillis();
        long skewMillis = 30 * 60_000;
        fixture.process.stepWallClock(skewMillis);
        submitEdit("alice", Delta.insertAt(0, "a"));
        fixture.process.stepWallClock(-skewMillis);
        submitEdit("alice", Delta.insertAt(0, "b"));
        fixture.runForMillis(3_000);

        assertThat(call(new DocumentRequest.FindVersion(creationMillis + 2_000)))
                .isEqualTo(new Committed(3));
    }

    @Test
    void findsVersionByTimeAlthoughClockStepsBack() {
        long creationMillis = fixture.process.getWallClockMillis();
        fixture.process.stepWallClock(100_000);
        submitEdit("alice", Delta.insertAt(0, "a"));
        fixture.process.stepWallClock(-50_000);
        submitEdit("alice", Delta.insertAt(0, "b"));
        fixture.process.stepWallClock(150_000);
        submitEdit("alice", Delta.insertAt(0, "c"));

        assertThat(call(new DocumentRequest.FindVersion(creationMillis + 75_000)))
                .isEqualTo(new Committed(1));
        assertThat(call(new DocumentRequest.FindVersion(creationMillis + 150_000)))
                .isEqualTo(new Committed(3));
        assertThat(call(new DocumentRequest.FindVersion(creationMillis + 999_000)))
                .isEqualTo(new Committed(4));
        assertThat(getErrorCode(call(new DocumentRequest.FindVersion(creationMillis - 5_000))))
                .isEqualTo(ErrorCode.DOCUMENT_NOT_FOUND);
    }

    @Test
    void findsVersionByTimeAfterEntryStampedFarInFuture() {
        long creationMillis = fixture.process.getWallClockMillis();
        long yearMillis = 365L * 86_400_000;
        fixture.process.stepWallClock(yearMillis);
        submitEdit("alice", Delta.insertAt(0, "a"));
        fixture.process.stepWallClock(100_000 - yearMillis);
        submitEdit("alice", Delta.insertAt(0, "b"));
        fixture.process.stepWallClock(100_000);
        submitEdit("alice", Delta.insertAt(0, "c"));

        assertThat(call(new DocumentRequest.FindVersion(creationMillis + 50_000)))
                .isEqualTo(new Committed(1));
        assertThat(call(new DocumentRequest.FindVersion(creationMillis + 150_000)))
                .isEqualTo(new Committed(3));
        assertThat(call(new DocumentRequest.FindVersion(creationMillis + 250_000)))
                .isEqualTo(new Committed(4));
    }

    @Test
    void findsVersionByTimeWhileClockIsBehindByUtcOffset() {
        assertThat(findVersionAfterClockStepsBack(14, 13)).isEqualTo(new Committed(1));
    }

    @Test
    void findsVersionByRecentTimeWhileClockIsMonthsBehind() {
        assertThat(findVersionAfterClockStepsBack(2000, 1)).isEqualTo(new Committed(1));
    }

    @Test
    void findsVersionByTimeNearClockThatIsDaysBehind() {
        long hourMillis = 3_600_000;
        fixture.process.stepWallClock(100 * hourMillis);
        long editMillis = fixture.process.getWallClockMillis();
        submitEdit("alice", Delta.insertAt(0, "a"));
        fixture.process.stepWallClock(-48 * hourMillis);
        reportMedianTime(editMillis + 5_000);
        submitEdit("alice", Delta.insertAt(0, "b"));

        assertThat(call(new DocumentRequest.FindVersion(editMillis - 47 * hourMillis)))
                .isEqualTo(new Committed(1));
        assertThat(call(new DocumentRequest.FindVersion(editMillis + 2_000))).isEqualTo(new Committed(2));
        assertThat(call(new DocumentRequest.FindVersion(editMillis + 7_000))).isEqualTo(new Committed(3));
    }

    private void reportMedianTime(long medianMillis) {
        gateway.sendMessage(new GatewayMessage.ClockQuery(0, 0));
        long reportedMillis = gateway.takeMessage(OwnerMessage.ClockReply.class).wallClockMillis();
        gateway.sendMessage(new GatewayMessage.ClockCorrection(reportedMillis, medianMillis));
        fixture.runForMillis(10);
    }

    /** Edits before and after a step of {@code stepHours}, and queries the time {@code ageHours} before both edits. */
    private DocumentResponse findVersionAfterClockStepsBack(int stepHours, int ageHours) {
        long hourMillis = 3_600_000;
        fixture.process.stepWallClock(100 * hourMillis);
        long editMillis = fixture.process.getWallClockMillis();
        submitEdit("alice", Delta.insertAt(0, "a"));
        fixture.process.stepWallClock(-stepHours * hourMillis);
        submitEdit("alice", Delta.insertAt(0, "b"));
        return call(new DocumentRequest.FindVersion(editMillis - ageHours * hourMillis));
    }

    @Test
    void listsRunsOfEditsInPages() {
        stepToQuarterHour();
        submitEdit("alice", Delta.insertAt(0, "a"));
        submitEdit("bob", Delta.insertAt(0, "b"));
        fixture.process.stepWallClock(180_000);
        submitEdit("carol", Delta.insertAt(0, "c"));
        submitEdit("carol", Delta.insertAt(0, "d"));

        assertThat(listVersions(Long.MAX_VALUE, 10, false))
                .containsExactly("5  [carol]", "3  [bob]", "2  [alice]", "1  [user]");
        assertThat(listVersions(Long.MAX_VALUE, 1, false)).containsExactly("5  [carol]");
        assertThat(listVersions(5, 1, false)).containsExactly("3  [bob]");
        assertThat(listVersions(1, 1, false)).isEmpty();
    }

    @Test
    void listsDraftThatRestoreOrLargeDeletionReplaces() {
        stepToQuarterHour();
        submitEdit("alice", Delta.insertAt(0, "a"));
        submitEdit("alice", Delta.insertAt(0, "b"));
        assertThat(call(createRestore("alice", 1, 3))).isEqualTo(new Committed(++headSeq));
        submitEdit("alice", Delta.insertAt(0, "c".repeat(300)));
        submitEdit("alice", Delta.deleteAt(0, 300));
        submitEdit("alice", Delta.insertAt(0, "d"));

        assertThat(listVersions(Long.MAX_VALUE, 10, false))
                .containsExactly("7  [alice]", "5  [alice]", "4  [alice]", "3  [alice]", "1  [user]");
        assertThat(listVersions(4, 1, false)).containsExactly("3  [alice]");
    }

    @Test
    void separatesTurnsButNotSimultaneousTyping() {
        stepToQuarterHour();
        for (String user : List.of("alice", "alice", "bob", "alice", "bob")) {
            submitEdit(user, Delta.insertAt(0, "x"));
        }
        fixture.process.stepWallClock(30_000);
        submitEdit("alice", Delta.insertAt(0, "x"));
        fixture.process.stepWallClock(30_000);
        submitEdit("alice", Delta.insertAt(0, "x"));

        assertThat(listVersions(Long.MAX_VALUE, 10, false))
                .containsExactly("8  [alice]", "6  [bob, alice]", "3  [alice]", "1  [user]");
    }

    @Test
    void redlineCreditsRestoredWordsToTheirAuthors() {
        submitEdit("alice", Delta.insertAt(11, " in cash"));
        submitEdit("bob", Delta.insertAt(19, " only"));
        submitEdit("bob", Delta.deleteAt(3, 21));
        submitEdit("dave", Delta.insertAt(0, "Buyer: "));
        assertThat(call(createRestore("carol", 3, 4))).isEqualTo(new Committed(6));

        assertThat(readRedline(1, 0))
                .containsExactly(
                        "INSERTED dave Buyer: ",
                        "UNCHANGED  Pay 100 now",
                        "INSERTED alice  in cash",
                        "INSERTED bob  only",
                        "UNCHANGED  \n");
        assertThat(readRedline(5, 0))
                .as("only the restore lies between these versions")
                .containsExactly(
                        "UNCHANGED  Buyer: Pay",
                        "INSERTED user  100 now",
                        "INSERTED alice  in cash",
                        "INSERTED bob  only",
                        "UNCHANGED  \n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsLatestAuthorNamesInPagesAcrossFailover(boolean appliesLaterRecords) {
        List<Author> authors = IntStream.rangeClosed(0, Author.PAGE_SIZE)
                .mapToObj(index -> new Author("u" + (1000 + index), "Name " + index))
                .toList();
        editAs(new Author("u1000", "Earlier name"));
        authors.stream().skip(2).forEach(this::editAs);
        fixture.runForMillis(2000);
        fixture.log.appliesEntries = appliesLaterRecords;
        authors.stream().limit(2).forEach(this::editAs);
        fixture.runForMillis(2000);
        fixture.log.failOver(0);

        assertThat(call(new DocumentRequest.ListAuthors("")))
                .isEqualTo(new DocumentResponse.Authors(authors.subList(0, Author.PAGE_SIZE)));
        assertThat(call(new DocumentRequest.ListAuthors(
                        authors.get(Author.PAGE_SIZE - 1).user())))
                .isEqualTo(new DocumentResponse.Authors(List.of(authors.get(Author.PAGE_SIZE))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsNamesAcrossFailover(boolean appliesLaterRecords) {
        submitEdit("alice", Delta.insertAt(0, "a"));
        submitEdit("bob", Delta.insertAt(0, "b"));
        call(new DocumentRequest.NameVersion(1, "Template"));
        call(new DocumentRequest.NameVersion(2, "Draft"));
        call(new DocumentRequest.NameVersion(3, "Mistake"));
        fixture.runForMillis(2000);
        fixture.log.appliesEntries = appliesLaterRecords;
        call(new DocumentRequest.NameVersion(2, "Sent to buyer"));
        call(new DocumentRequest.NameVersion(3, ""));
        fixture.runForMillis(2000);
        fixture.log.failOver(0);

        assertThat(listVersions(Long.MAX_VALUE, 10, true))
                .containsExactly("2 Sent to buyer [alice]", "1 Template [user]");
        assertThat(listVersions(Long.MAX_VALUE, 1, true)).containsExactly("2 Sent to buyer [alice]");
        assertThat(getErrorCode(call(new DocumentRequest.NameVersion(4, "Future"))))
                .isEqualTo(ErrorCode.FUTURE_SEQ);
    }

    @Test
    void redlineNamesWhoInsertedDeletedAndFormatted() {
        submitEdit("alice", Delta.builder().retain(4).insert("250").delete(3).build());
        submitEdit("bob", Delta.builder().retain(5).insert("0").delete(1).build());
        submitEdit(
                "carol", Delta.builder().retain(3, Attributes.of("bold", true)).build());
        submitEdit("bob", Delta.deleteAt(7, 4));

        assertThat(readRedline(1, 0))
                .containsExactly(
                        "FORMATTED carol Pay",
                        "UNCHANGED   ",
                        "DELETED alice 100",
                        "DELETED bob  now",
                        "INSERTED alice 2",
                        "INSERTED bob 0",
                        "INSERTED alice 0",
                        "UNCHANGED  \n");
        assertThat(readRedline(2, 3))
                .containsExactly("UNCHANGED  Pay ", "DELETED bob 250", "INSERTED bob 200", "UNCHANGED   now\n");
        assertThat(readRedline(1, 1)).containsExactly("UNCHANGED  Pay 100 now\n");
        assertThat(getErrorCode(call(new DocumentRequest.ReadRedline(3, 2)))).isEqualTo(ErrorCode.MALFORMED_REQUEST);
        assertThat(getErrorCode(call(new DocumentRequest.ReadRedline(6, 0)))).isEqualTo(ErrorCode.FUTURE_SEQ);
    }

    @Test
    void refusesExcessHistoryRequestsAndStillServesEditsAndOpens() {
        fixture.disk.setMaxDelay(Duration.ofMillis(30));
        gateway.user = "alice";
        long lastRequestId = 0;
        for (int count = 0; count < 200; count++) {
            lastRequestId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.ReadContent(1));
        }
        long admittedId = lastRequestId - 170;

        submitEdit("alice", Delta.insertAt(0, "a"));
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("aPay 100 now\n");

        assertThat(gateway.hasResponse(admittedId)).isFalse();
        assertThat(gateway.awaitResponse(admittedId)).isInstanceOf(DocumentResponse.Content.class);
        assertThat(getErrorCode(gateway.awaitResponse(lastRequestId))).isEqualTo(ErrorCode.RATE_LIMITED);
    }

    @Test
    void appliesOneOfTwoSimultaneousRestores() {
        submitEdit("alice", Delta.deleteAt(3, 4));
        DocumentRequest first = createRestore("alice", 1, 2);
        DocumentRequest second = createRestore("bob", 1, 2);
        fixture.log.hasQuorum = false;
        long firstRequestId = gateway.sendRequest(DOCUMENT_ID, first);
        fixture.runForMillis(100);
        long secondRequestId = gateway.sendRequest(DOCUMENT_ID, second);
        fixture.runForMillis(100);
        assertThat(gateway.hasResponse(secondRequestId)).isFalse();
        fixture.log.hasQuorum = true;

        assertThat(gateway.awaitResponse(firstRequestId)).isEqualTo(new Committed(3));
        assertThat(getErrorCode(gateway.awaitResponse(secondRequestId))).isEqualTo(ErrorCode.SEQ_MISMATCH);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Pay 100 now\n");
        assertThat(call(createRestore("bob", 2, 3))).isEqualTo(new Committed(4));
        assertThat(call(first)).isEqualTo(new Committed(3));
    }

    @Test
    void refusesRestoreBasedOnVersionBeforeRestoreOfPreviousOwner() {
        submitEdit("alice", Delta.deleteAt(3, 4));
        submitEdit("carol", Delta.insertAt(0, "Buyer: "));
        fixture.log.failOver(0);
        assertThat(call(createRestore("alice", 1, 2))).isEqualTo(new Committed(4));
        fixture.log.failOver(0);

        assertThat(getErrorCode(call(createRestore("bob", 1, 3)))).isEqualTo(ErrorCode.SEQ_MISMATCH);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Buyer: Pay 100 now\n");
    }

    private void stepToQuarterHour() {
        long quarterHourMillis = 900_000;
        fixture.process.stepWallClock(quarterHourMillis - fixture.process.getWallClockMillis() % quarterHourMillis);
    }

    private DocumentRequest createRestore(String user, long seq, long baseSeq) {
        var edit = (DocumentResponse.Edit) call(new DocumentRequest.ReadRestoringEdit(seq, baseSeq));
        return new DocumentRequest.SubmitEdit(
                user, RestoreClientId.createClientId(seq, baseSeq), 1, baseSeq, edit.delta());
    }

    private void editAs(Author author) {
        byte[] delta = DeltaCodec.encode(Delta.insertAt(0, "x"));
        String clientId = author.name().replace(' ', '-');
        assertThat(call(new DocumentRequest.SubmitEdit(
                        author.user(), clientId, 1, 1, delta, Originals.NONE, author.name(), 0, false)))
                .isInstanceOf(DocumentResponse.Committed.class);
    }

    private DocumentResponse call(DocumentRequest request) {
        return gateway.call(DOCUMENT_ID, request);
    }

    private void submitEdit(String user, Delta edit) {
        var request = new DocumentRequest.SubmitEdit(user, "client-" + headSeq, 1, headSeq, DeltaCodec.encode(edit));
        assertThat(call(request)).isEqualTo(new Committed(++headSeq));
    }

    private List<String> listVersions(long beforeSeq, int maxCount, boolean namedOnly) {
        var page = (DocumentResponse.Versions) call(new DocumentRequest.ListVersions(beforeSeq, maxCount, namedOnly));
        return page.versions().stream()
                .map(version -> version.seq() + " " + version.name() + " " + version.users())
                .toList();
    }

    private List<String> readRedline(long fromSeq, long toSeq) {
        var redline = (DocumentResponse.Redline) call(new DocumentRequest.ReadRedline(fromSeq, toSeq));
        return Passage.decodeAll(redline.chunks()).stream()
                .map(passage -> passage.type() + " " + passage.user() + " "
                        + passage.content().getInsertedText())
                .toList();
    }
}
