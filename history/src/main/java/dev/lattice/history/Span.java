package dev.lattice.history;

import static dev.lattice.history.ChangeList.NO_AUTHOR;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive characters with one history. {@code writer} and {@code offset} identify a character wherever it moves.
 *
 * @param writer who first inserted the text, or {@link ChangeList#NO_AUTHOR} for text of the first version
 * @param offset the index in the first version, or among all characters that {@code writer} has inserted
 * @param reinserter who inserted the text again after a deletion, or {@link ChangeList#NO_AUTHOR}
 * @param restorer whose restore first brought the text back, or {@link ChangeList#NO_AUTHOR}
 * @param isMoved whether it was inserted again at another position
 */
record Span(
        int length,
        int writer,
        int offset,
        int reinserter,
        int restorer,
        boolean isMoved,
        @Nullable FormatChange formats) {
    /** A character that precedes every text. */
    static final Span SENTINEL = create(1, NO_AUTHOR, -1);

    /** With its slots in a tree and a list. */
    private static final int HEAP_BYTES = 64;

    static Span create(int length, int writer, int offset) {
        return new Span(length, writer, offset, NO_AUTHOR, NO_AUTHOR, false, null);
    }

    Span getSlice(int start, int end) {
        return end - start == length
                ? this
                : new Span(end - start, writer, offset + start, reinserter, restorer, isMoved, formats);
    }

    Span withFormats(@Nullable FormatChange newFormats) {
        return new Span(length, writer, offset, reinserter, restorer, isMoved, newFormats);
    }

    /** Text that returns to a position to which it had been moved stays that mover's. */
    Span reinsert(int author, boolean isMove) {
        return new Span(
                length, writer, offset, isMoved && !isMove ? reinserter : author, restorer, isMoved || isMove, formats);
    }

    Span restore(int author) {
        return new Span(length, writer, offset, reinserter, restorer == NO_AUTHOR ? author : restorer, isMoved, formats)
                .reinsert(author, false);
    }

    /** Returns this span joined with {@code next}, or null if their histories differ. */
    @Nullable
    Span join(Span next) {
        boolean isContinuation = writer == next.writer
                && offset + length == next.offset
                && reinserter == next.reinserter
                && restorer == next.restorer
                && isMoved == next.isMoved
                && formats == next.formats;
        return isContinuation
                ? new Span(length + next.length, writer, offset, reinserter, restorer, isMoved, formats)
                : null;
    }

    long getFirstId() {
        return (long) writer << 32 | Integer.toUnsignedLong(offset);
    }

    long getLastId() {
        return getFirstId() + length - 1;
    }

    /** Counts the format changes as if no other span shared them. */
    long estimateBytes() {
        return HEAP_BYTES + FormatChange.estimateBytes(formats);
    }

    /** Identifies the position after the last character. */
    long getEndAnchor() {
        return (long) writer << 33 | (isMoved ? 1L << 32 : 0) | Integer.toUnsignedLong(offset + length);
    }

    /** Reads a list of spans from start to end, in pieces of any length. */
    static final class Cursor {
        private final List<Span> spans;
        private int index;
        private int start;

        Cursor(List<Span> spans) {
            this.spans = spans;
        }

        List<Span> readSpans(int length) {
            List<Span> result = new ArrayList<>();
            for (int remainingLength = length; remainingLength > 0; ) {
                Span span = spans.get(index);
                int end = Math.min(span.length, start + remainingLength);
                result.add(span.getSlice(start, end));
                remainingLength -= end - start;
                start = end % span.length;
                index += end / span.length;
            }
            return result;
        }
    }
}
