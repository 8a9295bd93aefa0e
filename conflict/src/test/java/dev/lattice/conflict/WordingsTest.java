package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Wordings that a conflict must not offer. */
class WordingsTest {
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
    void restoresNoWordingOfAnEarlierCheckpointThatIsNoLongerOffered() {
        var script = new Script(Scenario.CONTRACT, false).mergeAmounts();
        SimulatedOwner owner = script.owner;
        owner.detector.exportCheckpoint();
        assertThat(script.formatResult()).endsWith("(a='300' b='500')");
        // The passage keeps its checksum, but its right neighbor gets an ID that neither screen has.
        script.replace(script.a, " USD", "")
                .save()
                .replace(script.a, "{}\nTwo", " EUR")
                .save();
        String expected = "One|Buyer shall not pay [%s] EUR|Two|End ()".formatted(script.getMergedAmount());
        assertThat(script.formatResult()).isEqualTo(expected);

        owner.detector = ConflictDetector.restore(owner.log, owner.detector.exportCheckpoint());

        assertThat(script.formatResult()).isEqualTo(expected);
    }
}
