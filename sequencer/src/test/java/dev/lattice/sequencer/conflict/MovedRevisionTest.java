package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One side pastes a revision over a clause that the other moves. */
class MovedRevisionTest {
    private static final String CLAUSE = "The Buyer shall pay 250 USD. This does not apply to defective goods.";
    private static final String REVISION = CLAUSE.replace("Buyer", "Agent");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offersTheRevisionOnlyAtTheNewPosition(boolean isMoveLate) {
        String move = "Terms\n[" + CLAUSE + "\n>]Risk passes on delivery.\n[>" + CLAUSE + "\n]Signed.\n";
        String revision = "Terms\n[" + CLAUSE + ">" + REVISION + "]\nRisk passes on delivery.\nSigned.\n";
        String mover = isMoveLate ? "me:" : "them:";
        String reviser = isMoveLate ? "them:" : "me:";

        List<List<String>> wordings =
                BatchScenario.mergeEdits(isMoveLate ? revision : move, isMoveLate ? move : revision)
                        .findMarks()
                        .stream()
                        .sorted((first, second) ->
                                first.conflict().start() - second.conflict().start())
                        .map(mark -> BatchScenario.listWordings(mark.conflict()))
                        .toList();

        assertThat(wordings).containsExactly(List.of(mover), List.of(mover + CLAUSE, reviser + REVISION));
    }
}
