package dev.lattice.sequencer.conflict;

import static dev.lattice.sequencer.conflict.BatchScenario.parseEdit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reopensAConflictThatALaterOneHasReplaced(boolean isLaterOneFirst) {
        fixture.logEdit("alice", parseEdit("Pay [24>300500]"));
        fixture.logEdit("carol", parseEdit("Pay 300[>x]"));
        var wordings = List.of(MarkFixture.createWording("carol", "x24"));
        var later = new Conflict(8, 3, 4, 11, List.of("carol", "alice", "bob"), wordings);
        if (!isLaterOneFirst) {
            addMark(7, 2, 4, 10);
        }
        fixture.runRound(List.of(new StoredMark(later, false, true, "300x500", "300x500")), List.of());
        if (isLaterOneFirst) {
            addMark(7, 2, 4, 10);
        }
        assertThat(listRanges()).containsExactly("4-11");
        fixture.logEdit("carol", parseEdit("Pay [300x500>x24]"));
        assertThat(listRanges()).isEmpty();

        fixture.logRestore(2, parseEdit("Pay [x24>300500]"));

        assertThat(listRanges()).containsExactly("4-10");
    }

    @Test
    void reopensAPartOfAWordThatARestoreBringsBackBetweenOtherText() {
        fixture.logEdit("alice", parseEdit("Pay 24 [>semi]"));
        addMark(7, 2, 7, 11, MarkFixture.createWording("bob", ""));
        fixture.logEdit("carol", parseEdit("Pay 24 semi[months> annually]"));

        fixture.logRestore(2, parseEdit("Pay 24 [semi annually>semimonths]"));

        assertThat(listRanges()).containsExactly("7-11");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void marksARestoredMergeWhoseRemainderStaysElsewhere(boolean joinsOtherMark) {
        fixture.logEdit("alice", parseEdit("Pay [24>3.5]"));
        addMark(7, 2, 4, 7);
        fixture.logEdit("carol", parseEdit("Pay [3>].[5 months.>]"));
        if (joinsOtherMark) {
            var wordings = List.of(MarkFixture.createWording("dave", "none"));
            var other = new Conflict(8, 3, 4, 5, List.of("dave"), wordings);
            fixture.runRound(List.of(new StoredMark(other, false, true, ".", ".")), List.of());
            fixture.logEdit(
                    "carol",
                    Delta.builder()
                            .retain(4)
                            .retain(1, Attributes.of("bold", true))
                            .build());
        }
        assertThat(listRanges()).containsExactly("4-5");

        fixture.logRestore(2, parseEdit("Pay[> 3.5] [>months]"));

        assertThat(listRanges()).contains("4-7");
    }

    private void typeDigits() {
        fixture.logEdit("alice", parseEdit("Pay 24[>3]"));
        fixture.logEdit("bob", parseEdit("Pay 243[>5]"));
        fixture.advanceClock(1500);
        fixture.logEdit("bob", parseEdit("Pay 2435[>0]"));
        addMark(7, fixture.getSeq(), 4, 9);
    }

    private void addMark(long id, long seq, int start, int end, Conflict.Wording... wordings) {
        var conflict = new Conflict(id, seq, start, end, List.of("alice", "bob"), List.of(wordings));
        fixture.runRound(List.of(StoredMark.withoutText(conflict)), List.of());
    }

    private List<String> listRanges() {
        fixture.discardTable();
        return fixture.listConflicts("").stream()
                .map(conflict -> conflict.start() + "-" + conflict.end())
                .toList();
    }
}
