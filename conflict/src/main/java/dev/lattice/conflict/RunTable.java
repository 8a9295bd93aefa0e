package dev.lattice.conflict;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Disjoint ranges of offsets with a value each, in sorted blocks. {@link #seek} selects the run that the other methods use. */
final class RunTable {
    private static final int MAX_BLOCK_SIZE = 64;

    private static final class Block {
        int[] starts;
        int[] ends;

        @Nullable
        Object[] values;

        int size;

        Block(int capacity) {
            starts = new int[capacity];
            ends = new int[capacity];
            values = new Object[capacity];
        }

        void copyRuns(int index, Block target, int targetIndex) {
            System.arraycopy(starts, index, target.starts, targetIndex, size - index);
            System.arraycopy(ends, index, target.ends, targetIndex, size - index);
            System.arraycopy(values, index, target.values, targetIndex, size - index);
        }
    }

    /** Only a single block can be empty. */
    private Block[] blocks = {new Block(2)};

    /** The end of the last run of each block but the last. */
    private int[] limits = new int[1];

    private int blockCount = 1;
    private int runCount;
    private int blockIndex;
    private int runIndex;

    int getRunCount() {
        return runCount;
    }

    /** Selects the first run that ends after {@code offset}, and returns whether there is one. */
    boolean seek(int offset) {
        blockIndex = countThrough(limits, blockCount - 1, offset);
        Block block = blocks[blockIndex];
        runIndex = countThrough(block.ends, block.size, offset);
        return runIndex < block.size;
    }

    private static int countThrough(int[] sorted, int size, int value) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] <= value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    int getStart() {
        return blocks[blockIndex].starts[runIndex];
    }

    int getEnd() {
        return blocks[blockIndex].ends[runIndex];
    }

    @Nullable
    Object getValue() {
        return blocks[blockIndex].values[runIndex];
    }

    /** Gives {@code value} to {@code [start, end)}, which must lie within one run or one gap. Null removes that range. */
    void putRun(int start, int end, @Nullable Object value) {
        if (!seek(start) || getStart() >= end) {
            if (value != null) {
                insertRun(start, end, value);
            }
            return;
        }
        if (getStart() < start) {
            splitRun(start);
        }
        if (end < getEnd()) {
            splitRun(end);
            seek(start);
        }
        if (value == null) {
            removeRun();
        } else {
            blocks[blockIndex].values[runIndex] = value;
        }
    }

    /** Selects the second part. */
    private void splitRun(int offset) {
        int start = getStart();
        blocks[blockIndex].starts[runIndex] = offset;
        insertRun(start, offset, getValue());
        seek(offset);
    }

    /** Inserts before the selected run, or after the last. */
    private void insertRun(int start, int end, @Nullable Object value) {
        Block block = blocks[blockIndex];
        if (block.size == block.starts.length) {
            block.starts = Arrays.copyOf(block.starts, 2 * block.size);
            block.ends = Arrays.copyOf(block.ends, 2 * block.size);
            block.values = Arrays.copyOf(block.values, 2 * block.size);
        }
        block.copyRuns(runIndex, block, runIndex + 1);
        block.starts[runIndex] = start;
        block.ends[runIndex] = end;
        block.values[runIndex] = value;
        runCount++;
        if (++block.size == MAX_BLOCK_SIZE) {
            splitBlock(block);
        }
    }

    private void splitBlock(Block block) {
        var second = new Block(MAX_BLOCK_SIZE);
        second.size = MAX_BLOCK_SIZE / 2;
        block.copyRuns(second.size, second, 0);
        block.size = second.size;
        Arrays.fill(block.values, block.size, MAX_BLOCK_SIZE, null);
        if (blockCount == blocks.length) {
            blocks = Arrays.copyOf(blocks, 2 * blockCount);
            limits = Arrays.copyOf(limits, 2 * blockCount);
        }
        moveBlocks(blockIndex, 1);
        blocks[blockIndex + 1] = second;
        limits[blockIndex] = block.ends[block.size - 1];
    }

    private void removeRun() {
        Block block = blocks[blockIndex];
        block.copyRuns(runIndex + 1, block, runIndex);
        block.values[--block.size] = null;
        runCount--;
        if (block.size > 0) {
            limits[blockIndex] = block.ends[block.size - 1];
        } else if (blockCount > 1) {
            moveBlocks(blockIndex + 1, -1);
        }
    }

    private void moveBlocks(int firstIndex, int distance) {
        System.arraycopy(blocks, firstIndex, blocks, firstIndex + distance, blockCount - firstIndex);
        System.arraycopy(limits, firstIndex, limits, firstIndex + distance, blockCount - firstIndex);
        blockCount += distance;
    }
}
