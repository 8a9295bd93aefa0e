package dev.lattice.ot;

/**
 * Transformation of simple deltas without allocation. A <em>shape</em> packs a position and a length change (positive
 * for an insert, negative for a delete, 0 for the empty delta) into a long.
 */
final class SimpleShapes {
    static final long EMPTY = 0;

    /** Not a shape, because positions are never negative. */
    static final long NOT_SIMPLE = -1;

    private SimpleShapes() {}

    static long pack(int position, int lengthChange) {
        return ((long) position << Integer.SIZE) | Integer.toUnsignedLong(lengthChange);
    }

    static int getPosition(long shape) {
        return (int) (shape >> Integer.SIZE);
    }

    static int getLengthChange(long shape) {
        return (int) shape;
    }

    /** Returns {@code other} after {@code applied}, or {@link #NOT_SIMPLE} if an insert splits its deleted range. */
    static long transform(long applied, long other, boolean priority) {
        int appliedStart = getPosition(applied);
        int appliedChange = getLengthChange(applied);
        int otherStart = getPosition(other);
        int otherChange = getLengthChange(other);
        int appliedEnd = appliedStart - Math.min(appliedChange, 0);
        int otherEnd = otherStart - Math.min(otherChange, 0);
        // Negative if that range ends before the other starts. Which side an edit is on is unpredictable, so the
        // usual case, ranges that do not touch, selects the shift with a mask instead of a branch.
        int appliedFirst = appliedEnd - otherStart;
        int otherFirst = otherEnd - appliedStart;
        if ((appliedFirst | otherFirst) < 0) {
            return other + ((long) (appliedChange & (appliedFirst >> 31)) << Integer.SIZE);
        }
        if (otherChange == 0 || appliedChange == 0) {
            return other;
        }
        if (appliedChange > 0) {
            if (appliedStart < otherStart || (appliedStart == otherStart && (priority || otherChange < 0))) {
                return pack(otherStart + appliedChange, otherChange);
            }
            return appliedStart < otherEnd ? NOT_SIMPLE : other;
        }
        int newStart = otherStart - Math.max(0, Math.min(appliedEnd, otherStart) - appliedStart);
        int overlap = Math.max(0, Math.min(appliedEnd, otherEnd) - Math.max(appliedStart, otherStart));
        int newChange = otherChange + overlap;
        return newChange == 0 ? EMPTY : pack(newStart, newChange);
    }
}
