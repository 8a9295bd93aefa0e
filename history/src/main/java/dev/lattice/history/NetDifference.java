package dev.lattice.history;

import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;

/**
 * The whole words in which two texts differ. Every word that no edit touched aligns them, and only what lies between is
 * compared, so the cost follows the amount of change. Text that was deleted and came back is no difference.
 */
final class NetDifference {
    /** A longer hunk is first divided at its unique words. */
    private static final int MAX_WORD_SEARCH_LENGTH = 10_000;

    private static final int GAP_COST = 20;

    private final ChunkedText earlier;
    private final ChunkedText later;
    private final TokenMatcher matcher;
    private final List<Hunk> hunks = new ArrayList<>();

    private final CostMeter meter;

    /** By {@code laterStart - earlierStart}, the index of the last such hunk. */
    private final Int2IntHashMap hunkIndexesByShift = new Int2IntHashMap(Integer.MAX_VALUE);

    private NetDifference(ChunkedText earlier, ChunkedText later, CostMeter meter) {
        this.earlier = earlier;
        this.later = later;
        this.meter = meter;
        matcher = new TokenMatcher(earlier, later, meter);
    }

    /** Returns the differences in order, which stay charged to {@code meter}. No edit touched {@code retainedRanges}. */
    static List<Hunk> findHunks(ChunkedText earlier, ChunkedText later, List<Hunk> retainedRanges, CostMeter meter) {
        meter.addScanCost((long) earlier.length() + later.length());
        var difference = new NetDifference(earlier, later, meter);
        List<Hunk> anchors = new ArrayList<>();
        retainedRanges.forEach(range ->
                difference.addAnchor(anchors, range.earlierStart(), range.laterStart(), range.getEarlierLength()));
        visitGaps(new Hunk(0, earlier.length(), 0, later.length()), anchors, difference::compareLines);
        return difference.hunks;
    }

    /** Spaces and punctuation between two edits are no anchor, because a word may come back on their other side. */
    private void addAnchor(List<Hunk> anchors, int earlierStart, int laterStart, int length) {
        int start = 0;
        while (start < length && !isBoundary(earlierStart + start, laterStart + start)) {
            start++;
        }
        int end = length;
        while (end > start && !isBoundary(earlierStart + end, laterStart + end)) {
            end--;
        }
        boolean isLast = earlierStart + length == earlier.length();
        if (isLast || containsWord(earlierStart + start, earlierStart + end)) {
            anchors.add(new Hunk(earlierStart + start, earlierStart + end, laterStart + start, laterStart + end));
        }
    }

    private boolean containsWord(int earlierStart, int earlierEnd) {
        for (int index = earlierStart; index < earlierEnd; index++) {
            if (Character.isLetterOrDigit(Character.codePointAt(earlier, index))) {
                return true;
            }
        }
        return false;
    }

    /** Hunks cancel each other if repeated text was deleted on one side of an anchor and inserted on the other. */
    private void addHunk(Hunk hunk) {
        int firstIndex = hunkIndexesByShift.get(hunk.laterEnd() - hunk.earlierEnd());
        if (firstIndex < hunks.size() && hasEqualText(hunks.get(firstIndex).extendThrough(hunk))) {
            hunks.subList(firstIndex, hunks.size()).clear();
        } else {
            meter.addBytes(2 * Hunk.HEAP_BYTES);
            hunkIndexesByShift.put(hunk.laterStart() - hunk.earlierStart(), hunks.size());
            hunks.add(hunk);
        }
    }

    private boolean hasEqualText(Hunk hunk) {
        return hunk.getEarlierLength() == hunk.getLaterLength() && measureCommonPrefix(hunk) == hunk.getLaterLength();
    }

    private int measureCommonPrefix(Hunk hunk) {
        int limit = Math.min(hunk.getEarlierLength(), hunk.getLaterLength());
        int length = 0;
        while (length < limit
                && earlier.charAt(hunk.earlierStart() + length) == later.charAt(hunk.laterStart() + length)) {
            length++;
        }
        meter.addScanCost(length);
        return length;
    }

    private void compareLines(Hunk hunk) {
        meter.addCost(GAP_COST);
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
                addHunk(difference);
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
        int prefixLength = measureCommonPrefix(hunk);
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
        return earlier.isWordBoundary(earlierIndex) && later.isWordBoundary(laterIndex);
    }
}
