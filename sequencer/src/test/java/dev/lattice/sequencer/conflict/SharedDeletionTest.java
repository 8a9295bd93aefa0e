package dev.lattice.sequencer.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.store.StoredMark;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Users "them" and "me" have deleted the same short text at once, and text is then inserted. */
class SharedDeletionTest {
    /** {@code laterEdits} are separated by semicolons, and each starts with its user. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "It shall [not >]pay.|It shall [not >]pay.|them:It shall [>not ]|not",
                "It shall [not >]pay.|It shall [not >]pay.|me:It shall [>not ]|not",
                "It [shall not >]pay.|It shall [not >]pay.|them:It [>shall not ]|not",
                "It shall [not >]pay.|It [shall not >]pay.|me:It [>shall not ]|not",
                "It [shall not >]pay.|It shall [not >]pay.|me:It [>not ]|not",
                "It [shall not >must ]pay.|It shall [not >]pay.|them:It [must >shall not ]|not",
                "For [24 months>] only.|For [24 months>] only.|me:For [>24 months]|24 months",
                "It is [un>]limited.|It is [un>]limited.|me:It is [>un]|un",
                "Pay 25[0>] now.|Pay 25[0>] now.|them:Pay 25[>0]|0",
                "Pay 2[50>] now.|Pay 25[0>] now.|them:Pay 2[>50]|50",
                "[>So ]it shall [not >]pay.|it [shall>will] [not >]pay.|them:So it will [>not ]|not",
                "It shall [not >]pay.|It shall [not >]pay.|carol:[>So ];me:So It shall [>not ]|not",
                "It shall [not >]pay.|It shall [not >]pay.|me:It shall [>x];me:It shall [x>];me:It shall [>not ]|not",
                // The mark of the cut covers the word.
                "It [shall not be >]liable.|It shall [not >]be liable.|them:It [>shall not be ]|shall not be",
                // The undo of one of several steps.
                "[It shall not be >]so.|It [shall not >]be so.|them:[>not be ]|not",
                "[It shall not be >]so.|It [shall not >]be so.|them:[>It shall ]|shall",
                "It [shall not be >]so.|It [shall not be >]so.|them:It [>not ]|not",
                "It [shall not be >]so.|It [shall not be >]so.|them:It [>not really ]|",
                // An adjacent deletion, and its undo.
                "Pay [the >]the fee.|Pay [the >]the fee.|me:Pay [the fee>];me:Pay [>the fee]|",
                "It shall [not >]note.|It shall [not >]note.|me:It shall [note>];me:It shall [>note];me:It shall [>not ]|not",
                "It is [a >]fee.|It is [a >]fee.|me:It is [>a];me:It is a[>l]|",
                "It is [a >]fee.|It is [a >]fee.|me:It is [>a ]|a",
                "It shall [not >]pay.|It shall [not >]pay.|me:[It shall pay>He does not owe]|",
                // A redo.
                "It shall [not >]pay.|It shall [not >]pay.|me:It shall [>not ];me:It shall [not >]|",
                "It shall [not >]pay.|It shall [not >]pay.|me:It shall pay[> or not]|",
                "It shall [not >]pay.|It shall [not >]pay.|carol:It shall [>not ]|",
                "It shall [not >]pay.|It shall [not >]pay.|me:It shall [>notably ]|",
                "It shall [not >]pay.|It shall [not >]pay.|me:It shall [>n];me:It shall n[>o];me:It shall no[>t]|",
                "It shall [not >]pay.|It shall [not >]pay.|me:It shall [>deliver the goods, whether or not they are due, and ]|",
                "It shall [ >]pay.|It shall [ >]pay.|me:It shall [> ]|",
                "Pay 25[0>] now.|Pay 25[0>] now.|me:Pay 2[5>];me:Pay 2[>0]|",
                "Pay 25[0>] now.|Pay 25[0>] now.|me:Pay 25[>5];me:Pay 25[>0]|"
            })
    void marksOnlyAnUndo(String theirs, String mine, String laterEdits, @Nullable String expected) {
        BatchScenario scenario = BatchScenario.mergeEdits(theirs + "\n", mine + "\n");
        OriginalChecker.Result result = new OriginalChecker()
                .checkOriginals(
                        scenario.createReader(),
                        scenario.createCheck(scenario.encodeOriginal()),
                        1,
                        BatchScenario.createMeter());
        List<StoredMark> marks = new ArrayList<>(result.marks());
        marks.addAll(result.undoMarks());
        for (String edit : laterEdits.split(";", -1)) {
            String[] fields = edit.split(":", 2);
            scenario.logRemoteEdit(fields[0], BatchScenario.parseEdit(fields[1]));
        }

        var table = new MarkTable();
        table.updateMarks(scenario.createReader(), scenario.versions.size(), marks, List.of());

        assertThat(table.listConflicts(""))
                .map(conflict -> scenario.getHead().getText(conflict.start(), conflict.end()))
                .isEqualTo(expected == null ? List.of() : List.of(expected));
    }

    @Test
    @ExpectedToFail(value = "The first key equals the undo", withExceptions = AssertionError.class)
    void marksNoTypedNumberThatStartsWithTheDeletedDigit() {
        marksOnlyAnUndo("In [5>] days.", "In [5>] days.", "me:In [>5];me:In 5[>0]", null);
    }

    @Test
    @ExpectedToFail(value = "The insert may be the undo of one of several steps", withExceptions = AssertionError.class)
    void marksNoNewTextThatStartsWithADeletedWord() {
        marksOnlyAnUndo("Ship [the goods >]now.", "Ship [the goods >]now.", "me:Ship [>goods and parts ]", null);
    }

    @Test
    @ExpectedToFail(
            value = "The first undo's own mark has replaced that of the shared deletion",
            withExceptions = AssertionError.class)
    void marksTheOtherUsersUndoAfterARedo() {
        var fixture = new MarkFixture("It shall not pay.\n");
        fixture.logEdit("alice", Delta.deleteAt(3, 13));
        fixture.runRound(List.of(createMark(SharedDeletion.createId(new SplittableRandom(1)), 3)), List.of());
        fixture.logEdit("alice", Delta.insertAt(3, "not pay"));
        fixture.runRound(List.of(), List.of());
        var undoMark = new Conflict(7, 3, 3, 10, List.of("alice", "bob"), List.of());
        fixture.runRound(List.of(StoredMark.withoutText(undoMark)), List.of());
        fixture.logEdit("alice", Delta.deleteAt(3, 7));

        fixture.logEdit("bob", Delta.insertAt(3, "shall not "));

        assertThat(fixture.listConflicts("")).isNotEmpty();
    }

    @Test
    void staysEndedAfterARestore() {
        var fixture = new MarkFixture("It shall not pay.\n");
        fixture.logEdit("alice", Delta.deleteAt(9, 4));
        fixture.runRound(List.of(createMark(1, 9)), List.of());
        fixture.logRestore(1, Delta.insertAt(9, "not "));
        assertThat(fixture.listConflicts("")).isEmpty();
    }

    @Test
    void opensAfterAReload() {
        var fixture = new MarkFixture("It shall not pay.\n");
        fixture.logEdit("alice", Delta.deleteAt(9, 4));
        fixture.runRound(List.of(createMark(1, 9)), List.of());
        fixture.discardTable();
        fixture.logEdit("bob", Delta.insertAt(9, "not "));

        assertThat(fixture.listConflicts("")).map(Conflict::start).containsExactly(9);
    }

    @Test
    void keepsAnotherConflictWhenItsMarkIsRetracted() {
        long id = SharedDeletion.createId(new SplittableRandom(1));
        var fixture = new MarkFixture("It shall not pay.\n");
        fixture.logEdit("alice", Delta.deleteAt(9, 4));
        fixture.runRound(List.of(createMark(id, 9)), List.of());
        fixture.logEdit("bob", Delta.insertAt(9, "not "));
        assertThat(fixture.listConflicts("")).map(Conflict::id).containsExactly(id);
        var conflict = new Conflict(7, 3, 9, 12, List.of("alice", "bob"), List.of());

        fixture.runRound(List.of(StoredMark.withoutText(conflict)), List.of());
        fixture.runRound(List.of(), List.of(id));

        assertThat(fixture.listConflicts("")).map(Conflict::id).containsExactly(7L);
    }

    @Test
    void evictsNoResolvedConflict() {
        var fixture = new MarkFixture("300500" + " ".repeat(200) + "\n");
        var conflict = new Conflict(1000, 1, 0, 6, List.of("alice", "bob"), List.of());
        fixture.runRound(List.of(StoredMark.withoutText(conflict)), List.of());
        fixture.logEdit("alice", Delta.builder().insert("7").delete(6).build());
        List<StoredMark> marks = new ArrayList<>();
        for (int index = 0; index < SharedDeletion.MAX_COUNT + 5; index++) {
            marks.add(createMark(2000 + index, 10 + index));
        }

        assertThat(fixture.runRound(marks, List.of()).deletedIds()).hasSize(5).doesNotContain(conflict.id());
    }

    private static StoredMark createMark(long id, int index) {
        return new SharedDeletion(index, "not", 4, List.of("alice", "bob"), 2, 2).createMark(id, 2);
    }
}
