package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.sequencer.store.StoredMark;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A late edit has changed a clause that was deleted long before, and a third user pastes that clause. */
class AwaitedPasteTest {
    private static final String CLAUSE = "Our lowest price is 4711 net.\n";

    /** Version 2 is the last one with the clause. */
    @ParameterizedTest
    @CsvSource({"false, 2, true", "false, 3, false", "true, 2, true", "true, 3, false"})
    void opensOnlyForAUserWhoMayReadTheClause(boolean isFormat, long firstReadableSeq, boolean expected) {
        var scenario = new BatchScenario(CLAUSE + "End\n");
        DeltaBuilder edit = Delta.builder().retain(11);
        scenario.addLocalEdit((isFormat ? edit.retain(5, Attributes.of("bold", true)) : edit.delete(6)).build());
        scenario.logRemoteEdit("alice", Delta.insertAt(CLAUSE.length() + 3, "."));
        scenario.logRemoteEdit("alice", Delta.builder().delete(CLAUSE.length()).build());
        scenario.logRemoteEdit("alice", Delta.insertAt(4, "\n"));
        scenario.logLocalEdit();
        StoredMark mark = scenario.findAllMarks().get(0);

        scenario.logReadAccess("guest", firstReadableSeq);
        scenario.logRemoteEdit("guest", Delta.insertAt(5, CLAUSE));

        assertThat(MarkTable.advanceMark(scenario.createReader(), mark, 6).isOpen())
                .isEqualTo(expected);
    }
}
