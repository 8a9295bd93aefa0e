package dev.lattice.sequencer.conflict;

import java.util.BitSet;
import java.util.List;

/** A Bloom filter of the 8-grams in an entry's inserts. It spares each mark a scan of an unrelated paste. */
final class InsertFilter {
    /** A hash shifts by one byte for each character, so it depends only on this many. */
    private static final int GRAM_LENGTH = Long.BYTES;

    private static final int BITS_PER_GRAM = 16;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final BitSet grams = new BitSet();
    private final int indexShift;

    InsertFilter(List<TextChange> inserts) {
        long length =
                inserts.stream().mapToLong(insert -> insert.text().length()).sum();
        indexShift = Long.numberOfLeadingZeros(BITS_PER_GRAM * (1 + length));
        for (TextChange insert : inserts) {
            long hash = 0;
            for (int index = 0; index < insert.text().length(); index++) {
                hash = (hash << Byte.SIZE) ^ insert.text().charAt(index);
                grams.set(computeBitIndex(hash));
            }
        }
    }

    /** Returns false only if no insert contains {@code text}. */
    boolean mayContainText(String text) {
        long hash = 0;
        for (int index = 0; index < text.length(); index++) {
            hash = (hash << Byte.SIZE) ^ text.charAt(index);
            if (index >= GRAM_LENGTH - 1 && !grams.get(computeBitIndex(hash))) {
                return false;
            }
        }
        return true;
    }

    private int computeBitIndex(long hash) {
        return (int) ((hash * HASH_MULTIPLIER) >>> indexShift);
    }
}
