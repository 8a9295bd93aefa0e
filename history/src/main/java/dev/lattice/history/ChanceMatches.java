package dev.lattice.history;

import dev.lattice.ot.WordBoundaries;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the short text that an unrelated replacement shares with what it replaced. A restore must not retain it: its writer may still
 * undo or delete the replacement, which would then cut those characters out of the restored text.
 */
final class ChanceMatches {
    /** Equal text of this length, or a whole line, came back by an undo or a paste. */
    private static final int MIN_RETURNED_LENGTH = 24;

    private static final int MIN_UNRELATED_WORD_COUNT = 4;

    private ChanceMatches() {}

    /** Returns {@code hunks}, extended over the adjacent chance matches. The last of {@code untouchedRanges} ends the text. */
    static List<Hunk> extendHunks(
            ChunkedText earlier, ChunkedText later, List<Hunk> hunks, List<Hunk> untouchedRanges) {
        List<Hunk> extended = new ArrayList<>();
        int rangeIndex = 0;
        for (int index = 0; index < hunks.size(); index++) {
            Hunk hunk = hunks.get(index);
            int start = index == 0 ? 0 : hunks.get(index - 1).earlierEnd();
            while (untouchedRanges.get(rangeIndex).earlierEnd() < hunk.earlierStart()) {
                start = Math.max(start, untouchedRanges.get(rangeIndex++).earlierEnd());
            }
            if (untouchedRanges.get(rangeIndex).earlierStart() < hunk.earlierStart()) {
                start = hunk.earlierStart();
            }
            while (untouchedRanges.get(rangeIndex).earlierEnd() <= hunk.earlierEnd()) {
                rangeIndex++;
            }
            int end = Math.min(
                    Math.max(hunk.earlierEnd(), untouchedRanges.get(rangeIndex).earlierStart()),
                    index + 1 < hunks.size() ? hunks.get(index + 1).earlierStart() : earlier.length());
            int prefixLength = measureChanceMatch(earlier, start, hunk.earlierStart());
            int suffixLength = measureChanceMatch(earlier, hunk.earlierEnd(), end);
            var result = new Hunk(
                    hunk.earlierStart() - prefixLength, hunk.earlierEnd() + suffixLength,
                    hunk.laterStart() - prefixLength, hunk.laterEnd() + suffixLength);
            int lastIndex = extended.size() - 1;
            if (lastIndex >= 0 && extended.get(lastIndex).earlierEnd() >= result.earlierStart()) {
                extended.set(lastIndex, extended.get(lastIndex).extendThrough(result));
            } else {
                extended.add(result);
            }
        }
        return selectUnrelated(earlier, later, hunks, extended);
    }

    /** A revision keeps its {@code hunks}, because concurrent edits of its unchanged words must survive. */
    private static List<Hunk> selectUnrelated(
            ChunkedText earlier, ChunkedText later, List<Hunk> hunks, List<Hunk> extendedHunks) {
        List<Hunk> selected = new ArrayList<>();
        int index = 0;
        for (Hunk extended : extendedHunks) {
            int firstIndex = index;
            int deletedCount = 0;
            int insertedCount = 0;
            for (; index < hunks.size() && hunks.get(index).earlierEnd() <= extended.earlierEnd(); index++) {
                Hunk hunk = hunks.get(index);
                deletedCount += countWords(earlier, hunk.earlierStart(), hunk.earlierEnd());
                insertedCount += countWords(later, hunk.laterStart(), hunk.laterEnd());
            }
            int sharedCount = countWords(earlier, extended.earlierStart(), extended.earlierEnd()) - deletedCount;
            boolean isUnrelated = sharedCount <= 0
                    || Math.min(deletedCount, insertedCount) >= Math.max(MIN_UNRELATED_WORD_COUNT, sharedCount);
            selected.addAll(isUnrelated ? List.of(extended) : hunks.subList(firstIndex, index));
        }
        return selected;
    }

    private static int countWords(ChunkedText text, int start, int end) {
        int count = 0;
        for (int index = start; index < end; index++) {
            count += Character.isLetterOrDigit(text.charAt(index)) && WordBoundaries.isBoundary(text, index) ? 1 : 0;
        }
        return count;
    }

    /** Returns the length of the range if it is a chance match, or else 0. */
    private static int measureChanceMatch(ChunkedText text, int start, int end) {
        if (end - start >= MIN_RETURNED_LENGTH) {
            return 0;
        }
        int lineStart = start == 0 || text.charAt(start - 1) == '\n' ? start : end;
        for (int index = start; index < end; index++) {
            if (text.charAt(index) == '\n') {
                if (index > lineStart) {
                    return 0;
                }
                lineStart = index + 1;
            }
        }
        return lineStart < end && text.charAt(end) == '\n' ? 0 : end - start;
    }
}
