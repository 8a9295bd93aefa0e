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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(value = "The Backspace counts as a change to a number", withExceptions = AssertionError.class)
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
