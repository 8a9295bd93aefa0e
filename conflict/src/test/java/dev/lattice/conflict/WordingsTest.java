package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Wordings that a conflict must not offer. */
class WordingsTest {
    private static final String EQUAL_CONFLICTS = "shall [not ]days|Two|the [not ]due|End (a='not ' b='') ()";

    @Test
    void offersNoWordingFromTheResultOfARepair() {
        var script = new Script("days, of\nwithin a\n", false);
        script.move(script.a, "days, ", "{}within")
                .replace(script.a, "of\ndays", "pay")
                .move(script.b, "days, ", "{}within")
                .save();

        assertThat(script.formatResult()).isEqualTo("[paydays, ]within a (b='of|days, ')");
    }

    @Test
    void restoresNoWordingThatIsNoLongerOffered() {
        var script = new Script(Scenario.CONTRACT, false).mergeAmounts();
        SimulatedOwner owner = script.owner;
        assertThat(script.formatResult()).endsWith("(a='300' b='500')");
        // The passage keeps its checksum, but its right neighbor gets an ID that neither screen has.
        script.replace(script.a, " USD", "")
                .save()
                .replace(script.a, "{}\nTwo", " EUR")
                .save();
        String expected = "One|Buyer shall not pay [%s] EUR|Two|End ()".formatted(script.getMergedAmount());
        assertThat(script.formatResult()).isEqualTo(expected);

        restoreDetector(owner);

        assertThat(script.formatResult()).isEqualTo(expected);
    }

    @Test
    void offersTheSameWordingsAfterAnEditBesideThePassageIfASegmentHasEndedBefore() {
        var whole = new Script(Scenario.CONTRACT, false).mergeAmounts();
        var segmented = new Script(Scenario.CONTRACT, false).mergeAmounts();
        segmented.owner.detector.endSegment();

        for (Script script : List.of(whole, segmented)) {
            script.strike(script.a, script.getMergedAmount()).save();
        }

        assertThat(segmented.formatResult()).endsWith("(a='300' b='500')").isEqualTo(whole.formatResult());
    }

    @Test
    void offersNoWordingOfAnotherOpenConflictWithEqualText() {
        Script script = createEqualConflicts();

        restoreDetector(script.owner);

        assertThat(script.formatResult()).isEqualTo(EQUAL_CONFLICTS);
    }

    @Test
    void offersNoWordingOfAnEndedConflictWithEqualText() {
        Script script = createEqualConflicts();
        restoreDetector(script.owner);

        script.keep(script.a).save();

        assertThat(script.formatResult()).isEqualTo("shall not days|Two|the [not ]due|End ()");
    }

    /** The same two hunks cause both conflicts. */
    private static Script createEqualConflicts() {
        var script = new Script("shall not days\nTwo\nthe a\nEnd\n", true);
        script.move(script.b, "not ", "the {}a")
                .replace(script.b, "not {a}", "due")
                .replace(script.a, "shall not days\n", "")
                .undo(script.a)
                .save();
        assertThat(script.formatResult()).isEqualTo(EQUAL_CONFLICTS);
        return script;
    }

    private static void restoreDetector(SimulatedOwner owner) {
        owner.detector = ConflictDetector.restore(owner.log, Detectors.exportCheckpoint(owner.detector));
    }
}
