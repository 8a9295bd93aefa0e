package dev.lattice.conflict;

import java.util.List;

/**
 * A conflict without its wordings.
 *
 * @param outerStart the range {@code [outerStart, outerEnd)} adds the disputed separators at the ends of {@code [start, end)}
 * @param lastSeq that of its newest dispute
 */
record Passage(long id, long lastSeq, int outerStart, int start, int end, int outerEnd, List<Party> parties) {
    /** Returns the passage from this one through {@code next}. */
    Passage extendThrough(Passage next) {
        boolean keepsId = lastSeq > next.lastSeq || (lastSeq == next.lastSeq && id <= next.id);
        return new Passage(
                keepsId ? id : next.id,
                Math.max(lastSeq, next.lastSeq),
                outerStart,
                start,
                Math.max(end, next.end),
                Math.max(outerEnd, next.outerEnd),
                Party.mergeParties(parties, next.parties));
    }
}
