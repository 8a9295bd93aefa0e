package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

    @ParameterizedTest
    @CsvSource({"carol, 'is '", "carol, 'is hereby '", "alice, 'is hereby '"})
    void marksAFormattedWordThatWasCutNextToAnotherDeletion(String otherUser, String otherText) {
        var scenario = new BatchScenario("It " + otherText + "solely owes.\n");
        scenario.addLocalEdit(Delta.builder()
                .retain(3 + otherText.length())
                .retain(6, Attributes.of("strike", true))
                .build());
        scenario.logRemoteEdit(otherUser, Delta.deleteAt(3, otherText.length()));
        scenario.logRemoteEdit("alice", Delta.deleteAt(3, 7));
        scenario.logLocalEdit();
        List<StoredMark> marks = scenario.findAllMarks();
        scenario.logRemoteEdit("alice", Delta.insertAt(3, "solely "));

        var table = new MarkTable();
        table.updateMarks(scenario.createReader(), 5, marks, List.of());

        assertThat(table.listConflicts("")).map(Conflict::start).containsExactly(3);
    }

    @Test
    void marksAFormattedWordThatWasCutNextToAnotherDeletionAndPastedBeforeTheFormat() {
        var scenario = new BatchScenario(
                "The Supplier shall promptly deliver all goods ordered by the Buyer.\nAn unchanged line.\nLast: .\n");
        scenario.addLocalEdit(Delta.builder()
                .retain(19)
                .retain(8, Attributes.of("strike", true))
                .build());
        scenario.logRemoteEdit("alice", Delta.deleteAt(13, 6));
        scenario.logRemoteEdit("alice", Delta.deleteAt(13, 8));
        scenario.logRemoteEdit("alice", Delta.insertAt(79, "promptly"));
        scenario.logLocalEdit();

        var table = new MarkTable();
        table.updateMarks(scenario.createReader(), 5, scenario.findAllMarks(), List.of());

        assertThat(table.listConflicts("")).map(Conflict::start).containsExactly(79);
    }

    /** The composed edits of the user who moves the word have neither that cut nor that paste alone. */
    @ParameterizedTest
    @CsvSource({"false, 0, ' too'", "false, 3, ''", "true, 0, ' too'", "true, 3, ''", "true, 3, ' too'"})
    void marksAFormattedWordThatIsPastedWithinTheBatch(boolean isMoveLate, int adjacentLength, String typedText) {
        var scenario = new BatchScenario("It is solely owed.\nAn unchanged line.\nLast: .\n");
        Delta format = Delta.builder()
                .retain(6)
                .retain(6, Attributes.of("strike", true))
                .build();
        int pasteIndex = 38 - adjacentLength;
        List<Delta> move = Stream.of(
                        Delta.deleteAt(6, 6),
                        Delta.deleteAt(6 - adjacentLength, adjacentLength),
                        Delta.insertAt(pasteIndex, "solely"),
                        Delta.insertAt(pasteIndex + 6, typedText))
                .filter(edit -> !edit.isEmpty())
                .toList();
        (isMoveLate ? move : List.of(format)).forEach(scenario::addLocalEdit);
        (isMoveLate ? List.of(format) : move).forEach(edit -> scenario.logRemoteEdit("alice", edit));
        while (scenario.hasPendingEdit()) {
            scenario.logLocalEdit();
        }

        var table = new MarkTable();
        table.updateMarks(scenario.createReader(), scenario.versions.size(), scenario.findAllMarks(), List.of());

        assertThat(table.listConflicts("")).map(Conflict::start).containsExactly(pasteIndex);
    }
}
