package dev.lattice.ot;

import java.util.Arrays;

/**
 * The regions of a version that a block of consecutive entries touches, and how far the block moves the text between
 * them. An edit that touches no region passes the whole block in one search, with the result of passing each entry.
 */
final class BlockSummary {
    static final int ENTRY_COUNT = 64;
    static final int TOUCHED = Integer.MIN_VALUE;

    /** Ascending, in the version before the block. */
    private int[] starts = new int[ENTRY_COUNT];

    private int[] ends = new int[ENTRY_COUNT];

    /** The length change of all regions before each one, and last of all regions. */
    private int[] shifts = new int[ENTRY_COUNT + 1];

    private int regionCount;

    /** Adds the block's next hunk, which applies after all earlier ones. */
    void addHunk(int start, int baseLength, int lengthChange) {
        int end = start + baseLength;
        int firstIndex = 0;
        while (firstIndex < regionCount && ends[firstIndex] + shifts[firstIndex + 1] < start) {
            firstIndex++;
        }
        int endIndex = firstIndex;
        while (endIndex < regionCount && starts[endIndex] + shifts[endIndex] <= end) {
            endIndex++;
        }
        int mergedStart = start - shifts[firstIndex];
        int mergedEnd = end - shifts[endIndex];
        if (firstIndex < endIndex) {
            mergedStart = Math.min(mergedStart, starts[firstIndex]);
            mergedEnd = Math.max(mergedEnd, ends[endIndex - 1]);
        }
        if (regionCount == starts.length) {
            starts = Arrays.copyOf(starts, 2 * regionCount);
            ends = Arrays.copyOf(ends, 2 * regionCount);
            shifts = Arrays.copyOf(shifts, 2 * regionCount + 1);
        }
        int laterCount = regionCount - endIndex;
        System.arraycopy(starts, endIndex, starts, firstIndex + 1, laterCount);
        System.arraycopy(ends, endIndex, ends, firstIndex + 1, laterCount);
        System.arraycopy(shifts, endIndex, shifts, firstIndex + 1, laterCount + 1);
        starts[firstIndex] = mergedStart;
        ends[firstIndex] = mergedEnd;
        regionCount = firstIndex + 1 + laterCount;
        for (int index = firstIndex + 1; index <= regionCount; index++) {
            shifts[index] += lengthChange;
        }
    }

    /** Returns how far the block moves the range from {@code start} to {@code end}, or {@link #TOUCHED}. */
    int findShift(int start, int end) {
        // Finds the first region that does not end before start. The comparisons are unpredictable, so a mask replaces
        // them.
        int index = 0;
        for (int count = regionCount; count > 0; count >>= 1) {
            index += ((count + 1) >> 1) & ((ends[index + ((count - 1) >> 1)] - start) >> 31);
        }
        return index < regionCount && starts[index] <= end ? TOUCHED : shifts[index];
    }
}
