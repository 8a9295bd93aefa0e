package dev.lattice.conflict;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable sequence of character IDs, held as runs of consecutive ones. See {@link Window} for IDs. */
final class IdList {
    static final IdList EMPTY = new IdList(new long[0], 0);

    /** The start and the end of each run. */
    private final long[] bounds;

    private final int length;
    private long @Nullable [] sortedBounds;

    private IdList(long[] bounds, int length) {
        this.bounds = bounds;
        this.length = length;
    }

    static IdList fromRun(long startId, int length) {
        return length == 0 ? EMPTY : new IdList(new long[] {startId, startId + length}, length);
    }

    int getLength() {
        return length;
    }

    boolean isEmpty() {
        return length == 0;
    }

    int getRunCount() {
        return bounds.length / 2;
    }

    long getRunStart(int runIndex) {
        return bounds[2 * runIndex];
    }

    long getRunEnd(int runIndex) {
        return bounds[2 * runIndex + 1];
    }

    /** Returns the start and the end of each run. The caller must not change them. */
    long[] getBounds() {
        return bounds;
    }

    long getFirstId() {
        return bounds[0];
    }

    long getLastId() {
        return bounds[bounds.length - 1] - 1;
    }

    long[] toArray() {
        var ids = new long[length];
        int index = 0;
        for (int offset = 0; offset < bounds.length; offset += 2) {
            for (long id = bounds[offset]; id < bounds[offset + 1]; id++) {
                ids[index++] = id;
            }
        }
        return ids;
    }

    /** Returns the first index of {@code id}, or -1. */
    int indexOf(long id) {
        int index = 0;
        for (int offset = 0; offset < bounds.length; offset += 2) {
            if (bounds[offset] <= id && id < bounds[offset + 1]) {
                return index + (int) (id - bounds[offset]);
            }
            index += (int) (bounds[offset + 1] - bounds[offset]);
        }
        return -1;
    }

    /** Returns the part of {@code [start, end)} that exists. */
    IdList slice(int start, int end) {
        if (start <= 0 && end >= length) {
            return this;
        }
        return start >= end ? EMPTY : new Builder().addSlice(bounds, start, end).build();
    }

    IdList concat(IdList other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        return new Builder(getRunCount() + other.getRunCount())
                .addAll(this)
                .addAll(other)
                .build();
    }

    boolean contains(long id) {
        return (countBoundsThrough(getSortedBounds(), id) & 1) == 1;
    }

    /** Takes time by the runs of the shorter list. */
    boolean overlaps(IdList other) {
        return !(bounds.length <= other.bounds.length ? intersect(other) : other.intersect(this)).isEmpty();
    }

    /** Takes time by the runs of {@code other}, which must not repeat an ID. */
    boolean containsAll(IdList other) {
        return other.length <= length && other.subtract(this).isEmpty();
    }

    /** Keeps the order of this list, and takes time by its runs. */
    IdList intersect(IdList other) {
        return isEmpty() || other.isEmpty() ? EMPTY : selectIds(other, true);
    }

    /** Keeps the order of this list, and takes time by its runs. */
    IdList subtract(IdList other) {
        return isEmpty() || other.isEmpty() ? this : selectIds(other, false);
    }

    private IdList selectIds(IdList other, boolean keepsMembers) {
        long[] sorted = other.getSortedBounds();
        if (bounds.length == 2) {
            int index = countBoundsThrough(sorted, bounds[0]);
            if (index == sorted.length || sorted[index] >= bounds[1]) {
                return ((index & 1) == 1) == keepsMembers ? this : EMPTY;
            }
        }
        var result = new Builder();
        for (int offset = 0; offset < bounds.length; offset += 2) {
            long id = bounds[offset];
            for (int index = countBoundsThrough(sorted, id); id < bounds[offset + 1]; index++) {
                long endId = index < sorted.length ? Math.min(sorted[index], bounds[offset + 1]) : bounds[offset + 1];
                if (((index & 1) == 1) == keepsMembers) {
                    result.addRun(id, endId);
                }
                id = endId;
            }
        }
        return result.build();
    }

    private static int countBoundsThrough(long[] sorted, long id) {
        int index = Arrays.binarySearch(sorted, id);
        return index >= 0 ? index + 1 : -index - 1;
    }

    /** Returns the bounds of the union of the runs, which ascend strictly. */
    private long[] getSortedBounds() {
        if (bounds.length <= 2) {
            return bounds;
        }
        if (sortedBounds == null) {
            var starts = new long[getRunCount()];
            var ends = new long[getRunCount()];
            Arrays.setAll(starts, this::getRunStart);
            Arrays.setAll(ends, this::getRunEnd);
            Arrays.sort(starts);
            Arrays.sort(ends);
            var sorted = new long[bounds.length];
            int count = 0;
            for (int index = 0; index < starts.length; index++) {
                if (count == 0 || starts[index] > sorted[count - 1]) {
                    sorted[count] = starts[index];
                    count += 2;
                }
                sorted[count - 1] = ends[index];
            }
            sortedBounds = Arrays.copyOf(sorted, count);
        }
        return sortedBounds;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IdList list && Arrays.equals(bounds, list.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    /** Reads a list in consecutive parts. */
    static final class Cursor {
        private final long[] bounds;
        private int offset;
        private long consumedLength;

        Cursor(IdList list) {
            bounds = list.bounds;
        }

        /** Returns the next {@code count} IDs, or as many as remain. */
        IdList readIds(int count) {
            var result = new Builder();
            while (result.length < count && offset < bounds.length) {
                long startId = bounds[offset] + consumedLength;
                long endId = Math.min(bounds[offset + 1], startId + count - result.length);
                result.addRun(startId, endId);
                consumedLength += endId - startId;
                if (endId == bounds[offset + 1]) {
                    offset += 2;
                    consumedLength = 0;
                }
            }
            return result.build();
        }
    }

    /** Joins consecutive runs, so equal sequences give equal lists. */
    static final class Builder {
        private long[] bounds;
        private int count;
        private int length;

        Builder() {
            bounds = EMPTY.bounds;
        }

        Builder(int expectedRunCount) {
            bounds = new long[2 * expectedRunCount];
        }

        int getLength() {
            return length;
        }

        Builder addRun(long startId, long endId) {
            if (startId == endId) {
                return this;
            }
            length += (int) (endId - startId);
            if (count == 0 || bounds[count - 1] != startId) {
                if (count == bounds.length) {
                    bounds = Arrays.copyOf(bounds, count == 0 ? 2 : 4 * count);
                }
                bounds[count] = startId;
                count += 2;
            }
            bounds[count - 1] = endId;
            return this;
        }

        Builder addAll(IdList list) {
            for (int offset = 0; offset < list.bounds.length; offset += 2) {
                addRun(list.bounds[offset], list.bounds[offset + 1]);
            }
            return this;
        }

        /** Adds the part of {@code [start, end)} that the runs with {@code runBounds} have. */
        Builder addSlice(long[] runBounds, int start, int end) {
            long index = 0;
            for (int offset = 0; offset < runBounds.length && index < end && start < end; offset += 2) {
                long firstId = runBounds[offset] - index;
                long endIndex = runBounds[offset + 1] - firstId;
                if (endIndex > start) {
                    addRun(firstId + Math.max(start, index), firstId + Math.min(end, endIndex));
                }
                index = endIndex;
            }
            return this;
        }

        /** The result may share the array, so nothing may be added afterwards. */
        IdList build() {
            return count == 0
                    ? EMPTY
                    : new IdList(count == bounds.length ? bounds : Arrays.copyOf(bounds, count), length);
        }
    }
}
