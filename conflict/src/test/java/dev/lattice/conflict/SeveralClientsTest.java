package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.ReadableVersions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Edits of tabs and of HTTP callers, which the simulated editors do not make. */
class SeveralClientsTest {
    @Test
    void movesAMarkWithALineThatAnotherTabPastesAtOnce() {
        var log = new MemoryLog("One\nPay 300500 now.\nEnd\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        detector.addMark(log, new Conflict(7, 1, 8, 14, List.of("alice"), List.of()), Set.of());
        log.appendEdit("bob", Delta.deleteAt(4, 16), Declaration.createPlain(1, 1, null));
        Declaration paste = Declaration.createPlain(2, 1, null)
                .withReferences(References.fromSources(List.of(new Source(0, true, Address.inVersion(1, 4, 16)))));
        log.appendEdit(new LoggedEdit(
                3,
                "bob",
                "second-tab",
                1,
                0,
                Delta.insertAt(4, "Pay 300500 now.\n"),
                paste,
                List.of(),
                ReadableVersions.ALL));

        assertThat(formatHead(log, detector)).isEqualTo("One|Pay [300500] now.|End");
    }

    @Test
    void marksAPasteWhoseCutAnotherTabHasNotSaved() {
        var log = new MemoryLog("Pay now.\nEnd\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        Declaration paste = Declaration.createPlain(1, 1, null)
                .withReferences(
                        References.fromSources(List.of(new Source(0, false, new Address(1, 2, "first-tab", 0, 8)))));
        log.appendEdit("bob", Delta.insertAt(9, "Pay now\n"), paste);

        assertThat(formatHead(log, detector)).isEqualTo("Pay now.|[Pay now|]End");
    }

    @Test
    void marksNoLongWordBecauseOfUnseenTextElsewhere() {
        var log = new MemoryLog("See  now.\nEnd\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        log.appendEdit("alice", Delta.insertAt(10, "The "), null);
        log.appendEdit("bob", Delta.insertAt(4, "x".repeat(50)), Declaration.createPlain(2, 1, null));

        assertThat(formatHead(log, detector)).doesNotContain("[");
    }

    @Test
    void marksTheLineBreakThatTakesALineFormatFromACallerWithoutProofOfItsBase() {
        var log = new MemoryLog("Fees\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        Delta enter = Delta.insertAt(4, "\n");
        log.appendEdit("alice", enter, null);
        Delta heading = Delta.builder()
                .retain(4)
                .retain(1, Attributes.of("block", "h1"))
                .build();
        Delta logged = enter.transformSubmitted(heading, false);
        log.appendEdit("bob", logged, Declaration.derive(1, 1).toLogged(heading, logged, false, ReadableVersions.NONE));

        assertThat(formatHead(log, detector)).isEqualTo("Fees[|]");
    }

    @Test
    void keepsTheMarkOfAWordThatFourClientsMergeWhenTheSpaceBeforeItIsReplaced() {
        var log = new MemoryLog("Payfee\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        for (String user : List.of("alice", "bob", "carol")) {
            log.appendEdit(user, Delta.insertAt(6, "s"), null);
        }
        log.appendEdit("dave", Delta.insertAt(3, " "), Declaration.createPlain(1, 1, null));
        log.appendEdit("erin", Delta.builder().retain(3).insert("\n").delete(1).build(), null);

        assertThat(formatHead(log, detector)).contains("feesss]");
    }

    @Test
    void marksAWordThatIsSplitOffTextWhichTwoUnseenDeletionsHaveJoined() {
        var log = new MemoryLog("USD\n\nmaybe\n");
        ConflictDetector detector = ConflictDetector.create(log, 1);
        log.appendEdit("carol", Delta.deleteAt(4, 1), null);
        log.appendEdit("alice", Delta.deleteAt(3, 1), Declaration.createPlain(1, 1, null));
        assertThat(formatHead(log, detector)).isEqualTo("[USDmaybe]");
        OpenConflict conflict = detector.listConflicts().get(0);
        assertThat(detector.dismissConflict(conflict.id(), 3)).isTrue();
        log.appendEdit("bob", Delta.insertAt(6, " "), Declaration.createPlain(3, 1, null));

        assertThat(formatHead(log, detector)).startsWith("[USDmay");
    }

    private static String formatHead(MemoryLog log, ConflictDetector detector) {
        detector.advanceTo(log, log.getHeadSeq());
        return MemoryLog.formatConflicts(log.getText(), detector.listConflicts());
    }
}
