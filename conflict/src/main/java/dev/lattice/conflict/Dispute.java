package dev.lattice.conflict;

import java.util.List;

/**
 * Why a run of characters is marked.
 *
 * @param firstSeq the first entry that disputed them
 * @param seq the last entry that disputed them
 * @param labelOffset an ID plus this is the character's label. A conflict's ID is the lowest label of its newest characters
 * @param faults a set of the bits below. Without any, the characters only extend the passage of an adjacent fault
 * @param isSeparator whether they are only a space or punctuation beside the disputed text
 */
record Dispute(long firstSeq, long seq, long labelOffset, int faults, boolean isSeparator, List<Party> parties) {
    static final int NO_FAULT = 0;

    /** A change was overridden, reverted, repeated or not checked. Only a dismissal ends this. */
    static final int LOST_CHANGE = 1;

    /** Nobody wrote the character between its two neighbors. */
    static final int UNWRITTEN_TRIPLE = 2;

    /** Nobody wrote the character's word. */
    static final int UNWRITTEN_WORD = 4;

    /** Like {@link #UNWRITTEN_TRIPLE}, but only because neither of two typists had the keys of the other on screen yet. */
    static final int LATE_TRIPLE = 8;

    /** Returns whether edits after version {@code versionSeq} caused it. A stored mark names no edit, and may be about older text. */
    boolean isCausedAfter(long versionSeq) {
        return firstSeq > versionSeq && (parties.isEmpty() || parties.stream().anyMatch(party -> party.editSeq() > 0));
    }

    Dispute withoutFault(int fault) {
        return (faults & fault) == 0
                ? this
                : new Dispute(firstSeq, seq, labelOffset, faults & ~fault, isSeparator, parties);
    }

    /** Returns this dispute for a run that starts at {@code newStartId} instead of {@code startId}. */
    Dispute moveRun(long startId, long newStartId) {
        return new Dispute(firstSeq, seq, labelOffset + startId - newStartId, faults, isSeparator, parties);
    }
}
