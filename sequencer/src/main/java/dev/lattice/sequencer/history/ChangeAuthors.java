package dev.lattice.sequencer.history;

import static dev.lattice.sequencer.history.ChangeList.NO_AUTHOR;

/** Who changed which words of two versions. The untouched rest of a changed word is credited to an edit of that word. */
final class ChangeAuthors {
    private final AuthorIndex deleters = new AuthorIndex();
    private final AuthorIndex inserters = new AuthorIndex();
    private final ChunkedText earlier;
    private final ChunkedText later;
    private final ChangeList edits;
    private int earlierIndex;
    private int laterIndex;

    /** {@code edits} must cover both texts. */
    ChangeAuthors(ChunkedText earlier, ChunkedText later, ChangeList edits) {
        this.earlier = earlier;
        this.later = later;
        this.edits = edits;
        for (int index = 0; index < edits.getSpanCount(); index++) {
            int kind = edits.getKind(index);
            int earlierLength = kind == ChangeList.INSERT ? 0 : edits.getLength(index);
            int laterLength = kind == ChangeList.DELETE ? 0 : edits.getLength(index);
            if (kind == ChangeList.RETAIN) {
                addWordParts(index);
            } else {
                deleters.addRange(earlierIndex, earlierLength, edits.getAuthor(index));
                inserters.addRange(laterIndex, laterLength, edits.getAuthor(index));
            }
            earlierIndex += earlierLength;
            laterIndex += laterLength;
        }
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
            addWordPart(0, start, findEditor(spanIndex, -1, laterIndex));
        }
        if (end < length) {
            addWordPart(end, length, findEditor(spanIndex, 1, laterIndex + length));
        }
    }

    private void addWordPart(int start, int end, int author) {
        deleters.addRange(earlierIndex + start, end - start, author);
        inserters.addRange(laterIndex + start, end - start, author);
    }

    /** Returns who continued a word at {@code laterPosition}, or else who deleted its rest, among the edits in {@code direction}. */
    private int findEditor(int spanIndex, int direction, int laterPosition) {
        int preferredKind = WordBoundaries.isBoundary(later, laterPosition) ? ChangeList.DELETE : ChangeList.INSERT;
        int author = NO_AUTHOR;
        for (int index = spanIndex + direction;
                index >= 0 && edits.getKind(index) != ChangeList.RETAIN;
                index += direction) {
            if (edits.getKind(index) == preferredKind) {
                return edits.getAuthor(index);
            }
            author = author == NO_AUTHOR ? edits.getAuthor(index) : author;
        }
        return author;
    }

    private boolean isBoundary(int offset) {
        return WordBoundaries.isBoundary(earlier, earlierIndex + offset)
                && WordBoundaries.isBoundary(later, laterIndex + offset);
    }
}
