package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.sequencer.store.StoredMark;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    @ExpectedToFail(value = "Only the last part of an open conflict is followed", withExceptions = AssertionError.class)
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
    @ExpectedToFail(value = "Each paste of that length is marked", withExceptions = AssertionError.class)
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

    private void markPassage(String clause, String passage) {
        text.replace(0, text.length(), clause + "English law applies.\nFees exclude tax.\n\n");
        fixture = new MarkFixture(text.toString());
        int start = clause.indexOf(passage);
        var conflict = new Conflict(7, 1, start, start + passage.length(), List.of("bob", "alice"), List.of());
        fixture.runRound(List.of(StoredMark.withoutText(conflict)), List.of());
        List.of("carol", "dave").forEach(user -> fixture.logReadAccess(user, 1));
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
