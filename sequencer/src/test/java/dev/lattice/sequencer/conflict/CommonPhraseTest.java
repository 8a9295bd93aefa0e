package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.sequencer.store.StoredMark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void marksNoWordWithFewerThanThreeEqualWordsOnEachSide() {
        assertThat(BatchScenario.mergeEdits("A\nGoods are packed in [accordance >]", REPLACEMENT)
                        .findMarks())
                .isEmpty();
    }
}
