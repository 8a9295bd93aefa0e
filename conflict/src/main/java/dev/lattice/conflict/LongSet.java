package dev.lattice.conflict;

import java.util.Arrays;

/** A set of a few hashes. It searches linearly: a hunk has a few dozen fragments, and a boxed key costs more than that. */
final class LongSet {
    private long[] values = new long[16];
    private int size;

    boolean contains(long value) {
        for (int index = 0; index < size; index++) {
            if (values[index] == value) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code value} is new. */
    boolean add(long value) {
        if (contains(value)) {
            return false;
        }
        values = size < values.length ? values : Arrays.copyOf(values, 2 * size);
        values[size++] = value;
        return true;
    }
}
