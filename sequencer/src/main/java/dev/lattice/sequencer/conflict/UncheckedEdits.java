package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.OpenConflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.document.ByteBudget;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * The last committed edits: those that no round has checked, and those that the next segment is likely to replay. It saves reads from
 * storage, and drops what does not fit the node's budget.
 */
final class UncheckedEdits {
    private static final int MAX_BYTES = 4 << 20;
    private static final int HEAP_BYTES_PER_EDIT = 160;

    private final List<LogRecord.Edit> edits = new ArrayList<>();
    private final ChangeTracker tracker = new ChangeTracker(ConflictDetector.MAX_WORD_LENGTH);
    private final ByteBudget budget;
    private long byteCount;

    /** The last entry that {@link #tracker} has. */
    private long trackedSeq;

    UncheckedEdits(ByteBudget budget) {
        this.budget = budget;
    }

    /** {@code edit} must follow the last one. */
    void addEdit(LogRecord.Edit edit) {
        int editBytes = countBytes(edit);
        while (byteCount + editBytes > MAX_BYTES || !budget.tryReserve(editBytes)) {
            if (edits.isEmpty()) {
                return;
            }
            removeThrough(edits.get(edits.size() / 2).seq());
        }
        edits.add(edit);
        byteCount += editBytes;
    }

    void removeThrough(long seq) {
        int count = edits.isEmpty()
                ? 0
                : (int) Math.max(
                        0, Math.min(edits.size(), seq + 1 - edits.get(0).seq()));
        List<LogRecord.Edit> removed = edits.subList(0, count);
        long removedBytes =
                removed.stream().mapToLong(UncheckedEdits::countBytes).sum();
        byteCount -= removedBytes;
        budget.releaseBytes(removedBytes);
        removed.clear();
    }

    /** Records that a round has found {@code conflicts} in version {@code seq}. */
    void setConflicts(long seq, List<OpenConflict> conflicts) {
        tracker.setConflicts(conflicts);
        trackedSeq = seq;
    }

    /** Returns whether an entry through {@code lastSeq}, the last committed one, may have changed one of those conflicts. */
    boolean mayChangeConflict(long lastSeq) {
        for (; trackedSeq < lastSeq && !tracker.hasTouchedConflict(); trackedSeq++) {
            long index = edits.size() - (lastSeq - trackedSeq);
            if (index < 0) {
                return true;
            }
            tracker.addEntry(DeltaCodec.decode(
                    Entry.readFrom(new ByteReader(edits.get((int) index).entry()))
                            .delta()));
        }
        return tracker.hasTouchedConflict();
    }

    List<LogRecord.Edit> listEdits() {
        return List.copyOf(edits);
    }

    private static int countBytes(LogRecord.Edit edit) {
        return HEAP_BYTES_PER_EDIT
                + edit.entry().length
                + edit.provenance().getByteCount()
                + edit.originals().encoded().length;
    }
}
