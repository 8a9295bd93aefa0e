package dev.lattice.conflict;

import dev.lattice.ot.WordBoundaries;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads the words and the triples of adjacent characters around an index. Two are equal if their IDs are, and all newlines are alike. */
final class Fragments {
    private static final int CONTEXT_LENGTH = WordBoundaries.CONTEXT_LENGTH;
    static final int SHORT_RADIUS = 24;
    static final int LONG_RADIUS = ConflictDetector.MAX_WORD_LENGTH + 2 * CONTEXT_LENGTH;

    /** A filter can remove a sentence that another user is typing. */
    private static final int FILTERED_RADIUS = 512;

    private static final long NEWLINE_KEY = -1;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /**
     * @param ids all its characters but newlines
     * @param marked the middle of a triple, or a whole word
     * @param fault what it is if nobody wrote it
     * @param isSeparator whether {@code marked} is a space or punctuation
     * @param hasSpace whether it has whitespace or an ideograph, which needs none, or starts the document
     */
    record Fragment(long hash, IdList ids, IdList marked, int fault, boolean isSeparator, boolean hasSpace) {}

    /** The characters around the index {@code offset} of {@code text}, whose words are {@code [start, end)}. */
    private record Context(IdList ids, String text, int offset, int start, int end) {}

    private final Window window;
    private final long readableSeq;

    Fragments(Window window, long readableSeq) {
        this.window = window;
        this.readableSeq = readableSeq;
    }

    /**
     * Adds the hashes of the fragments that a change at {@code index} can have made, and of some that are farther away.
     *
     * @param filter returns the characters that count, unless it is null
     */
    void addHashes(IdRope rope, int index, @Nullable UnaryOperator<IdList> filter, LongSet hashes) {
        addFragments(readContext(rope, index, true, filter), hashes, null);
    }

    /** Adds the fragments that a change at {@code index} can have made, if their hashes are new to {@code hashes}. */
    void addNewFragments(
            IdRope rope, int index, @Nullable UnaryOperator<IdList> filter, LongSet hashes, List<Fragment> fragments) {
        addFragments(readContext(rope, index, false, filter), hashes, fragments);
    }

    /** Returns the characters of all fragments that a change at {@code index} can have made. */
    IdList sliceFragments(IdRope rope, int index) {
        Context context = readContext(rope, index, CONTEXT_LENGTH);
        return context.ids.slice(context.start, context.end);
    }

    private Context readContext(IdRope rope, int index, boolean isWide, @Nullable UnaryOperator<IdList> filter) {
        int reach = isWide ? 2 * CONTEXT_LENGTH : CONTEXT_LENGTH;
        return filter == null ? readContext(rope, index, reach) : readFilteredContext(rope, index, reach, filter);
    }

    private Context readContext(IdRope rope, int index, int reach) {
        for (int radius = SHORT_RADIUS; ; radius = LONG_RADIUS) {
            IdList ids = rope.slice(index - radius, index + radius);
            String text = window.readText(ids, readableSeq);
            int offset = Math.min(index, radius);
            int start = findBoundary(text, offset - reach, -1);
            int end = findBoundary(text, offset + reach, 1);
            boolean hasStart = index <= radius || start >= CONTEXT_LENGTH;
            boolean hasEnd = index + radius >= rope.getLength() || end <= text.length() - CONTEXT_LENGTH;
            if ((hasStart && hasEnd) || radius == LONG_RADIUS) {
                return new Context(ids, text, offset, start, end);
            }
        }
    }

    private Context readFilteredContext(IdRope rope, int index, int reach, UnaryOperator<IdList> filter) {
        IdList left = IdList.EMPTY;
        IdList right = IdList.EMPTY;
        for (int radius = 3 * SHORT_RADIUS / 2, readRadius = 0;
                radius <= FILTERED_RADIUS;
                readRadius = radius, radius *= 3) {
            if (left.getLength() < LONG_RADIUS) {
                left = filter.apply(rope.slice(index - radius, index - readRadius))
                        .concat(left);
            }
            if (right.getLength() < LONG_RADIUS) {
                right = right.concat(filter.apply(rope.slice(index + readRadius, index + radius)));
            }
            if ((left.getLength() >= SHORT_RADIUS || index <= radius)
                    && (right.getLength() >= SHORT_RADIUS || index + radius >= rope.getLength())) {
                break;
            }
        }
        left = left.slice(left.getLength() - LONG_RADIUS, left.getLength());
        IdList ids = left.concat(right.slice(0, LONG_RADIUS));
        String text = window.readText(ids, readableSeq);
        int offset = left.getLength();
        return new Context(
                ids, text, offset, findBoundary(text, offset - reach, -1), findBoundary(text, offset + reach, 1));
    }

    private static int findBoundary(String text, int index, int step) {
        int boundary = Math.max(0, Math.min(text.length(), index));
        while (!WordBoundaries.isBoundary(text, boundary)) {
            boundary += step;
        }
        return boundary;
    }

    /** Reads the triples that span the offset of {@code context}, and its words. */
    private void addFragments(Context context, LongSet hashes, @Nullable List<Fragment> fragments) {
        String text = context.text;
        long[] ids = context.ids.toArray();
        window.work.addUnits(10);
        for (int middle = Math.max(0, context.offset - 1);
                middle <= Math.min(context.offset, text.length() - 1);
                middle++) {
            long hash = computeHash(ids, text, middle - 1, middle + 2, true);
            if (text.charAt(middle) != '\n' && hashes.add(hash) && fragments != null) {
                fragments.add(createFragment(hash, ids, text, middle - 1, middle + 2, true));
            }
        }
        for (int wordStart = context.start; wordStart < context.end; ) {
            int wordEnd = findBoundary(text, wordStart + 1, 1);
            long hash = computeHash(ids, text, wordStart, wordEnd, false);
            if (hashes.add(hash) && fragments != null) {
                fragments.add(createFragment(hash, ids, text, wordStart, wordEnd, false));
            }
            wordStart = wordEnd;
        }
    }

    private static char getUnit(String text, int index) {
        return index < 0 || index >= text.length() ? '\n' : text.charAt(index);
    }

    private static long computeHash(long[] ids, String text, int start, int end, boolean isTriple) {
        // A small seed would cancel the difference between two nearby IDs.
        long hash = isTriple ? HASH_MULTIPLIER : 0;
        for (int index = start; index < end; index++) {
            hash = Long.rotateLeft(
                    (hash ^ (getUnit(text, index) == '\n' ? NEWLINE_KEY : ids[index])) * HASH_MULTIPLIER, 29);
        }
        return hash;
    }

    private static Fragment createFragment(long hash, long[] ids, String text, int start, int end, boolean isTriple) {
        var members = new IdList.Builder(end - start);
        boolean hasSpace = false;
        for (int index = start; index < end; index++) {
            char unit = getUnit(text, index);
            hasSpace |= Character.isWhitespace(unit) || Character.isIdeographic(unit);
            if (unit != '\n' || !isTriple) {
                members.addRun(ids[index], ids[index] + 1);
            }
        }
        IdList memberIds = members.build();
        char first = text.charAt(isTriple ? start + 1 : start);
        boolean isSeparator = HunkReader.isSeparator(first) || first == '\n';
        return isTriple
                ? new Fragment(
                        hash,
                        memberIds,
                        IdList.fromRun(ids[start + 1], 1),
                        Dispute.UNWRITTEN_TRIPLE,
                        isSeparator,
                        hasSpace)
                : new Fragment(
                        hash, memberIds, memberIds, Dispute.UNWRITTEN_WORD, isSeparator && end - start == 1, hasSpace);
    }
}
