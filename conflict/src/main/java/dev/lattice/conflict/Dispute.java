package dev.lattice.conflict;

import java.util.List;

/**
 * Why a run of characters is marked.
 *
 * @param seq the last entry that disputed them
 * @param labelOffset an ID plus this is the character's label. A conflict's ID is the lowest label of its newest characters
 * @param isSeparator whether they are only a space or punctuation beside the disputed text
 */
record Dispute(long seq, long labelOffset, Kind kind, boolean isSeparator, List<Party> parties) {
    /** What ends a dispute apart from a dismissal, from the weakest to the strongest. */
    enum Kind {
        /** Users typed at one index. It ends in each word that reads as one of them typed it. */
        TYPING,
        /** Changes adjoin. It ends if the passage reads as one author wrote it. */
        ADJACENCY,
        /** A change was lost, reverted or repeated, which the text does not show. */
        LOSS;

        Kind selectStronger(Kind other) {
            return compareTo(other) >= 0 ? this : other;
        }
    }

    /** Returns this dispute for a run that starts at {@code newStartId} instead of {@code startId}. */
    Dispute moveRun(long startId, long newStartId) {
        return new Dispute(seq, labelOffset + startId - newStartId, kind, isSeparator, parties);
    }
}
