package dev.lattice.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The credits of entries that declare their sources. */
class DeclaredCreditsTest {
    private static final String CLAUSE = "No refund is due.¶";

    private final Draft draft = new Draft("Fees¶Term¶End¶").declareEdits().insertAfter("a", "Fees¶", CLAUSE);
    private final Address clause = draft.locateText(CLAUSE);

    @Test
    void keepsWriterOfMovedClause() {
        draft.replaceText("b", CLAUSE, "").declareSources(clause).insertAfter("b", "Term¶", CLAUSE);

        assertThat(draft.formatRedline()).isEqualTo("Fees¶Term¶[+" + CLAUSE + "+]aEnd¶");
    }

    @Test
    void creditsEqualTextWithoutSourceToItsInserter() {
        draft.replaceText("b", CLAUSE, "").insertAfter("b", "Term¶", CLAUSE);

        assertThat(draft.formatRedline()).isEqualTo("Fees¶Term¶[+" + CLAUSE + "+]bEnd¶");
    }

    @Test
    void creditsCopyToItsInserterAlthoughWriterDeletesOriginal() {
        draft.declareSources(clause).insertAfter("b", "Term¶", CLAUSE).replaceText("a", CLAUSE, "");

        assertThat(draft.formatRedline()).isEqualTo("Fees¶Term¶[+" + CLAUSE + "+]bEnd¶");
    }

    @Test
    void creditsTextThatItsWriterDeletedToUserWhoBringsItBack() {
        draft.replaceText("a", CLAUSE, "").declareSources(clause).insertAfter("b", "Fees¶", CLAUSE);

        assertThat(draft.formatRedline()).isEqualTo("Fees¶[+" + CLAUSE + "+]bTerm¶End¶");
    }

    @Test
    void followsSourceInOwnPendingEdit() {
        draft.replaceText("b", CLAUSE, "");
        var pasted = new Address(2, draft.history.getSeq(), "", 0, CLAUSE.length());
        draft.declareSources(clause).insertAfter("b", "Term¶", CLAUSE).replaceText("b", CLAUSE, "");

        draft.declareSources(pasted).replaceRange("b", 0, 0, CLAUSE);

        assertThat(draft.formatRedline()).isEqualTo("[+" + CLAUSE + "+]aFees¶Term¶End¶");
    }

    @Test
    void keepsWriterOfWordAfterUndoOfBackspaces() {
        int index = draft.findText("No");
        draft.pressKeys("b", index + 2, "<<");

        draft.declareSources(Address.inVersion(3, index, 1), Address.inVersion(2, index + 1, 1))
                .replaceRange("b", index, 0, "No");

        assertThat(draft.formatRedline()).isEqualTo("Fees¶[+" + CLAUSE + "+]aTerm¶End¶");
    }

    @Test
    void creditsShortMovedWordToItsMover() {
        Address word = draft.locateText("No ");

        draft.replaceText("b", "No ", "").declareSources(word).insertAfter("b", "due.¶", "No ");

        assertThat(draft.formatRedline()).isEqualTo("Fees¶[+refund is due.¶+]a[+No +]bTerm¶End¶");
    }

    @ParameterizedTest
    @CsvSource({"2, 0, 4, 18", "2, 0, 5, 19", "2, 0, 30, 18", "99, 0, 5, 18", "2, 77, 0, 18", "2, 2, 500, 18"})
    void ignoresSourceThatIsNotInsertedText(long seq, long clientSeq, int index, int length) {
        draft.replaceText("b", CLAUSE, "").declareSources(new Address(seq, clientSeq, "", index, length));

        assertThat(draft.insertAfter("b", "Term¶", CLAUSE).formatRedline())
                .isEqualTo("Fees¶Term¶[+" + CLAUSE + "+]bEnd¶");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            30 | 45 | [~Pay in ~]a[-30-]b[+45+]b{bold=a}[~ days~]a.¶
            30 days | 45 days | [~Pay in ~]a[-30-]b[+45+]b{bold=a}[~ days~]a.¶
            0 | 5 | [~Pay in ~]a[-30-]b[+35+]b{bold=a}[~ days~]a.¶
            """)
    void keepsAuthorOfFormatThatRetypedTextTakes(String oldText, String newText, String expected) {
        Draft bold = new Draft("Pay in 30 days.¶").declareEdits().formatRange("a", 0, 14, "bold", true);

        replaceInBold(bold, oldText, newText);

        assertThat(bold.formatRedline()).isEqualTo(expected);
    }

    @Test
    void creditsFormatThatReplacedTextLackedToItsInserter() {
        Draft bold = new Draft("Pay in 30 days.¶").declareEdits().formatRange("a", 0, 7, "bold", true);

        replaceInBold(bold, "30", "45");

        assertThat(bold.formatRedline()).isEqualTo("[~Pay in ~]a[-30-]b[+45+]b days.¶");
    }

    private static void replaceInBold(Draft target, String oldText, String newText) {
        target.applyEdit(
                "b",
                Delta.builder()
                        .retain(target.findText(oldText))
                        .insert(newText, Attributes.of("bold", true))
                        .delete(oldText.length())
                        .build());
    }

    @Test
    void keepsDeleterAfterRestoreOfVersionWithoutWord() {
        Draft restored = new Draft("It is not due.¶").declareEdits().replaceText("a", "not ", "");

        restored.restoreVersion("b", 1).restoreVersion("b", 2);

        assertThat(restored.formatRedline()).isEqualTo("It is [-not -]adue.¶");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Interest accrues. | [-The Seller delivers the goods.¶-]a[+Interest accrues.¶+]b
            The fee covers the tax. | [-The Seller delivers the goods.¶-]a[+The fee covers the tax.¶+]b
            The Seller delivers the parts. | The Seller delivers the [-goods-]a[+parts+]b.[~¶~]b
            """)
    void separatesDeletedClauseFromSubclauseThatAnotherUserAdds(String subclause, String expected) {
        Draft lines = new Draft("Fees¶The Seller delivers the goods.¶End¶")
                .declareEdits()
                .replaceText("a", "The Seller delivers the goods.¶", "")
                .applyEdit("b", Delta.insertAt(5, "\n", Attributes.of("indent", 1)))
                .pressKeys("b", 5, subclause);

        assertThat(lines.formatRedline()).isEqualTo("Fees¶" + expected + "End¶");
    }
}
