package dev.lattice.sequencer.conflict;

import static dev.lattice.sequencer.conflict.BatchScenario.parseEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.Conflict;
import dev.lattice.sequencer.store.StoredMark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore that changes a part of a passage ends its conflict only if the restored version precedes the merge. */
class PartialRestoreTest {
    private final MarkFixture fixture = new MarkFixture("Pay 24 months.\n");

    @Test
    void endsTheConflictUntilItsVersionIsRestored() {
        fixture.logEdit("alice", parseEdit("Pay [24 >]"));
        fixture.logEdit("bob", parseEdit("Pay [>24 ]"));
        fixture.logEdit("alice", parseEdit("Pay [>24 ]"));
        addMark(7, 4, 4, 16);

        fixture.logRestore(3, parseEdit("Pay [24 >]"));
        assertThat(listRanges()).isEmpty();

        fixture.logRestore(4, parseEdit("Pay [>24 ]"));
        assertThat(listRanges()).containsExactly("4-16");
    }

    @Test
    void endsAConflictOfKeystrokesThatAllFollowTheRestoredVersion() {
        fixture.logEdit("bob", parseEdit("Pay 24 months[>!]"));
        fixture.advanceClock(5000);
        typeDigits();

        fixture.logRestore(2, parseEdit("Pay 24[350>]"));

        assertThat(listRanges()).isEmpty();
    }

    @Test
    void keepsTheConflictIfTheRestoredVersionHasAPartOfTheMerge() {
        typeDigits();

        fixture.logRestore(3, parseEdit("Pay 2435[0>]"));

        assertThat(listRanges()).containsExactly("4-8");
    }

    @Test
    void keepsAConflictThatWasReportedAfterAThirdUsersEdit() {
        fixture.logEdit("alice", parseEdit("Pay [>24 ]"));
        fixture.advanceClock(5000);
        fixture.logEdit("carol", parseEdit("Pay 24 24 [>full ]"));
        addMark(7, 3, 4, 21);

        fixture.logRestore(2, parseEdit("Pay 24 24 [full >]"));

        assertThat(listRanges()).containsExactly("4-16");
    }

    @Test
    void keepsAConflictThatAnEarlierOneHasJoined() {
        fixture.logEdit("alice", parseEdit("Pay [>24 ]"));
        fixture.advanceClock(5000);
        fixture.logEdit("bob", parseEdit("Pay 24 24 [>months ]"));
        addMark(7, 3, 4, 23);
        addMark(8, 2, 4, 9);

        fixture.logRestore(2, parseEdit("Pay 24 24 [months >]"));

        assertThat(listRanges()).containsExactly("4-16");
    }

    private void typeDigits() {
        fixture.logEdit("alice", parseEdit("Pay 24[>3]"));
        fixture.logEdit("bob", parseEdit("Pay 243[>5]"));
        fixture.advanceClock(1500);
        fixture.logEdit("bob", parseEdit("Pay 2435[>0]"));
        addMark(7, fixture.getSeq(), 4, 9);
    }

    private void addMark(long id, long seq, int start, int end) {
        var conflict = new Conflict(id, seq, start, end, List.of("alice", "bob"), List.of());
        fixture.runRound(List.of(StoredMark.withoutText(conflict)), List.of());
    }

    private List<String> listRanges() {
        fixture.discardTable();
        return fixture.listConflicts("").stream()
                .map(conflict -> conflict.start() + "-" + conflict.end())
                .toList();
    }
}
