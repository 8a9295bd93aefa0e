package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Carol inserts {@code X} before {@code Buyer} on a screen that is older than the replay margin of the next owner, and deletes that word
 * on a later one. Bob's concurrent deletion of {@code Buyer} hides from the log on which side of that word the insert was.
 */
class MissingScreensTest {
    private static final int KEY_COUNT = 300;
    private static final long SCREEN_SEQ = 1 + KEY_COUNT;

    private final MemoryLog log = new MemoryLog("The Buyer pays\n\n");

    @Test
    void marksARevertedDeletionFromAScreenWithAnOlderPendingEdit() {
        appendPendingInsert();
        appendRestoredWord();
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());

        appendOverriddenDeletion();

        assertThat(formatHead(detector)).startsWith("The X [Buyer] pays|");
    }

    @Test
    void marksReturningTextThatAnEntryWithAnOlderPendingEditHasDeleted() {
        appendPendingInsert();
        appendOverriddenDeletion();
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());

        appendRestoredWord();

        assertThat(formatHead(detector)).startsWith("The X [Buyer] pays|");
    }

    @Test
    void marksAnEditWithoutAReplayIfThePendingScreenIsBeyondTheLimit() {
        appendPendingInsert();
        long seq = log.getHeadSeq();
        var detector = Detectors.createDetector(log, Checkpoint.createEmpty(seq), seq, 100, 0);

        log.appendEdit(
                "carol",
                Delta.insertAt(0, "If "),
                Declaration.createPlain(SCREEN_SEQ, SCREEN_SEQ, OutlineCodec.encode(Delta.insertAt(0, "If "))));

        assertThat(formatHead(detector)).startsWith("[If ");
        assertThat(log.visitedCount).isLessThan(100);
    }

    @Test
    void replaysNoScreenThatOnlyAPendingEditOfAPendingEditNeeds() {
        for (int index = 0; index < 5000; index++) {
            appendDelayedKey(index);
        }
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());

        for (int index = 0; index < 2 * KEY_COUNT; index++) {
            appendDelayedKey(index);
            detector.advanceTo(log, log.getHeadSeq());
        }

        assertThat(log.visitedCount).isLessThan(8 * KEY_COUNT);
    }

    /** Each user always has pending edits. */
    private void appendDelayedKey(int index) {
        long screenSeq = Math.max(1, log.getHeadSeq() - KEY_COUNT);
        log.appendEdit(
                "user" + index % 100, Delta.insertAt(0, "e"), Declaration.createPlain(screenSeq, screenSeq, null));
    }

    private void appendPendingInsert() {
        for (int index = 0; index < KEY_COUNT; index++) {
            long seq = log.getHeadSeq();
            log.appendEdit("dave", Delta.insertAt(log.getLength() - 1, "e"), Declaration.createPlain(seq, seq, null));
        }
        log.appendEdit("bob", Delta.deleteAt(4, 5), Declaration.createPlain(SCREEN_SEQ, SCREEN_SEQ, null));
        Delta insert = Delta.insertAt(4, "X ");
        log.appendEdit("carol", insert, Declaration.createPlain(1, 1, OutlineCodec.encode(insert)));
    }

    private void appendOverriddenDeletion() {
        log.appendEdit(
                "carol",
                Delta.EMPTY,
                Declaration.createPlain(SCREEN_SEQ, SCREEN_SEQ, OutlineCodec.encode(Delta.deleteAt(6, 5))));
    }

    /** Bob has seen Carol's insert, and no later entry. */
    private void appendRestoredWord() {
        var source = new Source(0, false, Address.inVersion(SCREEN_SEQ, 4, 5));
        log.appendEdit(
                "bob",
                Delta.insertAt(6, "Buyer"),
                Declaration.createPlain(log.getHeadSeq(), SCREEN_SEQ + 2, null)
                        .withReferences(References.fromSources(List.of(source))));
    }

    private String formatHead(ConflictDetector detector) {
        detector.advanceTo(log, log.getHeadSeq());
        return MemoryLog.formatConflicts(log.getText(), detector.listConflicts());
    }
}
