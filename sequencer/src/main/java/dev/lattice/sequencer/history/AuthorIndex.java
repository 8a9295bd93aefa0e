package dev.lattice.sequencer.history;

import org.agrona.collections.IntArrayList;

/** Who changed which range of one text. A redline marks more than the edits touched, and credits that to the nearest edit. */
final class AuthorIndex {
    /** Receives consecutive spans. */
    interface SpanVisitor {
        void visitSpan(int author, int length);
    }

    private final ChunkedText text;
    private final IntArrayList starts = new IntArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final IntArrayList authors = new IntArrayList();

    AuthorIndex(ChunkedText text) {
        this.text = text;
    }

    /** Ranges must come in order. An empty one stands for a change whose text is in the other version. */
    void addRange(int start, int length, int author) {
        int lastIndex = ends.size() - 1;
        if (lastIndex >= 0 && ends.getInt(lastIndex) == start) {
            if (length == 0) {
                return;
            }
            if (starts.getInt(lastIndex) == start) {
                ends.setInt(lastIndex, start + length);
                authors.setInt(lastIndex, author);
                return;
            }
        }
        starts.addInt(start);
        ends.addInt(start + length);
        authors.addInt(author);
    }

    /** Visits all of {@code [start, end)}. There must be at least one range. */
    void visitAuthors(int start, int end, SpanVisitor visitor) {
        int position = start;
        int next = findFirstEndAfter(start);
        while (position < end) {
            while (next < ends.size() && ends.getInt(next) <= position) {
                next++;
            }
            int nextStart = next < ends.size() ? starts.getInt(next) : Integer.MAX_VALUE;
            int spanEnd = Math.min(end, nextStart <= position ? ends.getInt(next) : nextStart);
            int previousDistance = next == 0 ? Integer.MAX_VALUE : Math.max(0, start - ends.getInt(next - 1));
            int nextDistance = Math.max(0, nextStart - end);
            int splitIndex;
            if (nextStart <= position || nextDistance < previousDistance) {
                splitIndex = position;
            } else if (nextDistance > previousDistance) {
                splitIndex = spanEnd;
            } else {
                splitIndex = findWordStart(position, nextStart == ends.getInt(next) ? spanEnd - 1 : spanEnd);
            }
            if (splitIndex > position) {
                visitor.visitSpan(authors.getInt(next - 1), splitIndex - position);
            }
            if (splitIndex < spanEnd) {
                visitor.visitSpan(authors.getInt(next), spanEnd - splitIndex);
            }
            position = spanEnd;
        }
    }

    private int findWordStart(int minIndex, int index) {
        int start = index;
        while (start > minIndex && !WordBoundaries.isBoundary(text, start)) {
            start--;
        }
        return start;
    }

    private int findFirstEndAfter(int position) {
        int low = 0;
        int high = ends.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (ends.getInt(middle) <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
