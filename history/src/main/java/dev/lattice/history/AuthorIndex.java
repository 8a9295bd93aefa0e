package dev.lattice.history;

import org.agrona.collections.IntArrayList;

/** Who changed which range of one text. A change can include untouched spaces and punctuation, which no range covers. */
final class AuthorIndex {
    /** Receives consecutive spans. */
    interface SpanVisitor {
        void visitSpan(int author, int length);
    }

    private final IntArrayList starts = new IntArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final IntArrayList authors = new IntArrayList();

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

    /** Visits all of {@code [start, end)}, crediting text between ranges to the nearer one. There must be at least one range. */
    void visitAuthors(int start, int end, SpanVisitor visitor) {
        int position = start;
        int next = findFirstEndAfter(start);
        while (position < end) {
            while (next < ends.size() && ends.getInt(next) <= position) {
                next++;
            }
            int nextStart = next < ends.size() ? starts.getInt(next) : Integer.MAX_VALUE;
            int spanEnd = Math.min(end, nextStart <= position ? ends.getInt(next) : nextStart);
            // A range within [start, end) has a negative distance.
            boolean usesNext =
                    nextStart <= position || next == 0 || Math.max(-1, nextStart - end) < start - ends.getInt(next - 1);
            visitor.visitSpan(authors.getInt(usesNext ? next : next - 1), spanEnd - position);
            position = spanEnd;
        }
    }

    int getAuthor(int index) {
        int[] result = {ChangeList.NO_AUTHOR};
        visitAuthors(index, index + 1, (author, length) -> result[0] = author);
        return result[0];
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
