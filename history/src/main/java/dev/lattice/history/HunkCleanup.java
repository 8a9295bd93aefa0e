package dev.lattice.history;

import java.util.ArrayList;
import java.util.List;

/** Chooses, among equivalent differences, the one that reads as a person would mark it. */
final class HunkCleanup {
    private HunkCleanup() {}

    static List<Hunk> cleanHunks(ChunkedText earlier, ChunkedText later, List<Hunk> hunks) {
        List<Hunk> result = new ArrayList<>();
        for (int index = 0; index < hunks.size(); index++) {
            Hunk previous = result.isEmpty() ? null : result.get(result.size() - 1);
            int nextStart = index + 1 < hunks.size() ? hunks.get(index + 1).earlierStart() : earlier.length();
            Hunk hunk = alignWithLines(
                    earlier, later, hunks.get(index), previous == null ? 0 : previous.earlierEnd(), nextStart);
            if (previous != null && isOneChange(earlier, previous, hunk)) {
                result.set(result.size() - 1, previous.extendThrough(hunk));
            } else {
                result.add(hunk);
            }
        }
        return result.stream()
                .flatMap(hunk -> splitLastLine(earlier, later, hunk).stream())
                .toList();
    }

    /** Separates whole lines from the replaced start of the line after them, so that its old and new words are adjacent. */
    private static List<Hunk> splitLastLine(ChunkedText earlier, ChunkedText later, Hunk hunk) {
        int earlierIndex = findLastLineStart(earlier, hunk.earlierStart(), hunk.earlierEnd());
        int laterIndex = findLastLineStart(later, hunk.laterStart(), hunk.laterEnd());
        return earlierIndex < 0 || earlierIndex == hunk.earlierEnd() || laterIndex <= hunk.laterStart()
                ? List.of(hunk)
                : List.of(
                        new Hunk(hunk.earlierStart(), earlierIndex, hunk.laterStart(), laterIndex),
                        new Hunk(earlierIndex, hunk.earlierEnd(), laterIndex, hunk.laterEnd()));
    }

    /** Returns the last start of a line from {@code start} through {@code end}, or -1. */
    private static int findLastLineStart(ChunkedText text, int start, int end) {
        for (int index = end; index >= start; index--) {
            if (index == 0 || text.charAt(index - 1) == '\n') {
                return index;
            }
        }
        return -1;
    }

    /**
     * Shifts an insertion or a deletion to whole lines, if an equal one covers them. Enter at the end of a clause inserts
     * before that clause's newline, which would otherwise pass, with its number and format, to the new clause.
     */
    private static Hunk alignWithLines(
            ChunkedText earlier, ChunkedText later, Hunk hunk, int minEarlierStart, int maxEarlierEnd) {
        if (hunk.isReplacement()) {
            return hunk;
        }
        boolean isInsertion = hunk.getLaterLength() > 0;
        ChunkedText text = isInsertion ? later : earlier;
        int start = isInsertion ? hunk.laterStart() : hunk.earlierStart();
        int end = isInsertion ? hunk.laterEnd() : hunk.earlierEnd();
        for (int offset = 0; ; offset++) {
            if (coversWholeLines(text, start + offset, end + offset)) {
                return hunk.shiftBy(offset);
            }
            if (hunk.earlierEnd() + offset == maxEarlierEnd
                    || text.charAt(start + offset) != text.charAt(end + offset)) {
                break;
            }
        }
        for (int offset = -1;
                hunk.earlierStart() + offset >= minEarlierStart
                        && text.charAt(start + offset) == text.charAt(end + offset);
                offset--) {
            if (coversWholeLines(text, start + offset, end + offset)) {
                return hunk.shiftBy(offset);
            }
        }
        return hunk;
    }

    private static boolean coversWholeLines(ChunkedText text, int start, int end) {
        return (start == 0 || text.charAt(start - 1) == '\n') && text.charAt(end - 1) == '\n';
    }

    /** A rewritten phrase is one change, although both wordings have a space in the middle. */
    private static boolean isOneChange(ChunkedText earlier, Hunk first, Hunk second) {
        int gapLength = second.earlierStart() - first.earlierEnd();
        return gapLength == 0
                || (gapLength == 1
                        && first.isReplacement()
                        && second.isReplacement()
                        && earlier.charAt(first.earlierEnd()) == ' ');
    }
}
