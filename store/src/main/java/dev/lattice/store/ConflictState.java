package dev.lattice.store;

/**
 * The part of a document's head that tells whether its conflicts need attention.
 *
 * @param hasHadConflicts whether one was ever stored. Clients of other documents need not ask for conflicts
 * @param reportedSeq the last entry that needs a check, or 0
 * @param checkedSeq no entry through this one still needs it
 */
public record ConflictState(boolean hasHadConflicts, long reportedSeq, long checkedSeq) {
    static final ConflictState INITIAL = new ConflictState(false, 0, 0);

    public boolean hasPendingCheck() {
        return reportedSeq > checkedSeq;
    }

    static boolean storesConflicts(LogRecord record) {
        return record instanceof LogRecord.ConflictReport || record instanceof LogRecord.DisputeCheckpoint;
    }

    /** A record that this state already reflects changes nothing. */
    ConflictState applyRecord(LogRecord record) {
        if (record instanceof LogRecord.Edit edit && edit.needsCheck()) {
            // Below feature level 5, earlier releases must derive the same state, and a PendingCheck shows where to
            // start.
            boolean startsBacklog = !hasPendingCheck() && !edit.provenance().isEmpty();
            return new ConflictState(
                    hasHadConflicts,
                    Math.max(reportedSeq, edit.seq()),
                    Math.max(checkedSeq, startsBacklog ? edit.seq() - 1 : 0));
        }
        if (record instanceof LogRecord.CheckCompletion completion) {
            return new ConflictState(hasHadConflicts, reportedSeq, Math.max(checkedSeq, completion.seq()));
        }
        return storesConflicts(record) ? new ConflictState(true, reportedSeq, checkedSeq) : this;
    }
}
