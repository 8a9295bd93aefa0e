package dev.lattice.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two clients that report nothing change one word at once. */
class TimelyWordTest {
    private static final String DOCUMENT_ID = "contract";

    private final SequencerFixture fixture = new SequencerFixture();
    private final FakeGateway gateway = fixture.gateway;

    @BeforeEach
    void createDocument() {
        fixture.clusterLevel.raiseTo(FeatureLevel.HIGHEST);
        gateway.createDocument(DOCUMENT_ID, "The Lessor pays\n");
        gateway.subscribe(DOCUMENT_ID);
    }

    /** Each edit is an index, a deleted length and a text. */
    @ParameterizedTest
    @CsvSource({
        "10, 0, s, 10, 0, s, 4-12",
        "4, 0, Sub, 10, 0, s, 4-14",
        "8, 2, ee, 10, 0, s, 4-11",
        "8, 1, e, 9, 1, n, 4-10",
        "4, 1, '', 9, 1, '', 4-8",
        "4, 7, '', 10, 0, s, 4-5",
        "10, 0, ' now', 10, 0, s, 4-15",
        "10, 0, ' ', 10, 0, s, 4-12",
        "4, 0, Sub, 4, 0, '(a) ', 4-17",
        "11, 0, 'not ', 11, 0, 'not ', 11-19",
        "4, 6, Buyer, 4, 6, Tenant, 4-15"
    })
    void marksAWordThatNeitherWrote(
            int index, int length, String text, int otherIndex, int otherLength, String otherText, String expected) {
        submitEdit("a", 1, 1, replaceText(index, length, text));
        submitEdit("b", 1, 1, replaceText(otherIndex, otherLength, otherText));
        fixture.runForMillis(100);

        assertThat(FakeGateway.getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 0))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);
        assertThat(listRanges()).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource({"10, 0, s, 10, 0, ' now'", "10, 0, s, 11, 0, re", "0, 4, '', 4, 7, ''", "9, 1, '', 9, 1, ''"})
    void marksNoChangesToDifferentWordsNorEqualDeletions(
            int index, int length, String text, int otherIndex, int otherLength, String otherText) {
        submitEdit("a", 1, 1, replaceText(index, length, text));
        submitEdit("b", 1, 1, replaceText(otherIndex, otherLength, otherText));
        fixture.runForMillis(100);

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void marksAFusedWordAfterAChangeOfOwner() {
        beginTwoWords();
        fixture.log.failOver(0);

        assertThat(listRanges()).containsExactly("4-12");
    }

    @Test
    void neverMarksASlowTypistWhoEndsItsWord() {
        beginTwoWords();
        typeKeys("ndemnified ", 700);

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void marksAWordThatIsStillFusedAfterTenSeconds() {
        beginTwoWords();
        typeKeys("ndemnified ", 1500);

        assertThat(listRanges()).hasSize(1);
    }

    @Test
    void marksNoEqualBeginningsOfTwoWords() {
        submitEdit("a", 1, 1, Delta.insertAt(10, " th"));
        submitEdit("b", 1, 1, Delta.insertAt(10, " th"));
        fixture.runForMillis(1000);
        submitEdit("b", 2, 3, Delta.insertAt(16, "en"));

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void marksNoCorrectionBeforeAnotherTypistsWord() {
        submitEdit("a", 1, 1, Delta.insertAt(4, "xy"));
        submitEdit("a", 2, 1, replaceText(5, 1, ""));
        fixture.runForMillis(100);
        submitEdit("a", 3, 3, replaceText(4, 1, ""));
        submitEdit("b", 1, 3, Delta.insertAt(11, "s"));
        fixture.runForMillis(100);

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void marksNoCorrectionBetweenTwoTypedNumbers() {
        submitEdit("a", 1, 1, Delta.insertAt(4, "19"));
        submitEdit("b", 1, 1, Delta.insertAt(4, "7"));
        fixture.runForMillis(200);
        submitEdit("a", 2, 3, replaceText(5, 1, ""));
        submitEdit("b", 2, 3, Delta.insertAt(7, "5"));
        fixture.runForMillis(200);
        submitEdit("a", 3, 5, Delta.insertAt(5, ", "));
        submitEdit("b", 3, 5, Delta.insertAt(7, ", "));
        fixture.runForMillis(200);

        assertThat(listRanges()).isEmpty();
    }

    /** A third user changes the line before the word is final. */
    @ParameterizedTest
    @CsvSource({
        "s, revision, Lessorss",
        "s, move, Lessorss",
        "s, undone cut, Lessorss",
        "' not', revision, ' not not'",
        "' not', move, ' not not'",
        "' not', undone cut, ' not not'"
    })
    void marksAWordWhoseLineIsReplacedAtOnce(String text, String action, String mergedText) {
        submitEdit("a", 1, 1, Delta.insertAt(10, text));
        submitEdit("b", 1, 1, Delta.insertAt(10, text));
        fixture.runForMillis(1000);
        String line = "The Lessor" + text + text + " pays";
        String finalText = action.equals("revision") ? line + " rent" : action.equals("move") ? "Rent\n" + line : line;
        if (action.equals("revision")) {
            submitEdit("c", 1, 3, replaceText(0, line.length(), finalText));
        } else {
            submitEdit("c", 1, 3, replaceText(0, line.length(), action.equals("move") ? "Rent\n" : ""));
            fixture.runForMillis(500);
            submitEdit("c", 2, 4, Delta.insertAt(finalText.indexOf(line), line));
        }
        fixture.runForMillis(100);

        int start = finalText.indexOf(mergedText);
        assertThat(listRanges()).containsExactly(start + "-" + (start + mergedText.length()));
    }

    @Test
    void marksAWordThatIsSeparatedOnlyUntilABackspace() {
        submitEdit("a", 1, 1, Delta.insertAt(10, "s"));
        submitEdit("b", 1, 1, Delta.insertAt(10, "s"));
        fixture.runForMillis(500);
        submitEdit("a", 2, 3, Delta.insertAt(11, " "));
        fixture.runForMillis(1000);
        submitEdit("a", 3, 4, replaceText(11, 1, ""));

        assertThat(listRanges()).containsExactly("4-12");
    }

    @ParameterizedTest
    @CsvSource({"19, true", "15, false"})
    void marksARepeatedWordUnlessATypistContinuesBetweenTheTwo(int index, boolean expectsMark) {
        submitEdit("a", 1, 1, Delta.insertAt(11, "not "));
        submitEdit("b", 1, 1, Delta.insertAt(11, "not "));
        fixture.runForMillis(500);
        submitEdit("b", 2, 3, Delta.insertAt(index, "e"));
        submitEdit("b", 3, 3, Delta.insertAt(index + 1, "ver "));

        assertThat(listRanges()).hasSize(expectsMark ? 1 : 0);
    }

    @Test
    void marksNoWordsOfWhichATypistDeletesItsOwnOrAThirdUserAll() {
        beginTwoWords();
        typeKeys("nd", 200);
        submitEdit("a", 4, 5, replaceText(4, 3, ""));
        submitEdit("a", 5, 5, Delta.insertAt(4, "x"));
        submitEdit("b", 2, 5, Delta.insertAt(8, "e"));
        fixture.runForMillis(200);
        submitEdit("c", 1, 8, replaceText(0, 14, ""));

        assertThat(listRanges()).isEmpty();
    }

    /** The clients' own marks may wait in a paused gateway. */
    @Test
    void refusesAFreezeLongAfterACollisionThatNoClientReports() {
        submitEdit("a", 1, 1, Delta.insertAt(4, "Sub"));
        submitEdit("b", 1, 1, Delta.insertAt(10, "s"));
        fixture.runForMillis(6000);

        assertThat(FakeGateway.getErrorCode(gateway.call(DOCUMENT_ID, new DocumentRequest.Freeze("admin", 3))))
                .isEqualTo(ErrorCode.OPEN_CONFLICTS);
    }

    /** The corrected keys were just typed, but the other client builds on them. */
    @ParameterizedTest
    @CsvSource({"6, 1, 7, 0, 5", "4, 3, 7, 0, 5", "6, 1, 4, 1, 5"})
    void marksACorrectionOfANumberThatAnotherClientChanges(
            int index, int length, int otherIndex, int otherLength, String otherText) {
        submitEdit("a", 1, 1, Delta.insertAt(4, " "));
        submitEdit("a", 2, 1, Delta.insertAt(4, "300"));
        fixture.runForMillis(500);
        submitEdit("a", 3, 3, replaceText(index, length, ""));
        submitEdit("b", 1, 3, replaceText(otherIndex, otherLength, otherText));
        fixture.runForMillis(100);

        assertThat(listRanges()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"a, 10", "b, 11"})
    void marksAWordThatFusesAgainWhenAWrongFirstKeyIsRetyped(String typist, int index) {
        submitEdit("a", 1, 1, Delta.insertAt(10, typist.equals("a") ? "y" : "s"));
        submitEdit("b", 1, 1, Delta.insertAt(10, typist.equals("b") ? "y" : "s"));
        fixture.runForMillis(300);
        submitEdit(typist, 2, 3, replaceText(index, 1, ""));
        fixture.runForMillis(300);
        submitEdit(typist, 3, 4, Delta.insertAt(11, "s"));
        fixture.runForMillis(100);

        assertThat(listRanges()).containsExactly("4-12");
    }

    @ParameterizedTest
    @CsvSource({"s, 11, 1, 4-12", "' not', 17, 1, 10-18", "' not', 14, 4, 10-18"})
    void marksAWordThatAThirdUserRepairsAndRestores(String text, int index, int length, String expected) {
        submitEdit("a", 1, 1, Delta.insertAt(10, text));
        submitEdit("b", 1, 1, Delta.insertAt(10, text));
        fixture.runForMillis(800);
        submitEdit("c", 1, 3, replaceText(index, length, ""));
        fixture.runForMillis(2500);
        submitEdit("c", 2, 4, Delta.insertAt(index, text.substring(text.length() - length)));
        fixture.runForMillis(100);

        assertThat(listRanges()).containsExactly(expected);
    }

    @Test
    void marksTwoPrefixesThatAreMovedAfterTheirWordIsFinal() {
        moveTwoPrefixes(6000);

        assertThat(listRanges()).anyMatch(range -> range.startsWith("11-"));
    }

    @Test
    void marksTwoPrefixesThatAreMovedAtOnce() {
        moveTwoPrefixes(1000);

        assertThat(listRanges()).anyMatch(range -> range.startsWith("11-"));
    }

    /** User "c" cuts {@code [start, end)}, and pastes it at the start of the line. */
    @ParameterizedTest
    @CsvSource({
        "4, Sub, Co, 4, 9, 500",
        "4, Sub, Co, 4, 9, 20000",
        "4, Sub, Co, 0, 9, 500",
        "4, i, n, 4, 6, 500",
        "10, s, ship, 10, 15, 500",
        "10, s, ship, 10, 20, 500"
    })
    void marksOnlyThePasteOfTwoFusedAffixes(
            int index, String text, String otherText, int start, int end, int pasteDelayMillis) {
        submitEdit("a", 1, 1, Delta.insertAt(index, text));
        submitEdit("b", 1, 1, Delta.insertAt(index, otherText));
        fixture.runForMillis(1000);
        String cutText = gateway.readText(DOCUMENT_ID).substring(start, end);
        submitEdit("c", 1, 3, Delta.deleteAt(start, end - start));
        fixture.runForMillis(pasteDelayMillis);
        submitEdit("c", 2, 4, Delta.insertAt(0, cutText + " "));
        fixture.runForMillis(100);
        fixture.log.failOver(0);

        assertThat(listRanges()).containsExactly("0-" + cutText.length());
    }

    @Test
    void marksTwoPrefixesThatAreDraggedAtOnce() {
        beginTwoWords();
        submitEdit(
                "c",
                1,
                3,
                Delta.builder().retain(4).delete(2).retain(7).insert("in").build());

        assertThat(listRanges()).containsExactly("11-17");
    }

    @Test
    void marksTwoPrefixesThatEndALongCut() {
        String clause = "word ".repeat(100);
        submitEdit("c", 1, 1, Delta.insertAt(0, clause));
        fixture.runForMillis(6000);
        submitEdit("a", 1, 2, Delta.insertAt(504, "Sub"));
        fixture.runForMillis(100);
        submitEdit("b", 1, 2, Delta.insertAt(504, "Co"));
        fixture.runForMillis(1000);
        submitEdit("c", 2, 4, Delta.deleteAt(0, 509));
        fixture.runForMillis(500);
        submitEdit("c", 3, 5, Delta.insertAt(7, clause + "The SubCo"));
        fixture.runForMillis(100);

        assertThat(listRanges()).anyMatch(range -> range.startsWith("511-"));
    }

    @Test
    void marksNoWordOfWhichBothPrefixesAreDeleted() {
        beginTwoWords();
        submitEdit("c", 1, 3, Delta.deleteAt(4, 2));
        fixture.runForMillis(6000);
        submitEdit("a", 2, 4, Delta.insertAt(0, "in "));

        assertThat(listRanges()).isEmpty();
    }

    /** Each edit is an index in "Pay 1 000 000 000 or 2 000", a deleted length and a text. */
    @ParameterizedTest
    @CsvSource({
        "' ', 4, 1, 2, 14, 3, 500, 1",
        "' ', 14, 3, 500, 4, 1, 2, 1",
        "' ', 4, 1, 2, 6, 1, 5, 1",
        "' ', 5, 0, 0, 13, 4, '', 1",
        "' ', 4, 1, 2, 17, 0, ' 000', 1",
        "' ', 5, 0, 0, 17, 0, ' 000', 1",
        "'\u00A0', 4, 1, 2, 14, 3, 500, 1",
        "'\u202F', 6, 1, 5, 16, 1, 5, 1",
        "' ', 14, 3, 500, 21, 1, 3, 0",
        "' ', 4, 1, 2, 17, 0, ' USD', 0",
        "' ', 14, 3, 500, 0, 3, Owe, 0"
    })
    void marksChangesToDifferentGroupsOfOneNumber(
            String separator,
            int index,
            int length,
            String text,
            int otherIndex,
            int otherLength,
            String otherText,
            int expectedCount) {
        submitEdit("c", 1, 1, Delta.insertAt(0, "Pay " + "1 000 000 000".replace(" ", separator) + " or 2 000\n"));
        fixture.runForMillis(6000);
        submitEdit("a", 1, 2, replaceText(index, length, text));
        submitEdit("b", 1, 2, replaceText(otherIndex, otherLength, otherText));
        fixture.runForMillis(100);

        assertThat(listRanges()).hasSize(expectedCount);
    }

    /** Each edit is an index in {@code value}, a deleted length and a text. */
    @ParameterizedTest
    @CsvSource({
        "$250, 0, 1, €, 1, 3, 300, 1",
        "$250, 0, 1, 'EUR ', 1, 3, 300, 1",
        "$250, 0, 1, €, 4, 0, 0, 1",
        "250, 0, 0, -, 0, 3, 300, 1",
        "-250, 0, 1, '', 1, 3, 300, 1",
        "250, 3, 0, %, 0, 3, 300, 1",
        "exclusive, 0, 0, non-, 0, 9, transferable, 1",
        "non-exclusive, 0, 4, '', 4, 9, transferable, 1",
        "non-exclusive, 0, 3, semi, 4, 9, transferable, 1",
        "五百万, 0, 1, 六, 1, 1, 千, 1",
        "一百五十, 0, 1, 二, 3, 1, '', 1",
        "2027-03-15, 3, 1, 8, 8, 2, 31, 1",
        "exclusive, 0, 0, 'well-known ', 0, 9, transferable, 0",
        "exclusive, 0, 0, (, 0, 9, transferable, 0",
        "exclusive, 9, 0, ',', 0, 9, transferable, 0",
        "exclusive, 9, 0, ' - fully', 0, 9, transferable, 0",
        "'exclusive,', 9, 1, '', 0, 9, transferable, 0",
        "甲方付款, 2, 0, 应, 0, 2, 买受人, 0"
    })
    void marksChangesToAWordAndToWhatIsAttachedToIt(
            String value,
            int index,
            int length,
            String text,
            int otherIndex,
            int otherLength,
            String otherText,
            int expectedCount) {
        submitEdit("c", 1, 1, Delta.insertAt(15, " " + value + " now"));
        fixture.runForMillis(6000);
        submitEdit("a", 1, 2, replaceText(16 + index, length, text));
        fixture.runForMillis(100);
        submitEdit("b", 1, 2, replaceText(16 + otherIndex, otherLength, otherText));
        fixture.runForMillis(100);

        assertThat(listRanges()).as(gateway.readText(DOCUMENT_ID)).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"on-, 1", "'on-profit ', 0"})
    void marksATypedPrefixOfAReplacedWordUnlessASpaceFollows(String keys, int expectedCount) {
        submitEdit("a", 1, 1, Delta.insertAt(4, "n"));
        fixture.runForMillis(100);
        submitEdit("b", 1, 1, replaceText(4, 6, "Tenant"));
        fixture.runForMillis(200);
        typeKeys(keys, 200);

        assertThat(listRanges()).hasSize(expectedCount);
    }

    @Test
    void marksNoNumberOfWhichATypistDeletesItsDigit() {
        appendTwoDigits();
        submitEdit("a", 2, 4, replaceText(18, 1, ""));
        fixture.runForMillis(300);
        submitEdit("b", 2, 5, Delta.insertAt(19, "0"));
        fixture.runForMillis(300);
        submitEdit("a", 3, 6, Delta.insertAt(20, " "));

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void marksTwoDigitsThatAreAppendedToOneNumber() {
        appendTwoDigits();
        fixture.runForMillis(6000);

        assertThat(listRanges()).containsExactly("16-20");
    }

    @Test
    void marksANumberThatFusesAgainWhenAWrongFirstDigitIsRetyped() {
        appendTwoDigits();
        submitEdit("a", 2, 4, replaceText(18, 1, ""));
        fixture.runForMillis(300);
        submitEdit("a", 3, 5, Delta.insertAt(19, "1"));
        fixture.runForMillis(6000);

        assertThat(listRanges()).containsExactly("16-20");
    }

    /** Moves the prefixes of "SubCoLessor" to "pays", {@code delayMillis} after they fuse. */
    private void moveTwoPrefixes(int delayMillis) {
        submitEdit("a", 1, 1, Delta.insertAt(4, "Sub"));
        submitEdit("b", 1, 1, Delta.insertAt(4, "Co"));
        fixture.runForMillis(delayMillis);
        submitEdit("c", 1, 3, replaceText(4, 5, ""));
        fixture.runForMillis(500);
        submitEdit("c", 2, 4, Delta.insertAt(11, "SubCo"));
        fixture.runForMillis(6000);
    }

    /** Results in "The Lessor pays 3075". */
    private void appendTwoDigits() {
        submitEdit("c", 1, 1, Delta.insertAt(15, " 30"));
        fixture.runForMillis(6000);
        submitEdit("a", 1, 2, Delta.insertAt(18, "7"));
        submitEdit("b", 1, 2, Delta.insertAt(18, "5"));
        fixture.runForMillis(300);
    }

    private void beginTwoWords() {
        submitEdit("a", 1, 1, Delta.insertAt(4, "i"));
        submitEdit("b", 1, 1, Delta.insertAt(4, "n"));
        fixture.runForMillis(500);
    }

    private void typeKeys(String keys, int intervalMillis) {
        for (int index = 0; index < keys.length(); index++) {
            submitEdit("a", 2 + index, 3 + index, Delta.insertAt(5 + index, keys.substring(index, index + 1)));
            fixture.runForMillis(intervalMillis);
        }
    }

    /** Unlike the shorter overload, this proves that the user may read the base, as a stream does. */
    private void submitEdit(String clientId, long clientSeq, long baseSeq, Delta delta) {
        gateway.submitEdit(clientId, clientSeq, baseSeq, delta, new byte[0]);
    }

    private List<String> listRanges() {
        return ((DocumentResponse.Conflicts) gateway.call(DOCUMENT_ID, new DocumentRequest.ListConflicts("")))
                .conflicts().stream()
                        .map(conflict -> conflict.start() + "-" + conflict.end())
                        .toList();
    }

    private static Delta replaceText(int index, int length, String text) {
        return Delta.builder().retain(index).insert(text).delete(length).build();
    }
}
