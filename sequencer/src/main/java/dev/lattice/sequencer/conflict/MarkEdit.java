package dev.lattice.sequencer.conflict;

import dev.lattice.protocol.Conflict;

/** A request that changes a document's conflicts without an entry. */
public sealed interface MarkEdit {
    long conflictId();

    /** Disputes the range of {@code mark}, which is in a committed version, unless its ID was used. */
    record Addition(String user, Conflict mark) implements MarkEdit {
        @Override
        public long conflictId() {
            return mark.id();
        }
    }

    /** Ends what version {@code marksSeq} had of a conflict. */
    record Dismissal(long conflictId, long marksSeq) implements MarkEdit {}
}
