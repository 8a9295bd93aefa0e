package dev.lattice.history;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Document;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a line that one user deleted apart from a line with another format that another user added at its position. Their
 * newlines and a few words are equal by chance, and would show as one line whose format the second user changed.
 */
final class ReplacedLines {
    private static final int LINE_COST = 30;

    private final VersionComparison comparison;
    private final ChunkedText earlier;
    private final ChunkedText later;
    private final ChangeAuthors authors;
    private final CostMeter meter;

    ReplacedLines(VersionComparison comparison, ChunkedText earlier, ChunkedText later, ChangeAuthors authors) {
        this.comparison = comparison;
        this.earlier = earlier;
        this.later = later;
        this.authors = authors;
        meter = comparison.getMeter();
    }

    /** Returns {@code hunks} with one hunk for each such pair of lines. No edit touched {@code retainedRanges}. */
    List<Hunk> separateLines(List<Hunk> hunks, List<Hunk> retainedRanges) {
        List<Hunk> result = new ArrayList<>();
        int rangeIndex = 0;
        for (int index = 0; index < hunks.size(); index++) {
            Hunk hunk = hunks.get(index);
            result.add(hunk);
            // The last range has the final newline, which no hunk has.
            while (retainedRanges.get(rangeIndex).earlierEnd() <= hunk.earlierStart()) {
                rangeIndex++;
            }
            Hunk previous = rangeIndex == 0 ? new Hunk(0, 0, 0, 0) : retainedRanges.get(rangeIndex - 1);
            Hunk next = retainedRanges.get(rangeIndex);
            int nextHunkStart = index + 1 < hunks.size() ? hunks.get(index + 1).earlierStart() : earlier.length();
            int maxLength = Math.min(
                    Math.min(nextHunkStart, next.earlierStart()) - hunk.earlierEnd(),
                    next.laterStart() - hunk.laterEnd());
            int length = 0;
            while (length < maxLength && earlier.charAt(hunk.earlierEnd() + length) != '\n') {
                length++;
            }
            if (length < maxLength) {
                joinHunksOfLine(result, hunk.earlierEnd() + length, hunk.laterEnd() + length, previous);
            }
        }
        return result;
    }

    /** The two newlines follow the last of {@code hunks}, and are aligned although {@code retained} is the last untouched range. */
    private void joinHunksOfLine(List<Hunk> hunks, int earlierNewline, int laterNewline, Hunk retained) {
        meter.addCost(LINE_COST);
        if (authors.getDeleters().getAuthor(earlierNewline)
                        == authors.getInserters().getAuthor(laterNewline)
                || readFormat(comparison.getEarlierContent(), earlierNewline)
                        .equals(readFormat(comparison.getLaterContent(), laterNewline))) {
            return;
        }
        int earlierStart = findLineStart(earlier, earlierNewline);
        int laterStart = findLineStart(later, laterNewline);
        var joined = new Hunk(earlierStart, earlierNewline + 1, laterStart, laterNewline + 1);
        int firstIndex = hunks.size();
        int changedLength = 0;
        while (firstIndex > 0
                && (hunks.get(firstIndex - 1).earlierEnd() > earlierStart
                        || hunks.get(firstIndex - 1).laterEnd() > laterStart)) {
            Hunk hunk = hunks.get(--firstIndex);
            changedLength += Math.max(0, hunk.laterEnd() - Math.max(hunk.laterStart(), laterStart));
        }
        int equalLength = laterNewline - laterStart - changedLength;
        boolean isRevision = 2 * equalLength >= Math.max(earlierNewline - earlierStart, laterNewline - laterStart);
        if (firstIndex == hunks.size()
                || isRevision
                || earlierStart < retained.earlierEnd()
                || laterStart < retained.laterEnd()) {
            return;
        }
        // The text before the first hunk is equal, so it extends both sides by one length.
        Hunk first = hunks.get(firstIndex);
        int prefixLength = Math.max(0, Math.max(first.earlierStart() - earlierStart, first.laterStart() - laterStart));
        hunks.subList(firstIndex, hunks.size()).clear();
        hunks.add(first.shiftBy(-prefixLength).extendThrough(joined));
    }

    private int findLineStart(ChunkedText text, int newlineIndex) {
        int start = newlineIndex;
        while (start > 0 && text.charAt(start - 1) != '\n') {
            start--;
        }
        meter.addScanCost(newlineIndex - start);
        return start;
    }

    private static Attributes readFormat(Document document, int index) {
        return document.getSlice(index, index + 1).getComponent(0).attributes();
    }
}
