package dev.lattice.sequencer.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The whole words in which two texts differ. Text that no edit touched aligns them, and only what lies between is
 * compared, so the cost follows the amount of change. Text that was deleted and came back is no difference.
 */
final class NetDifference {
    /** Shorter untouched text may equal its neighbours by chance, so it is compared together with them. */
    private static final int MIN_ANCHOR_LENGTH = 24;

    /** A longer hunk is first divided at its unique words. */
    private static final int MAX_WORD_SEARCH_LENGTH = 10_000;

    private final ChunkedText earlier;
    private final ChunkedText later;
    private final TokenMatcher matcher;
    private final List<Hunk> hunks = new ArrayList<>();

    private NetDifference(ChunkedText earlier, ChunkedText later) {
        this.earlier = earlier;
        this.later = later;
        matcher = new TokenMatcher(earlier, later);
    }

    /** Returns the differences in order. {@code edits} must turn {@code earlier} into {@code later}. */
    static List<Hunk> findHunks(ChunkedText earlier, ChunkedText later, ChangeList edits) {
        var difference = new NetDifference(earlier, later);
        var wholeText = new Hunk(0, earlier.length(), 0, later.length());
        visitGaps(wholeText, difference.findAnchors(edits), difference::compareLines);
        return HunkCleanup.cleanHunks(earlier, later, difference.hunks);
    }

    private List<Hunk> findAnchors(ChangeList edits) {
        List<Hunk> anchors = new ArrayList<>();
        int earlierIndex = 0;
        int laterIndex = 0;
        int retainedLength = 0;
        for (int index = 0; index < edits.getSpanCount(); index++) {
            int kind = edits.getKind(index);
            int length = edits.getLength(index);
            if (kind == ChangeList.RETAIN) {
                retainedLength += length;
            } else {
                addAnchor(anchors, earlierIndex, laterIndex, retainedLength);
                earlierIndex += retainedLength + (kind == ChangeList.DELETE ? length : 0);
                laterIndex += retainedLength + (kind == ChangeList.INSERT ? length : 0);
                retainedLength = 0;
            }
        }
        addAnchor(anchors, earlierIndex, laterIndex, earlier.length() - earlierIndex);
        return anchors;
    }

    private void addAnchor(List<Hunk> anchors, int earlierStart, int laterStart, int length) {
        if (length < MIN_ANCHOR_LENGTH) {
            return;
        }
        int start = 0;
        while (start < length && !isBoundary(earlierStart + start, laterStart + start)) {
            start++;
        }
        int end = length;
        while (end > start && !isBoundary(earlierStart + end, laterStart + end)) {
            end--;
        }
        if (start < end) {
            anchors.add(new Hunk(earlierStart + start, earlierStart + end, laterStart + start, laterStart + end));
        }
    }

    private void compareLines(Hunk hunk) {
        visitGaps(hunk, findMatches(hunk, TokenMatcher.Unit.LINE), this::compareUniqueWords);
    }

    private void compareUniqueWords(Hunk untrimmed) {
        Hunk hunk = trimHunk(untrimmed);
        boolean isLong = hunk.getEarlierLength() + hunk.getLaterLength() > MAX_WORD_SEARCH_LENGTH;
        visitGaps(hunk, isLong ? findMatches(hunk, TokenMatcher.Unit.UNIQUE_WORD) : List.of(), this::compareWords);
    }

    private void compareWords(Hunk untrimmed) {
        Hunk hunk = trimHunk(untrimmed);
        visitGaps(hunk, findMatches(hunk, TokenMatcher.Unit.WORD), gap -> {
            Hunk difference = trimHunk(gap);
            if (difference.getEarlierLength() + difference.getLaterLength() > 0) {
                hunks.add(difference);
            }
        });
    }

    private List<Hunk> findMatches(Hunk hunk, TokenMatcher.Unit unit) {
        return hunk.isReplacement() ? matcher.findMatches(hunk, unit) : List.of();
    }

    private static void visitGaps(Hunk hunk, List<Hunk> matches, Consumer<Hunk> visitor) {
        int earlierStart = hunk.earlierStart();
        int laterStart = hunk.laterStart();
        for (Hunk match : matches) {
            visitor.accept(new Hunk(earlierStart, match.earlierStart(), laterStart, match.laterStart()));
            earlierStart = match.earlierEnd();
            laterStart = match.laterEnd();
        }
        visitor.accept(new Hunk(earlierStart, hunk.earlierEnd(), laterStart, hunk.laterEnd()));
    }

    /** Removes the equal words at both ends. */
    private Hunk trimHunk(Hunk hunk) {
        int maxLength = Math.min(hunk.getEarlierLength(), hunk.getLaterLength());
        int prefixLength = 0;
        while (prefixLength < maxLength
                && earlier.charAt(hunk.earlierStart() + prefixLength)
                        == later.charAt(hunk.laterStart() + prefixLength)) {
            prefixLength++;
        }
        while (prefixLength > 0 && !isBoundary(hunk.earlierStart() + prefixLength, hunk.laterStart() + prefixLength)) {
            prefixLength--;
        }
        int suffixLength = 0;
        while (suffixLength < maxLength - prefixLength
                && earlier.charAt(hunk.earlierEnd() - suffixLength - 1)
                        == later.charAt(hunk.laterEnd() - suffixLength - 1)) {
            suffixLength++;
        }
        while (suffixLength > 0 && !isBoundary(hunk.earlierEnd() - suffixLength, hunk.laterEnd() - suffixLength)) {
            suffixLength--;
        }
        return new Hunk(
                hunk.earlierStart() + prefixLength, hunk.earlierEnd() - suffixLength,
                hunk.laterStart() + prefixLength, hunk.laterEnd() - suffixLength);
    }

    private boolean isBoundary(int earlierIndex, int laterIndex) {
        return WordBoundaries.isBoundary(earlier, earlierIndex) && WordBoundaries.isBoundary(later, laterIndex);
    }
}
