package dev.lattice.sequencer.conflict;

import dev.lattice.conflict.ConflictDetector;
import dev.lattice.conflict.OpenConflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.store.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** The last committed edits that no round has checked, so that the next one need not read them from storage. */
final class UncheckedEdits {
    private static final int MAX_COUNT = 8192;
    private static final int MAX_BYTES = 1 << 20;

    private final List<LogRecord.Edit> edits = new ArrayList<>();
    private final ChangeTracker tracker = new ChangeTracker(ConflictDetector.MAX_WORD_LENGTH);
    private long byteCount;

    /** The last entry that {@link #tracker} has. */
    private long trackedSeq;

    /** {@code edit} must follow the last one. */
    void addEdit(LogRecord.Edit edit) {
        edits.add(edit);
        byteCount += countBytes(edit);
        if (edits.size() > MAX_COUNT || byteCount > MAX_BYTES) {
            removeThrough(edit.seq());
        }
    }

    void removeThrough(long seq) {
        int count = edits.isEmpty()
                ? 0
                : (int) Math.max(
                        0, Math.min(edits.size(), seq + 1 - edits.get(0).seq()));
        List<LogRecord.Edit> removed = edits.subList(0, count);
        removed.forEach(edit -> byteCount -= countBytes(edit));
        removed.clear();
    }

    /** Records that a round has found {@code conflicts} in version {@code seq}. */
    void setConflicts(long seq, List<OpenConflict> conflicts) {
        removeThrough(seq);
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
        return edit.entry().length
                + edit.provenance().getByteCount()
                + edit.originals().encoded().length;
    }
}
