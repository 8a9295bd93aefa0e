package dev.lattice.sequencer;

import static dev.lattice.sequencer.FakeGateway.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.MarkChanges;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredMark;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConflictTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocument() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.createDocument(DOCUMENT_ID, "Pay 250 now\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksAnEditWhoseOwnerFailedFirst(boolean appliesEntries) {
        fixture.log.appliesEntries = appliesEntries;
        mergePrices(1);
        fixture.log.failOver(0);

        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 3))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);
        fixture.runForMillis(2000);
        fixture.log.failOver(0);
        assertThat(listConflicts("bob")).singleElement().satisfies(conflict -> {
            assertThat(List.of(conflict.start(), conflict.end())).containsExactly(4, 10);
            assertThat(conflict.wordings())
                    .extracting(wording -> DeltaCodec.decode(wording.content()).getInsertedText())
                    .containsExactly("300", "500");
        });
    }

    @Test
    void checksADocumentAheadOfTheBacklogForAFreeze() {
        int documentCount = 200;
        for (int index = 0; index < documentCount; index++) {
            gateway.createDocument("late-" + index, "Pay 250 now\n");
        }
        fixture.disk.setMaxDelay(Duration.ofMillis(20));
        for (int index = 0; index < documentCount; index++) {
            replaceText("late-" + index, "alice", 1, 3, "300", 1);
            replaceText("late-" + index, "bob", 1, 3, "500", 1);
        }
        mergePrices(1);

        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 3))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);
        assertThat(fixture.getMetric("conflict.checks")).isLessThan(documentCount);
        fixture.runForMillis(30_000);
        assertThat(fixture.getMetric("conflict.checks")).isEqualTo(documentCount + 1);
    }

    @Test
    void refusesToListConflictsUntilTheSavedEditsAreChecked() {
        int backlogCount = 400;
        gateway.subscribe(DOCUMENT_ID);
        replaceText("alice", 1, 3, "300", 1);
        fixture.log.commitsEntries = false;
        for (int index = 0; index < backlogCount; index++) {
            gateway.submitEdit("c" + index, 1, 1, Delta.EMPTY, Originals.encodeEdit(1, 1, Delta.EMPTY));
        }
        fixture.runForMillis(500);
        gateway.submitEdit(
                "late", 1, 1, Delta.builder().retain(4).insert("500").delete(3).build());
        fixture.runForMillis(100);
        fixture.disk.setMaxDelay(Duration.ofMillis(100));
        fixture.log.commitsEntries = true;
        fixture.runForMillis(500);

        long listId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.ListConflicts(""));
        fixture.runForMillis(20_000);

        assertThat(getErrorCode(gateway.awaitResponse(listId))).isEqualTo(ErrorCode.OVERLOADED);
        fixture.runForMillis(120_000);
        assertThat(listConflicts("")).hasSize(1);
    }

    @Test
    void freezesOnlyAfterAResolutionOrOnRequest() {
        mergePrices(1);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);
        replaceText("carol", 3, 6, "500", 1);
        replaceText("dave", 4, 3, "300500", 1);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 5))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);

        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 5, false)))
                .isInstanceOf(DocumentResponse.Frozen.class);
        assertThat(getErrorCode(storeMark(7))).isEqualTo(ErrorCode.FORBIDDEN);
    }

    /** The mark waits for the first round, or for the interval after a round. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 30"})
    void refusesAFreezeThatFollowsAQueuedMark(boolean followsRound, int delayMillis) {
        if (followsRound) {
            gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(1));
        }
        long markId = gateway.sendRequest(DOCUMENT_ID, createMarkRequest(7));
        fixture.runForMillis(delayMillis);

        DocumentResponse freeze = gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 1));

        assertThat(gateway.awaitResponse(markId)).isInstanceOf(DocumentResponse.Committed.class);
        assertThat(getErrorCode(freeze)).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void refusesAFreezeDuringWhoseRoundAMarkArrives() {
        storeMark(1);
        gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(1));
        fixture.runForMillis(1000);
        fixture.disk.setMaxDelay(Duration.ofMillis(50));

        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 1));

        assertThat(storeMark(7)).isInstanceOf(DocumentResponse.Committed.class);
        assertThat(getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void refusesAFreezeOfTheLatestVersionThatFollowsAnUncommittedUndo() {
        mergePrices(1);
        assertThat(listConflicts("")).hasSize(1);
        replaceText("carol", 3, 6, "500", 1);
        fixture.runForMillis(1000);
        fixture.log.commitsEntries = false;
        gateway.sendRequest(
                DOCUMENT_ID,
                new DocumentRequest.SubmitEdit(
                        "carol",
                        "undo",
                        1,
                        4,
                        DeltaCodec.encode(Delta.builder()
                                .retain(4)
                                .insert("300500")
                                .delete(3)
                                .build())));
        fixture.runForMillis(50);
        long freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
        fixture.runForMillis(50);

        fixture.log.commitsEntries = true;

        assertThat(getErrorCode(gateway.awaitResponse(freezeId))).isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    @Test
    void freezesTheLatestVersionOfABusyDocumentWithAnEndedConflict() {
        mergePrices(1);
        assertThat(listConflicts("")).hasSize(1);
        replaceText("carol", 3, 6, "300", 1);
        gateway.subscribe(DOCUMENT_ID);
        fixture.runForMillis(1000);
        fixture.disk.setMaxDelay(Duration.ofMillis(100));
        long[] seenSeq = {4};
        gateway.messageListener = message -> seenSeq[0] += message instanceof OwnerMessage.Entries entries
                ? entries.entries().size()
                : 0;

        long freezeId = 0;
        for (int millis = 0; millis < 7000 && !gateway.hasResponse(freezeId); millis++) {
            gateway.submitEdit("typist", millis + 1L, seenSeq[0], Delta.insertAt(11, " "));
            fixture.runForMillis(1);
            if (millis == 500) {
                freezeId = gateway.sendRequest(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0));
            }
        }

        assertThat(gateway.awaitResponse(freezeId)).isInstanceOf(DocumentResponse.Frozen.class);
    }

    /** After a failover, the second choice is rebased through the stored log. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savesAWordingThatTwoRequestsChooseOnce(boolean hasFailover) {
        mergePrices(1);
        assertThat(listConflicts("")).hasSize(1);
        replaceText("carol", 3, 6, "300", 1);
        gateway.call(DOCUMENT_ID, FakeGateway.createEdit("other", 1, 4, Delta.insertAt(0, "So ")));
        if (hasFailover) {
            fixture.log.failOver(0);
        }
        var choice = FakeGateway.createEdit(
                "late", 1, 3, Delta.builder().retain(4).insert("300").delete(6).build());

        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, choice))).isEqualTo(ErrorCode.SEQ_MISMATCH);

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("So Pay 300 now\n");
        assertThat(listConflicts("")).isEmpty();
        gateway.call(DOCUMENT_ID, FakeGateway.createEdit("other", 2, 5, Delta.deleteAt(7, 1)));
        fixture.log.failOver(0);
        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, choice))).isEqualTo(ErrorCode.CLIENT_CLOSED);
        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("So Pay 00 now\n");
    }

    @Test
    void savesAWordingOfADismissedConflictOnce() {
        mergePrices(1);
        long conflictId = listConflicts("").get(0).id();
        gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(conflictId));
        Delta choice = Delta.builder().retain(4).insert("300").delete(6).build();

        for (String clientId : List.of("first", "second")) {
            gateway.call(DOCUMENT_ID, FakeGateway.createEdit(clientId, 1, 3, choice));
        }

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Pay 300 now\n");
    }

    /** The dismissal is read from the unapplied records, or from the store. Version 4 had no conflict. */
    @ParameterizedTest
    @CsvSource({"false, 3, 300", "true, 3, 300", "true, 4, 300300"})
    void refusesARepeatedChoiceOnlyInAVersionThatHadTheDismissedConflict(
            boolean appliesEntries, long baseSeq, String expected) {
        fixture.log.appliesEntries = appliesEntries;
        mergePrices(1);
        gateway.call(
                DOCUMENT_ID,
                new DocumentRequest.ResolveConflict(listConflicts("").get(0).id()));
        submitEdit(DOCUMENT_ID, "erin", "c", 3, Delta.insertAt(14, "."), 1);
        fixture.log.failOver(0);
        Delta choice = Delta.builder().retain(4).insert("300").delete(6).build();

        submitEdit(DOCUMENT_ID, "carol", "c", baseSeq, choice, 1);
        submitEdit(DOCUMENT_ID, "dave", "c", baseSeq, choice, 1);

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Pay " + expected + " now.\n");
    }

    /** Each edit is no choice: its text is no wording, or its range is not the conflict's. */
    @ParameterizedTest
    @CsvSource({"6, 400, 400400", "5, 300, 3003000", "7, 300, 300300now"})
    void mergesEqualReplacementsThatAreNoChoices(int length, String text, String expected) {
        mergePrices(1);
        assertThat(listConflicts("")).hasSize(1);

        replaceText("carol", 3, length, text, 1);
        replaceText("dave", 3, length, text, 1);

        assertThat(gateway.readText(DOCUMENT_ID)).startsWith("Pay " + expected);
    }

    @Test
    void refusesAChoiceWhileAnSdkHasYetToDeleteItsOwnCopy() {
        mergePrices(1);
        assertThat(listConflicts("")).hasSize(1);
        gateway.subscribe(DOCUMENT_ID);
        Delta choice = Delta.builder().retain(4).insert("300").delete(6).build();
        replaceText("carol", 3, 6, "300", 1);
        gateway.submitEdit("sdk", 1, 3, choice);
        fixture.runForMillis(100);

        assertThat(getErrorCode(gateway.call(DOCUMENT_ID, FakeGateway.createEdit("late", 1, 3, choice))))
                .isEqualTo(ErrorCode.SEQ_MISMATCH);
    }

    @Test
    @ExpectedToFail(value = "A mark without its text has no known choices", withExceptions = AssertionError.class)
    void savesAWordingOfAStoredEmptyMarkOnce() {
        replaceText("alice", 1, 3, "", 1);
        var wordings = List.of(new Conflict.Wording("alice", DeltaCodec.encode(Delta.insertAt(0, "250"))));
        var conflict = new Conflict(7, 2, 4, 4, List.of("alice", "bob"), wordings);
        fixture.log.stopServing();
        fixture.log.replicateRecord(new LogRecord.ConflictReport(DOCUMENT_ID, StoredMark.withoutText(conflict)));
        fixture.log.startServing();
        fixture.runForMillis(2000);

        for (String clientId : List.of("first", "second")) {
            gateway.call(DOCUMENT_ID, FakeGateway.createEdit(clientId, 1, 2, Delta.insertAt(4, "250")));
        }

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Pay 250 now\n");
    }

    /** The wording "2" is deleted text, which only a reader or a user with the history permission can choose. */
    @ParameterizedTest
    @CsvSource({
        "alice, 3, 4, false, 'Pay 2 now'",
        "carol, 1, 4, false, 'Pay 2 now'",
        "carol, 1, 4, true, 'Pay 2 now'",
        "carol, 3, 4, false, 'Pay 22 now'",
        "carol, 1, 8, false, 'Pay  now22'"
    })
    void savesAWordingOfAnEmptyPassageOnce(
            String user, long firstReadableSeq, int index, boolean isDismissed, String expected) {
        submitEdit(DOCUMENT_ID, "alice", "c", 1, Delta.deleteAt(4, 2), 1);
        submitEdit(DOCUMENT_ID, "bob", "c", 1, Delta.deleteAt(5, 2), 1);
        Conflict conflict = listConflicts("").get(0);
        assertThat(conflict.end()).isEqualTo(conflict.start());
        if (isDismissed) {
            gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(conflict.id()));
        }

        submitEdit(DOCUMENT_ID, "bob", "choice", 3, Delta.insertAt(index, "2"), 1);
        submitEdit(DOCUMENT_ID, "dave", "c", 4, Delta.insertAt(0, "So "), 1);
        listConflicts("");
        submitEdit(DOCUMENT_ID, user, "choice", 3, Delta.insertAt(index, "2"), firstReadableSeq);

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("So " + expected + "\n");
    }

    @ParameterizedTest
    @CsvSource({"500, 300, 500300", "3000, 300, 3000300", "'', 'Pay ', 'Pay '"})
    void mergesAChoiceThatRepeatsNoConcurrentInsert(String firstText, String secondText, String expected) {
        mergePrices(1);
        assertThat(listConflicts("")).hasSize(1);

        replaceText("carol", 3, 6, firstText, 1);
        replaceText("dave", 3, 6, secondText, 1);

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Pay " + expected + " now\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesARestoreOfTextThatAnUndoHasRestored(boolean hasFailover) {
        replaceText("alice", 1, 4, "", 1);
        replaceText("bob", 2, 0, "250 ", 1);
        if (hasFailover) {
            fixture.log.failOver(0);
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            var restore = FakeGateway.createEdit("restore:1:2", 1, 2, Delta.insertAt(4, "250 "));
            assertThat(getErrorCode(gateway.call(DOCUMENT_ID, restore))).isEqualTo(ErrorCode.SEQ_MISMATCH);
        }

        assertThat(gateway.readText(DOCUMENT_ID)).isEqualTo("Pay 250 now\n");
    }

    @Test
    void announcesEachChangeWithItsRange() {
        gateway.subscribe(DOCUMENT_ID);
        mergePrices(1);
        MarkChanges opened = takeChanges();
        String id = opened.marks().get(0).id();
        assertThat(opened)
                .isEqualTo(new MarkChanges(
                        3, List.of(new MarkChanges.Mark(id, 4, 10, List.of("bob", "alice"), true)), List.of()));

        // The worker has stopped by then, and the next entry starts another.
        fixture.runForMillis(15_000);
        replaceText("carol", 3, 6, "500", 1);
        assertThat(takeChanges()).isEqualTo(new MarkChanges(4, List.of(), List.of(id)));
        replaceText("dave", 4, 3, "300500", 1);
        assertThat(takeChanges().marks()).isEqualTo(opened.marks());

        gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(Long.parseLong(id)));
        assertThat(takeChanges().removedIds()).containsExactly(id);
        assertThat(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 5)))
                .isInstanceOf(DocumentResponse.Frozen.class);
    }

    @Test
    void showsWordingsOnlyToAuthorsAndTheHistoryPermission() {
        mergePrices(1);

        assertThat(List.of("alice", "bob", "", "carol"))
                .map(user -> listConflicts(user).get(0).wordings().size())
                .containsExactly(2, 2, 2, 0);
    }

    @Test
    void hidesWordingsIfTheReporterMayNotReadItsBase() {
        mergePrices(2);

        assertThat(List.of("alice", "bob", ""))
                .map(user -> listConflicts(user).get(0).wordings().size())
                .containsExactly(0, 0, 2);
    }

    @Test
    void keepsADismissedMarkDismissed() {
        storeMark(7);
        assertThat(listConflicts("carol"))
                .containsExactly(new Conflict(7, 1, 4, 7, List.of("alice", "bob"), List.of()));
        gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(7));
        fixture.log.failOver(0);

        storeMark(7);

        assertThat(listConflicts("")).isEmpty();
    }

    @Test
    void refusesWordingsFromClients() {
        assertThat(getErrorCode(
                        gateway.call(DOCUMENT_ID, new DocumentRequest.StoreConflict(createReleasedConflict(1, "5")))))
                .isEqualTo(ErrorCode.FORBIDDEN);
    }

    @Test
    void opensTheConflictsOfAnEarlierReleaseInBoundedParts() {
        fixture.log.stopServing();
        for (int id = 1; id <= 6; id++) {
            var mark = StoredMark.withoutText(createReleasedConflict(id, "5".repeat(500_000)));
            fixture.log.replicateRecord(new LogRecord.ConflictReport(DOCUMENT_ID, mark));
        }
        fixture.log.startServing();
        fixture.runForMillis(2000);

        assertThat(listConflicts("bob")).extracting(Conflict::id).containsExactly(1L, 2L, 3L, 4L, 5L);
        gateway.call(DOCUMENT_ID, new DocumentRequest.ResolveConflict(1));
        assertThat(listConflicts("bob")).extracting(Conflict::id).containsExactly(2L, 3L, 4L, 5L, 6L);
        replaceText("carol", 1, 3, "300", 1);
        assertThat(listConflicts("bob")).isEmpty();
    }

    private static Conflict createReleasedConflict(long id, String bobText) {
        var wordings = List.of(
                new Conflict.Wording("alice", DeltaCodec.encode(Delta.insertAt(0, "300"))),
                new Conflict.Wording("bob", DeltaCodec.encode(Delta.insertAt(0, bobText))));
        return new Conflict(id, 1, 4, 7, List.of("alice", "bob"), wordings);
    }

    private void mergePrices(long firstReadableSeq) {
        replaceText("alice", 1, 3, "300", 1);
        replaceText("bob", 1, 3, "500", firstReadableSeq);
    }

    private void replaceText(String user, long baseSeq, int length, String text, long firstReadableSeq) {
        replaceText(DOCUMENT_ID, user, baseSeq, length, text, firstReadableSeq);
    }

    private void replaceText(
            String documentId, String user, long baseSeq, int length, String text, long firstReadableSeq) {
        Delta edit = Delta.builder().retain(4).insert(text).delete(length).build();
        assertThat(submitEdit(documentId, user, "c", baseSeq, edit, firstReadableSeq))
                .isInstanceOf(DocumentResponse.Committed.class);
    }

    private DocumentResponse submitEdit(
            String documentId, String user, String clientId, long baseSeq, Delta edit, long firstReadableSeq) {
        var originals = new Originals(Originals.encodeEdit(1, baseSeq, edit), firstReadableSeq);
        return gateway.call(
                documentId,
                new DocumentRequest.SubmitEdit(user, clientId, 1, baseSeq, DeltaCodec.encode(edit), originals));
    }

    private DocumentResponse storeMark(long conflictId) {
        return gateway.call(DOCUMENT_ID, createMarkRequest(conflictId));
    }

    private static DocumentRequest createMarkRequest(long conflictId) {
        return new DocumentRequest.StoreConflict(new Conflict(conflictId, 1, 5, 6, List.of("alice", "bob"), List.of()));
    }

    private MarkChanges takeChanges() {
        return Objects.requireNonNull(
                gateway.takeMessage(OwnerMessage.ConflictsChanged.class).changes());
    }

    private List<Conflict> listConflicts(String user) {
        return ((DocumentResponse.Conflicts) gateway.call(DOCUMENT_ID, new DocumentRequest.ListConflicts(user)))
                .conflicts();
    }
}
