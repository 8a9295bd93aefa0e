package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import java.util.List;

/** Who changed which words of two versions. The untouched rest of a changed word is credited to an edit of that word. */
final class ChangeAuthors {
    private final AuthorIndex deleters = new AuthorIndex();
    private final AuthorIndex inserters = new AuthorIndex();
    private final ChunkedText earlier;
    private final ChunkedText later;
    private final ChangeList edits;

    /** For each span of {@code edits}, its author, or the restorer of text whose writer precedes both versions. */
    private final int[] editors;

    private int earlierIndex;
    private int laterIndex;

    /** {@code edits} must cover both texts, and {@code laterSpans} the later one. */
    ChangeAuthors(ChunkedText earlier, ChunkedText later, ChangeList edits, List<Span> laterSpans, Authors authors) {
        this.earlier = earlier;
        this.later = later;
        this.edits = edits;
        editors = listEditors(edits, laterSpans, authors);
        for (int index = 0; index < edits.getSpanCount(); index++) {
            int kind = edits.getKind(index);
            int earlierLength = kind == ChangeList.INSERT ? 0 : edits.getLength(index);
            int laterLength = kind == ChangeList.DELETE ? 0 : edits.getLength(index);
            if (kind == ChangeList.RETAIN) {
                addWordParts(index);
            } else {
                deleters.addRange(earlierIndex, earlierLength, editors[index]);
                inserters.addRange(laterIndex, laterLength, edits.getAuthor(index));
            }
            earlierIndex += earlierLength;
            laterIndex += laterLength;
        }
    }

    private static int[] listEditors(ChangeList edits, List<Span> laterSpans, Authors authors) {
        var cursor = new Span.Cursor(laterSpans);
        int[] editors = new int[edits.getSpanCount()];
        for (int index = 0; index < editors.length; index++) {
            editors[index] = edits.getAuthor(index);
            for (Span span : cursor.readSpans(edits.getKind(index) == ChangeList.DELETE ? 0 : edits.getLength(index))) {
                int restorer = authors.findRestorer(span);
                if (restorer != NO_AUTHOR) {
                    editors[index] = restorer;
                }
            }
        }
        return editors;
    }

    /** Covers the earlier text. */
    AuthorIndex getDeleters() {
        return deleters;
    }

    /** Covers the later text. */
    AuthorIndex getInserters() {
        return inserters;
    }

    /** Credits the partial words at both ends of the retain at {@code spanIndex}. */
    private void addWordParts(int spanIndex) {
        int length = edits.getLength(spanIndex);
        int start = 0;
        while (start < length && !isBoundary(start)) {
            start++;
        }
        int end = length;
        while (end > start && !isBoundary(end)) {
            end--;
        }
        if (start > 0) {
            addWordPart(0, start, findWordEdit(spanIndex, -1, laterIndex));
        }
        if (end < length) {
            addWordPart(end, length, findWordEdit(spanIndex, 1, laterIndex + length));
        }
    }

    private void addWordPart(int start, int end, int editIndex) {
        deleters.addRange(earlierIndex + start, end - start, editors[editIndex]);
        inserters.addRange(laterIndex + start, end - start, edits.getAuthor(editIndex));
    }

    /** Returns the index of the edit in {@code direction} that continued a word at {@code laterPosition}, or else deleted its rest. */
    private int findWordEdit(int spanIndex, int direction, int laterPosition) {
        int preferredKind = later.isWordBoundary(laterPosition) ? ChangeList.DELETE : ChangeList.INSERT;
        int nearestIndex = spanIndex;
        for (int index = spanIndex + direction;
                index >= 0 && edits.getKind(index) != ChangeList.RETAIN;
                index += direction) {
            if (edits.getKind(index) == preferredKind) {
                return index;
            }
            nearestIndex = edits.getAuthor(nearestIndex) == NO_AUTHOR ? index : nearestIndex;
        }
        return nearestIndex;
    }

    private boolean isBoundary(int offset) {
        return earlier.isWordBoundary(earlierIndex + offset) && later.isWordBoundary(laterIndex + offset);
    }
}
