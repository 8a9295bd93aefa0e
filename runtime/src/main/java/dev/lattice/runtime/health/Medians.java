package dev.lattice.runtime.health;

import java.util.stream.LongStream;

/** The median that all health statistics use. */
public final class Medians {
    private Medians() {}

    /** Returns the highest value that over half of {@code values} reach, or 0 if there are none. */
    public static long findLowerMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
