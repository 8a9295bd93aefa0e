package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pastes that get a mark of their own: a part of a conflict, and what may be a conflict that their user may not read. */
class PastedPartTest {
    private static final String CLAUSE = "The term is twelve months thirty weeks from delivery.\n";
    private static final String PASSAGE = "twelve months thirty weeks";
    private static final String LONG_PASSAGE =
            IntStream.range(0, 100).mapToObj(index -> "word" + index).collect(Collectors.joining(" "));

    private final StringBuilder text = new StringBuilder();
    private MarkFixture fixture;

    @BeforeEach
    void createConflict() {
        markPassage(CLAUSE, PASSAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"carol", "dave"})
    void marksAPastedPartAndNothingBetween(String pastingUser) {
        deleteText("carol", "thirty weeks from delivery.");
        pasteText(pastingUser, "thirty weeks from delivery.");

        assertThat(listMarkedTexts()).containsExactly("twelve months ", "thirty weeks");
    }

    @Test
    void marksOnlyAWordThatIsCutAndInsertedElsewhere() {
        deleteText("carol", "months ");
        pasteText("carol", "months ");

        assertThat(listMarkedTexts()).containsExactly("twelve thirty weeks", "months");
    }

    @Test
    void leavesACutWordInAnUnrelatedClauseUnmarked() {
        deleteText("carol", "weeks from");
        pasteText("carol", "Pay two weeks from today.");

        assertThat(listMarkedTexts()).containsExactly("twelve months thirty ");
    }

    @Test
    void marksPartsThatAreMovedInTurn() {
        deleteText("carol", "twelve ");
        pasteText("dave", "twelve ");
        deleteText("dave", "thirty ");
        pasteText("carol", "thirty ");

        assertThat(listMarkedTexts()).containsExactly("months weeks", "twelve", "thirty");
    }

    @Test
    void marksAPartThatIsPastedAfterItsRemainderWasDeleted() {
        deleteText("carol", "thirty weeks from delivery.");
        deleteText("carol", "The term is twelve months ");
        pasteText("dave", "thirty weeks from delivery.");

        assertThat(listMarkedTexts()).containsExactly("thirty weeks");
    }

    @Test
    void marksAPartThatIsPastedAfterItsRemainderWasShortenedAndRetyped() {
        deleteText("carol", "months thirty ");
        deleteText("carol", "twelve ");
        int index = text.indexOf("weeks");
        text.replace(index, index + 5, "a year");
        fixture.logEdit(
                "carol",
                Delta.builder().retain(index).insert("a year").delete(5).build());
        pasteText("dave", "months thirty ");

        assertThat(listMarkedTexts()).containsExactly("months thirty");
    }

    @Test
    void marksOnlyTheFirstUnprovenPasteOfTheDeletedLength() {
        deleteText("carol", CLAUSE);
        fixture.logReadAccess("guest", fixture.getSeq());
        pasteText("guest", CLAUSE);
        fixture.runRound(List.of(), List.of(fixture.listConflicts("").get(0).id()));
        deleteText("guest", CLAUSE);
        pasteText("guest", CLAUSE);

        assertThat(listMarkedTexts()).isEmpty();
    }

    @Test
    void marksUnprovenPastesOfTheDeletedLengthUntilADismissal() {
        deleteText("carol", CLAUSE);
        fixture.logReadAccess("guest", fixture.getSeq());
        String unrelatedText = "x".repeat(CLAUSE.length() - 1) + "\n";
        insertText("guest", 0, unrelatedText);
        pasteText("guest", CLAUSE);
        assertThat(listMarkedTexts()).containsExactly(unrelatedText, CLAUSE);

        dismissConflicts();
        pasteText("guest", unrelatedText);
        assertThat(listMarkedTexts()).isEmpty();

        pasteText("carol", CLAUSE);
        assertThat(listMarkedTexts()).containsExactly(PASSAGE);
    }

    @Test
    void marksNoUnprovenPasteOfAPartsLengthAfterADismissal() {
        deleteText("carol", "thirty weeks from delivery.");
        fixture.logReadAccess("guest", fixture.getSeq());
        pasteText("guest", "Audits need a prior notice.");
        assertThat(listMarkedTexts()).hasSize(2);
        dismissConflicts();

        pasteText("guest", "Audits need a prior letter.");

        assertThat(listMarkedTexts()).isEmpty();
    }

    @Test
    void leavesAnUnprovenMoveOfReadableTextUnmarked() {
        String otherClause = "x".repeat(CLAUSE.length() - 1) + "\n";
        markPassage(CLAUSE + otherClause, PASSAGE);
        deleteText("carol", CLAUSE);
        fixture.logReadAccess("guest", fixture.getSeq());
        deleteText("guest", otherClause);
        pasteText("guest", otherClause);

        assertThat(listMarkedTexts()).isEmpty();
    }

    @Test
    void confirmsNoGuessAtAPartForTheReporterOfAnEnclosingMark() {
        deleteText("carol", "thirty weeks from delivery.");
        fixture.logReadAccess("guest", fixture.getSeq());
        var report = new Conflict(8, fixture.getSeq(), 0, text.indexOf("\n"), List.of("guest"), List.of());
        insertText("guest", 0, "A ");
        fixture.runRound(List.of(StoredMark.withoutText(report)), List.of());

        pasteText("guest", "Due twenty weeks from delivery. Or due thirty weeks from delivery.");

        assertThat(listMarkedTexts()).hasSize(1);
    }

    @Test
    void marksAPartThatIsPastedAfterOtherPartsWereDeleted() {
        markPassage(LONG_PASSAGE + "\n", LONG_PASSAGE);
        deleteText("carol", "word50 word51 ");
        IntStream.range(10, 25).forEach(index -> deleteText("carol", "word" + index + " "));
        pasteText("carol", "word50 word51 ");

        assertThat(listMarkedTexts()).hasSize(2).endsWith("word50 word51");
    }

    @Test
    void marksAPartThatIsPastedAfterItsRemainderWasDismissed() {
        deleteText("carol", "months thirty ");
        dismissConflicts();
        assertThat(listMarkedTexts()).isEmpty();

        pasteText("carol", "months thirty ");

        assertThat(listMarkedTexts()).containsExactly("months thirty");
    }

    @ParameterizedTest
    @CsvSource({"word50, 'Terms: '", "word1, 'Terms: '", "word1, ''"})
    void leavesTheKeptRevisionOfADismissedConflictUnmarked(String revisedWord, String movedPrefix) {
        String revision = LONG_PASSAGE.replace(revisedWord + " ", "other ") + " ";
        markPassage("Terms: " + revision + LONG_PASSAGE + "\n", revision + LONG_PASSAGE);
        deleteText("carol", revision);
        dismissConflicts();

        deleteText("carol", movedPrefix + LONG_PASSAGE + "\n");
        pasteText("carol", movedPrefix + LONG_PASSAGE + "\n");

        assertThat(listMarkedTexts()).isEmpty();
    }

    @Test
    void leavesAKeptRevisionThatDiffersOnlyBetweenSamplesUnmarked() {
        leavesTheKeptRevisionOfADismissedConflictUnmarked("word5", "");
    }

    @ParameterizedTest
    @CsvSource({"'', ''", "'Terms: ', ''", "'', ' '"})
    void marksThePasteOfTheDeletedRevisionOfADismissedConflict(String cutPrefix, String pastedSuffix) {
        String revision = LONG_PASSAGE.replace("word5 ", "other ") + " ";
        markPassage("Terms: " + revision + LONG_PASSAGE + "\n", revision + LONG_PASSAGE);
        deleteText("carol", cutPrefix + revision);
        dismissConflicts();
        fixture.discardTable();

        pasteText("carol", cutPrefix + revision + pastedSuffix);

        assertThat(listMarkedTexts()).singleElement().asString().contains(" other ");
    }

    @ParameterizedTest
    @CsvSource({"carol, 60, 1", "carol, 61, 0", "dave, 0, 0"})
    void marksAPartOfADismissedConflictOnlyForItsUserAndForAnHour(String user, int minutes, int expectedCount) {
        deleteText("carol", "months ");
        dismissConflicts();
        fixture.advanceClock(minutes * 60_000L);

        pasteText(user, "months ");

        assertThat(listMarkedTexts()).hasSize(expectedCount);
    }

    @Test
    void marksEveryPasteOfAPart() {
        deleteText("carol", "months thirty ");
        pasteInThreeLines("months thirty ");

        assertThat(listMarkedTexts())
                .containsExactly("twelve weeks", "months thirty", "months thirty", "months thirty");
    }

    @Test
    void marksEveryPasteOfACutClause() {
        deleteText("carol", CLAUSE);
        pasteInThreeLines(CLAUSE);

        assertThat(listMarkedTexts()).containsExactly(PASSAGE, PASSAGE, PASSAGE);
    }

    @Test
    void marksAPartThatIsPastedAfterItsCutWasUndone() {
        deleteText("carol", "months thirty ");
        insertText("carol", text.indexOf("weeks"), "months thirty ");
        assertThat(listMarkedTexts()).containsExactly(PASSAGE);

        pasteText("carol", "months thirty ");

        assertThat(listMarkedTexts()).containsExactly(PASSAGE, "months thirty");
    }

    @Test
    void marksTwoPartsThatOneEntryPastes() {
        deleteText("carol", "twelve ");
        deleteText("carol", "thirty ");
        int firstIndex = text.indexOf("English");
        int secondIndex = text.indexOf("Fees");
        text.insert(secondIndex, "thirty ").insert(firstIndex, "twelve ");
        fixture.logEdit("carol", Delta.insertAt(secondIndex, "thirty ").compose(Delta.insertAt(firstIndex, "twelve ")));

        assertThat(listMarkedTexts()).containsExactly("months weeks", "twelve", "thirty");
    }

    @Test
    void leavesAWordOfADiscardedWordingUnmarked() {
        markPassage(
                CLAUSE,
                PASSAGE,
                MarkFixture.createWording("bob", "twelve months"),
                MarkFixture.createWording("alice", "thirty weeks"));
        deleteText("carol", " weeks");
        deleteText("carol", " thirty");
        pasteText("dave", "weeks");

        assertThat(listMarkedTexts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"thirty weeks", "thirty years"})
    void marksAPartForAUserWhoMayNotReadTheWordingsWhateverTheyAre(String hiddenWording) {
        markPassage(
                CLAUSE,
                PASSAGE,
                MarkFixture.createWording("bob", "twelve months"),
                MarkFixture.createWording("alice", hiddenWording));
        fixture.logEdit("carol", Delta.insertAt(text.length() - 1, "."));
        text.insert(text.length() - 1, ".");
        fixture.logReadAccess("guest", fixture.getSeq());
        deleteText("guest", " weeks");
        deleteText("guest", " thirty");
        pasteText("guest", " weeks ");

        assertThat(listMarkedTexts()).containsExactly("weeks");
    }

    @Test
    void marksALongPartThatIsPastedAfterItsRemainderWasDismissed() {
        markPassage(LONG_PASSAGE + " rest\n", LONG_PASSAGE + " rest");
        deleteText("carol", LONG_PASSAGE);
        dismissConflicts();
        pasteText("carol", LONG_PASSAGE);

        assertThat(listMarkedTexts()).containsExactly(LONG_PASSAGE);
    }

    @Test
    void marksAPartOfALongPassage() {
        markPassage(LONG_PASSAGE + "\n", LONG_PASSAGE);
        deleteText("carol", "word50 word51 ");
        pasteText("dave", "word50 word51 ");

        assertThat(listMarkedTexts()).containsExactly(LONG_PASSAGE.replace("word50 word51 ", ""), "word50 word51");
    }

    @ParameterizedTest
    @ValueSource(strings = {"word0 ", "word50 "})
    void marksAllOfALongPassageThatIsPastedWithARevision(String revisedWord) {
        markPassage(LONG_PASSAGE + "\n", LONG_PASSAGE);
        deleteText("carol", LONG_PASSAGE + "\n");
        String revision = LONG_PASSAGE.replace(revisedWord, "several other words ");
        pasteText("dave", revision);

        assertThat(listMarkedTexts()).containsExactly(revision);
    }

    @Test
    void marksBothHalvesOfALongPassageThatArePastedInTurn() {
        markPassage(LONG_PASSAGE + "\n", LONG_PASSAGE);
        deleteText("carol", LONG_PASSAGE + "\n");
        String firstHalf = LONG_PASSAGE.substring(0, LONG_PASSAGE.indexOf("word50"));
        String secondHalf = LONG_PASSAGE.substring(firstHalf.length());
        insertText("carol", text.indexOf("Fees"), firstHalf);
        pasteText("carol", secondHalf);

        assertThat(listMarkedTexts()).containsExactly(firstHalf, secondHalf);
    }

    @Test
    void leavesALargeUnrelatedPasteUnmarkedAfterManyLongPassagesWereDeleted() {
        String line = LONG_PASSAGE + "\n";
        int markCount = 100;
        markPassage(line.repeat(markCount), LONG_PASSAGE);
        fixture.runRound(
                IntStream.range(1, markCount)
                        .mapToObj(index -> StoredMark.withoutText(new Conflict(
                                100 + index,
                                1,
                                index * line.length(),
                                index * line.length() + LONG_PASSAGE.length(),
                                List.of("bob"),
                                List.of())))
                        .toList(),
                List.of());
        deleteText("carol", line.repeat(markCount));

        pasteText("carol", "Notices must be in writing.\n".repeat(12_000));

        assertThat(listMarkedTexts()).isEmpty();
    }

    @Test
    void confirmsNoGuessAtAPartOfALongPassage() {
        markPassage(LONG_PASSAGE + "\n", LONG_PASSAGE);
        deleteText("carol", LONG_PASSAGE + "\n");
        fixture.logReadAccess("guest", fixture.getSeq());
        pasteText("guest", LONG_PASSAGE.substring(100, 400));

        assertThat(listMarkedTexts()).isEmpty();
    }

    @Test
    void hasOneMarkAfterTheMoveOfAPartIsUndone() {
        deleteText("carol", "thirty weeks from delivery.");
        pasteText("carol", "thirty weeks from delivery.");
        deleteText("carol", "thirty weeks from delivery.");
        insertText("carol", text.indexOf("\n"), "thirty weeks from delivery.");

        assertThat(listMarkedTexts()).containsExactly(PASSAGE);
    }

    @Test
    void keepsTheMarkOfAPartDismissed() {
        deleteText("carol", "thirty weeks from delivery.");
        pasteText("dave", "thirty weeks from delivery.");
        fixture.runRound(List.of(), List.of(fixture.listConflicts("").get(1).id()));
        deleteText("dave", "thirty weeks from delivery.");
        pasteText("dave", "thirty weeks from delivery.");

        assertThat(listMarkedTexts()).containsExactly("twelve months ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"twelve", "eleven"})
    void marksAnUnprovenPasteOfTheDeletedLengthWhateverItsText(String guess) {
        deleteText("carol", CLAUSE);
        fixture.logReadAccess("guest", fixture.getSeq());
        pasteText("guest", CLAUSE.replace("twelve", guess));

        assertThat(listMarkedTexts()).containsExactly(CLAUSE.replace("twelve", guess));
    }

    @ParameterizedTest
    @ValueSource(strings = {"thirty weeks from delivery.", "twenty weeks from delivery."})
    void marksAnUnprovenPasteOfAPartsLengthWhateverItsText(String guess) {
        deleteText("carol", "thirty weeks from delivery.");
        fixture.logReadAccess("guest", fixture.getSeq());
        pasteText("guest", guess);

        assertThat(listMarkedTexts()).containsExactly("twelve months ", guess);
    }

    @Test
    void marksAShortUnprovenPasteOnlyAtTheIndexOfTheDeletion() {
        markPassage("Pay 300500 now\n", "300500");
        deleteText("carol", "300500");
        fixture.logReadAccess("guest", fixture.getSeq());
        pasteText("guest", "Annex ");
        insertText("guest", 4, "300500");

        assertThat(listMarkedTexts()).containsExactly("300500");
    }

    @Test
    @ExpectedToFail(value = "Any other answer would confirm a guess", withExceptions = AssertionError.class)
    void leavesAnUnrelatedUnprovenPasteOfTheDeletedLengthUnmarked() {
        deleteText("carol", CLAUSE);
        fixture.logReadAccess("guest", fixture.getSeq());
        pasteText("guest", "x".repeat(CLAUSE.length()));

        assertThat(listMarkedTexts()).isEmpty();
    }

    @Test
    void leavesAnUnprovenPasteOfAnotherLengthUnmarked() {
        deleteText("carol", CLAUSE);
        fixture.logReadAccess("guest", fixture.getSeq());
        pasteText("guest", "Notices must be in writing.\n");

        assertThat(listMarkedTexts()).isEmpty();
    }

    @Test
    void reopensForAReaderAfterAnUnprovenPasteOfEqualLength() {
        deleteText("carol", CLAUSE);
        fixture.logReadAccess("guest", fixture.getSeq());
        String unrelatedText = "x".repeat(CLAUSE.length() - 1) + "\n";
        pasteText("guest", unrelatedText);
        pasteText("carol", CLAUSE);

        assertThat(listMarkedTexts()).containsExactly(unrelatedText, PASSAGE);
    }

    private void markPassage(String clause, String passage, Conflict.Wording... wordings) {
        text.replace(0, text.length(), clause + "English law applies.\nFees exclude tax.\n\n");
        fixture = new MarkFixture(text.toString());
        int start = clause.indexOf(passage);
        var conflict = new Conflict(7, 1, start, start + passage.length(), List.of("bob", "alice"), List.of(wordings));
        fixture.runRound(List.of(StoredMark.withoutText(conflict)), List.of());
        List.of("carol", "dave").forEach(user -> fixture.logReadAccess(user, 1));
    }

    private void dismissConflicts() {
        fixture.runRound(
                List.of(), fixture.listConflicts("").stream().map(Conflict::id).toList());
    }

    private void pasteInThreeLines(String pastedText) {
        for (String nextText : List.of("English", "Fees", "tax")) {
            insertText("carol", text.indexOf(nextText), pastedText);
            listMarkedTexts();
        }
    }

    private void deleteText(String user, String deletedText) {
        int index = text.indexOf(deletedText);
        text.delete(index, index + deletedText.length());
        fixture.logEdit(
                user, Delta.builder().retain(index).delete(deletedText.length()).build());
        listMarkedTexts();
    }

    private void pasteText(String user, String pastedText) {
        insertText(user, text.length() - 1, pastedText);
    }

    private void insertText(String user, int index, String insertedText) {
        text.insert(index, insertedText);
        fixture.logEdit(user, Delta.insertAt(index, insertedText));
    }

    private List<String> listMarkedTexts() {
        fixture.discardTable();
        return fixture.listConflicts("").stream()
                .map(conflict -> text.substring(conflict.start(), conflict.end()))
                .toList();
    }
}
