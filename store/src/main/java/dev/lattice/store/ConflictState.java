package dev.lattice.store;

/**
 * The part of a document's head that tells whether its conflicts need attention.
 *
 * @param hasHadConflicts whether one was ever stored. Clients of other documents need not ask for conflicts
 * @param reportedSeq the last entry that carried originals, or 0
 * @param checkedSeq the originals through this entry are checked
 */
public record ConflictState(boolean hasHadConflicts, long reportedSeq, long checkedSeq) {
    static final ConflictState INITIAL = new ConflictState(false, 0, 0);

    public boolean hasPendingCheck() {
        return reportedSeq > checkedSeq;
    }

    /** A record that this state already reflects changes nothing. */
    ConflictState applyRecord(LogRecord record) {
        if (record instanceof LogRecord.Edit edit) {
            return !edit.needsCheck()
                    ? this
                    : new ConflictState(hasHadConflicts, Math.max(reportedSeq, edit.seq()), checkedSeq);
        }
        if (record instanceof LogRecord.CheckCompletion completion) {
            return new ConflictState(hasHadConflicts, reportedSeq, Math.max(checkedSeq, completion.seq()));
        }
        return record instanceof LogRecord.ConflictReport ? new ConflictState(true, reportedSeq, checkedSeq) : this;
    }
}
