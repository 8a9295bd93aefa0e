package dev.lattice.sequencer.conflict;

import static dev.lattice.sequencer.conflict.BatchScenario.parseEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wording may get other neighbors than its author saw, by a move or by a third user's concurrent deletion. */
class FusedChoiceTest {
    @ParameterizedTest
    @CsvSource({"'500', 4-13", "'300 ', ''"})
    void marksAChosenWordingOnlyIfItFusesWithAWord(String wording, String expected) {
        var fixture = new MarkFixture("Pay 500300 Seller\n");
        var wordings = List.of(MarkFixture.createWording("alice", "500"), MarkFixture.createWording("bob", "300 "));
        var conflict = new Conflict(7, 1, 4, 11, List.of("bob", "alice"), wordings);
        fixture.runRound(List.of(new StoredMark(conflict, false, true, "500300 ", "500300 ")), List.of());

        fixture.logEdit("bob", parseEdit("Pay [500300 >" + wording + "]"));

        assertThat(String.join(
                        ",",
                        fixture.listConflicts("").stream()
                                .map(open -> open.start() + "-" + open.end())
                                .toList()))
                .isEqualTo(expected);
    }
}
