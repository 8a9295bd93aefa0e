package dev.lattice.ot;

import java.util.Arrays;

/**
 * The positions of a delta's changes, packed into one array. A <em>hunk</em> is a series of components between plain
 * retains. It takes three ints: its start after the previous hunks have applied, its base length and its length change.
 */
final class Hunks {
    static final int STRIDE = 3;
    static final int BASE_LENGTH = 1;
    static final int LENGTH_CHANGE = 2;

    private Hunks() {}

    static int[] packHunks(Delta delta) {
        var hunks = new int[STRIDE * delta.getComponentCount()];
        return Arrays.copyOf(hunks, appendHunks(delta, hunks, 0));
    }

    /** Writes the hunks of {@code delta} at {@code offset}, and returns the offset after them. */
    static int appendHunks(Delta delta, int[] hunks, int offset) {
        int endOffset = offset;
        int position = 0;
        boolean isInHunk = false;
        for (int index = 0; index < delta.getComponentCount(); index++) {
            Component component = delta.getComponent(index);
            if (!component.isPlainRetain()) {
                if (!isInHunk) {
                    hunks[endOffset++] = position;
                    hunks[endOffset++] = 0;
                    hunks[endOffset++] = 0;
                }
                int baseLength = component.isInsert() ? 0 : component.length();
                hunks[endOffset - STRIDE + BASE_LENGTH] += baseLength;
                hunks[endOffset - STRIDE + LENGTH_CHANGE] += getTargetLength(component) - baseLength;
            }
            isInHunk = !component.isPlainRetain();
            position += getTargetLength(component);
        }
        return endOffset;
    }

    static int getTargetLength(Component component) {
        return component.isDelete() ? 0 : component.length();
    }
}
