package dev.lattice.conflict;

import java.util.List;

/**
 * An edit as its author made it. An original gives an edit a second one.
 *
 * @param readableSeq the earliest version that the author may read, or 0 if that includes all that the action names
 * @param firstReadableSeq the author may read every version from this one on. It exceeds {@code readableSeq} if the action names only
 *     versions from before an interruption of that access, or later ones
 * @param changes as they apply to its screen
 * @param removed all that it deletes from its screen
 * @param formatted all that it formats there
 */
record Action(
        Edit edit,
        long seenSeq,
        long screenSeq,
        long readableSeq,
        long firstReadableSeq,
        boolean isOpaque,
        boolean isUndo,
        boolean isContinuation,
        List<Change> changes,
        IdList removed,
        IdList formatted) {
    /** Only an edit that is concurrent with another client's has missed anything, because the owner need not log other declarations. */
    boolean hasMissed(long seq) {
        return Math.min(seq, edit.foreignSeq) > seenSeq;
    }
}
