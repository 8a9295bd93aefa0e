package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredMark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A check can run while two users are each in the middle of a sentence. A slash is a newline, and {@code ^} their caret. */
class TwoTypistsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            It is due.^ No tax.  | " Late fees ap"  | 0 | " No set-off i" | 0
            It is due.^ No tax.  | " Late fees ap"  | 7 | " No set-off i" | 0
            It is due.^          | " Late fees ap"  | 7 | " No set-off i" | 0
            Payment^/End         | "/Late fees ap"  | 7 | "/No set-off i" | 0
            It pays the^ now.    | " Seller"        | 0 | " Buyer"        | 1
            It pays the^ now.    | " Seller"        | 3 | " Buyer"        | 1
            It pays the^         | " Seller"        | 3 | " Buyer"        | 1
            Due. ^Buyer may sue. | "No "            | 0 | "Each "         | 1
            """)
    void marksOnlyWithinASentence(String base, String theirKeys, int seenCount, String mine, int expectedCount) {
        assertThat(mergeTyping(base, theirKeys, seenCount, mine).findMarks()).hasSize(expectedCount);
    }

    @Test
    void marksNoSentencesOfWhichTheBaseHasBothFirstKeys() {
        var scenario = new BatchScenario("Due. No tax.\n");
        scenario.logBaseEdit("them", Delta.insertAt(4, " "));
        scenario.logBaseEdit("me", Delta.insertAt(4, " "));
        scenario.addLocalEdit(Delta.insertAt(5, "Late fees ap"));
        scenario.logRemoteEdit("them", Delta.insertAt(6, "N"));
        scenario.logLocalEdit();

        assertThat(scenario.findMarks()).isEmpty();
    }

    @Test
    void marksNoInsertsThatCompleteTwoFusedBeginnings() {
        var scenario = new BatchScenario("The price is due.\n");
        scenario.logBaseEdit("them", Delta.insertAt(0, "La"));
        scenario.logBaseEdit("me", Delta.insertAt(2, "No"));
        scenario.addLocalEdit(Delta.insertAt(4, " set-off is allowed. "));
        scenario.logRemoteEdit("them", Delta.insertAt(2, "te fees apply. "));
        scenario.logLocalEdit();

        assertThat(scenario.findMarks()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"4.,5.", "4.1.,4.2.", "Section 4.,Section 5.", "Mr.,Dr."})
    void marksTwoLabelsAtOneIndex(String theirs, String mine) {
        String template = "Fees\n[>%s ]The Buyer pays.\n";

        assertThat(BatchScenario.mergeEdits(template.formatted(theirs), template.formatted(mine))
                        .findMarks())
                .hasSize(1);
    }

    @Test
    void marksWholeEditsThatEachPrefixTheNextSentence() {
        assertThat(BatchScenario.mergeEdits("Due.[> No] Buyer may sue.\n", "Due.[> Each] Buyer may sue.\n")
                        .findMarks())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            "ply. "         | "s allowed. " | false
            "ply./"         | "s allowed./" | false
            "ply "          | "s allowed. " | true
            "ply. Then"     | "s allowed. " | true
            "ply. And so. " | "s allowed."  | true
            """)
    void endsTheMarkOfTypistsBeforeAParagraphWhenBothSentencesAreComplete(
            String theirRest, String myRest, boolean isOpen) {
        var scenario = mergeTyping("Fees/^The price is due.", "Late fees ap", 0, "No set-off i");
        StoredMark mark = scenario.findMarks().get(0);

        typeAfter(scenario, "them", "fees ap", theirRest);
        byte[] record = new LogRecord.ConflictReport("contract", advanceMark(scenario, mark)).encode();
        typeAfter(scenario, "me", "set-off i", myRest);

        StoredMark reloaded = ((LogRecord.ConflictReport) LogRecord.decode(record)).mark();
        assertThat(advanceMark(scenario, reloaded).isOpen()).isEqualTo(isOpen);
    }

    private static StoredMark advanceMark(BatchScenario scenario, StoredMark mark) {
        return MarkTable.advanceMark(scenario.createReader(), mark, scenario.versions.size());
    }

    private static void typeAfter(BatchScenario scenario, String user, String prefix, String keys) {
        int index = scenario.getHead().getText().indexOf(prefix) + prefix.length();
        for (String key :
                keys.replace('/', '\n').chars().mapToObj(Character::toString).toList()) {
            scenario.logRemoteEdit(user, Delta.insertAt(index++, key));
        }
    }

    /** The base has the first {@code seenCount} of {@code theirKeys}, and {@code mine} follows those. */
    private static BatchScenario mergeTyping(String base, String theirKeys, int seenCount, String mine) {
        int index = base.indexOf('^');
        String keys = theirKeys.replace('/', '\n');
        var scenario = new BatchScenario(base.replace("^", "").replace('/', '\n') + "\n");
        for (int count = 0; count < seenCount; count++) {
            scenario.logBaseEdit("them", Delta.insertAt(index + count, keys.substring(count, count + 1)));
        }
        scenario.addLocalEdit(Delta.insertAt(index + seenCount, mine.replace('/', '\n')));
        for (int count = seenCount; count < keys.length(); count++) {
            scenario.logRemoteEdit("them", Delta.insertAt(index + count, keys.substring(count, count + 1)));
        }
        scenario.logLocalEdit();
        return scenario;
    }
}
