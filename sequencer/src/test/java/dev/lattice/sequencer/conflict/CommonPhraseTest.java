package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.Originals;
import dev.lattice.store.StoredMark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Contracts repeat words and phrases, which must not link unrelated clauses. */
class CommonPhraseTest {
    private static final String CLAUSE = "Goods are packed in accordance with the standards that Annex 2 lists.\n";
    private static final String OTHER_CLAUSE = "Disputes go to arbitration in accordance with the rules of London.\n";
    private static final String REPLACEMENT = "A\n[" + CLAUSE + ">]B\n[>" + OTHER_CLAUSE + "]C\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Use [commercially >]reasonable efforts\n",
                "Fees[, without limitation,>] apply\n",
                "A\n[Confidentiality\n>]B\n"
            })
    void awaitsNoPasteOfAPhraseThatBothDeleted(String edit) {
        assertThat(BatchScenario.mergeEdits(edit, edit).findAllMarks()).isEmpty();
    }

    @Test
    void awaitsThePasteOfASentenceThatBothDeleted() {
        String edit = "Fees apply. [Tax is not included. >]Pay now.\n";

        assertThat(BatchScenario.mergeEdits(edit, edit).findAllMarks())
                .map(StoredMark::markedText)
                .containsExactly("Tax is not included.");
    }

    @Test
    void takesNoPhraseOfADeletedClauseForItsMove() {
        assertThat(BatchScenario.mergeEdits("A\n[" + CLAUSE + ">]", REPLACEMENT).findMarks())
                .isEmpty();
    }

    @Test
    void withholdsNoWordingBecauseOfAPhrase() {
        assertThat(BatchScenario.mergeEdits("A\n[Goods>Parts]", REPLACEMENT).findMarks())
                .flatMap(mark -> BatchScenario.listWordings(mark.conflict()))
                .containsExactly("them:" + CLAUSE.replace("Goods", "Parts"), "me:");
    }

    @Test
    void marksAWordThatWasDeletedFromThePhraseItself() {
        assertThat(BatchScenario.mergeEdits("A\nGoods are packed [in >]", REPLACEMENT)
                        .findMarks())
                .map(mark -> mark.text() + BatchScenario.listWordings(mark.conflict()))
                .containsExactly("in []");
    }

    /** The new clause may be a rewrite of the deleted one. */
    @Test
    void marksADeletedWordInASharedPhraseWithoutWordings() {
        assertThat(BatchScenario.mergeEdits("A\nGoods are packed in [accordance >]", REPLACEMENT)
                        .findMarks())
                .map(mark -> mark.text() + BatchScenario.listWordings(mark.conflict()))
                .containsExactly("accordance []");
    }

    @Test
    @ExpectedToFail(value = "The deltas equal those of a rewrite", withExceptions = AssertionError.class)
    void marksNoWordInASentenceThatSharesNoOther() {
        assertThat(BatchScenario.mergeEdits(
                                "Tax is [not >]included.\nB\n",
                                "[Tax is not included.\n>]B\n[>Audits must not disrupt production.\n]C\n")
                        .findMarks())
                .isEmpty();
    }

    @Test
    @ExpectedToFail(value = "The deltas equal those of a rewrite", withExceptions = AssertionError.class)
    void marksNoWordInASentenceThatSharesOnlyModalWords() {
        String word = " shall";
        String clause = "The Seller shall promptly repair any defect and not bill all costs.\n";

        assertThat(BatchScenario.mergeEdits(
                                clause.replace(word, "[" + word + ">]") + "B\n",
                                "[" + clause + ">]B\n[>Audits shall not occur on any holiday.\n]C\n")
                        .findMarks())
                .isEmpty();
    }

    @Test
    void marksADeletedWordInAWhollyRewrittenSentence() {
        assertThat(BatchScenario.mergeEdits(
                                "Tax is [not >]included.\nB\n",
                                "[Tax is not included.\n>]B\n[>Our prices do not cover VAT.\n]C\n")
                        .findMarks())
                .map(mark -> mark.text() + BatchScenario.listWordings(mark.conflict()))
                .containsExactly("not []");
    }

    @Test
    @ExpectedToFail(value = "The deltas equal those of a rewrite", withExceptions = AssertionError.class)
    void marksNoWordInAnUnrelatedSentenceThatSharesAnother() {
        assertThat(BatchScenario.mergeEdits(
                                "Tax is [not >]included.\nB\n",
                                "[Tax is not included.\n>]B\n[>An audit is brief and not public.\n]C\n")
                        .findMarks())
                .isEmpty();
    }

    @Test
    @ExpectedToFail(value = "The deltas equal those of an unrelated sentence", withExceptions = AssertionError.class)
    void marksADeletedFunctionWordInAWhollyRewrittenSentence() {
        assertThat(BatchScenario.mergeEdits(
                                "Pay rent [and >]tax.\nB\n",
                                "[Pay rent and tax.\n>]B\n[>Lease and duty fall due.\n]C\n")
                        .findMarks())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "Tax shall [not >]be included., Our prices do not include VAT., not",
        "Tax shall [not >]be included., Our prices do not cover tax., not",
        "Tax shall [not >]be included., Our prices shall not cover VAT., not",
        "Tax is [never >]included., Our prices will never cover VAT., never",
        "Pay rent [and >]tax in May., Lease and duty fall due in spring., and"
    })
    void marksADeletedWordInARewrite(String deletion, String rewrite, String expected) {
        String sentence = deletion.replace("[", "").replace(">]", "");

        assertThat(BatchScenario.mergeEdits(deletion + "\nB\n", "[" + sentence + "\n>]B\n[>" + rewrite + "\n]C\n")
                        .findMarks())
                .map(mark -> mark.text() + BatchScenario.listWordings(mark.conflict()))
                .containsExactly(expected + " []");
    }

    @ParameterizedTest
    @CsvSource({
        "Audits are limited to business hours., 0",
        "Audits of the Buyer are limited to the premises., 1",
        "Each month the carrier hands over to Acme what it made., 1",
        "Goods go to its plant when the Seller delivers., 1"
    })
    void marksADeletedFunctionWordOnlyInASentenceThatSharesAnother(String sentence, int expectedCount) {
        assertThat(BatchScenario.mergeEdits(
                                "The Seller delivers the Goods of the Buyer [to >]Acme.\nB\n",
                                "[The Seller delivers the Goods of the Buyer to Acme.\n>]B\n[>" + sentence + "\n]C\n")
                        .findMarks())
                .hasSize(expectedCount);
    }

    @Test
    void marksNoWordElsewhereIfItsSentenceWasMovedWithoutIt() {
        assertThat(BatchScenario.mergeEdits(
                                "Sales tax is [not >]included here.\nB\n",
                                "[Sales tax is not included here.\n>]B\n[>Sales tax is included here.\n]C\n[>It is not due.\n]D\n")
                        .findMarks())
                .isEmpty();
    }

    @Test
    void marksOnlyTheLikeliestOccurrenceOfADeletedWord() {
        var scenario = BatchScenario.mergeEdits(
                "The Seller is [not >]liable for any indirect loss.\nB\n",
                "[The Seller is not liable for any indirect loss.\n>]B\n[>Notices do not count for these purposes. "
                        + "Both suppliers are not liable where damages were unforeseeable.\n]C\n");

        assertThat(scenario.findMarks())
                .map(mark -> mark.conflict().start())
                .containsExactly(scenario.getHead().getText().indexOf("not liable"));
    }

    @Test
    void takesNoCommaForAShortMoveOfHiddenText() {
        var scenario = BatchScenario.mergeEdits("[x>]It shall pay[>,] now.\n", "[x>]It shall pay now.\n");

        assertThat(DeletedWordPropertyTest.findMarks(scenario, Originals.NO_READABLE_SEQ))
                .isEmpty();
    }

    @Test
    void marksAShortMoveOfHiddenTextByItsLength() {
        var scenario = BatchScenario.mergeEdits(
                "It shall [promptly >]pay the price today.\n",
                "It shall [promptly >]pay the price [>promptly ]today.\n");

        assertThat(DeletedWordPropertyTest.findMarks(scenario, Originals.NO_READABLE_SEQ))
                .map(StoredMark::text)
                .containsExactly("promptly ");
    }
}
