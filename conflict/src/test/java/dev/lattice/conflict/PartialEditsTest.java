package dev.lattice.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import dev.lattice.protocol.codec.OutlineCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Carol's change of {@code Buyer} is logged empty, and names a version that is older than the replay margin of the next owner. */
class PartialEditsTest {
    private static final int KEY_COUNT = 300;
    private static final Delta STRIKE =
            Delta.builder().retain(4).retain(5, Attributes.of("strike", true)).build();

    private final MemoryLog log = new MemoryLog("The Buyer pays\n\n");

    @Test
    void marksReturningTextThatLacksAFormatWhichWasLoggedEmpty() {
        appendEmptyFormat();
        ConflictDetector detector = restoreDetector();

        appendDeletionAndUndo();

        assertThat(formatHead(detector)).startsWith("The [Buyer] pays|");
    }

    @Test
    void marksReturningTextWhoseDeletionWasLoggedEmpty() {
        log.appendEdit("alice", Delta.deleteAt(4, 5), Declaration.createPlain(1, 1, null));
        appendKeys();
        appendRestoredText("alice", log.getHeadSeq(), 1);
        appendKeys();
        long cutSeq = log.getHeadSeq();
        log.appendEdit("alice", Delta.deleteAt(4, 5), Declaration.createPlain(cutSeq, cutSeq, null));
        long seenSeq = log.getHeadSeq();
        log.appendEdit("carol", Delta.EMPTY, Declaration.createPlain(1, 1, OutlineCodec.encode(Delta.deleteAt(4, 5))));
        // The new owner has none of the disputes of Carol's entry.
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());

        appendRestoredText("alice", seenSeq, cutSeq);

        assertThat(formatHead(detector)).startsWith("The [Buyer] pays|");
    }

    @Test
    void marksNoOtherReturningText() {
        appendEmptyFormat();
        ConflictDetector detector = restoreDetector();
        long seq = log.getHeadSeq();

        log.appendEdit("bob", Delta.deleteAt(10, 4), Declaration.createPlain(seq, seq - 1, null));
        log.appendEdit("bob", Delta.insertAt(10, "pays"), declareSource(seq - 1, Address.inVersion(seq, 10, 4)));

        assertThat(formatHead(detector)).doesNotContain("[");
    }

    @Test
    void marksReturningTextWithoutAReplayBeyondTheLimit() {
        appendEmptyFormat();
        long seq = log.getHeadSeq();
        var detector = Detectors.createDetector(log, Checkpoint.createEmpty(seq), seq, 100, 0);
        log.visitedCount = 0;

        appendDeletionAndUndo();

        assertThat(formatHead(detector)).startsWith("The [Buyer] pays|");
        assertThat(log.visitedCount).isLessThan(100);
    }

    @Test
    void replaysNoVersionThatOnlyAReplayedEntryNeeds() {
        log.appendEdit("alice", STRIKE, null);
        for (int index = 0; index < 5000; index++) {
            long screenSeq = Math.max(1, log.getHeadSeq() - KEY_COUNT);
            log.appendEdit(
                    "user" + index % 1000,
                    Delta.EMPTY,
                    Declaration.createPlain(screenSeq, screenSeq, OutlineCodec.encode(STRIKE)));
        }
        ConflictDetector detector = ConflictDetector.create(log, log.getHeadSeq());

        appendDeletionAndUndo();

        assertThat(formatHead(detector)).startsWith("The [Buyer] pays|");
        assertThat(log.visitedCount).isLessThan(3 * KEY_COUNT);
    }

    private void appendEmptyFormat() {
        log.appendEdit("alice", STRIKE, Declaration.createPlain(1, 1, null));
        appendKeys();
        log.appendEdit("carol", Delta.EMPTY, Declaration.createPlain(1, 1, OutlineCodec.encode(STRIKE)));
    }

    private void appendKeys() {
        for (int index = 0; index < KEY_COUNT; index++) {
            long seq = log.getHeadSeq();
            log.appendEdit("dave", Delta.insertAt(log.getLength() - 1, "e"), Declaration.createPlain(seq, seq, null));
        }
    }

    /** Bob has not seen the last entry. */
    private void appendDeletionAndUndo() {
        long seq = log.getHeadSeq();
        log.appendEdit("bob", Delta.deleteAt(4, 5), Declaration.createPlain(seq, seq - 1, null));
        appendRestoredText("bob", seq - 1, seq);
    }

    private void appendRestoredText(String user, long seenSeq, long sourceSeq) {
        log.appendEdit(user, Delta.insertAt(4, "Buyer"), declareSource(seenSeq, Address.inVersion(sourceSeq, 4, 5)));
    }

    private Declaration declareSource(long seenSeq, Address address) {
        return Declaration.createPlain(log.getHeadSeq(), seenSeq, null)
                .withReferences(References.fromSources(List.of(new Source(0, false, address))));
    }

    private ConflictDetector restoreDetector() {
        ConflictDetector previous = ConflictDetector.create(log, 1);
        assertThat(formatHead(previous)).doesNotContain("[");
        return ConflictDetector.restore(log, Detectors.exportCheckpoint(previous));
    }

    private String formatHead(ConflictDetector detector) {
        detector.advanceTo(log, log.getHeadSeq());
        return MemoryLog.formatConflicts(log.getText(), detector.listConflicts());
    }
}
