package dev.lattice.ot;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Log entries in ascending {@code seq}, packed for transforming a later edit through them one by one. A step past a
 * simple entry reads one long and allocates nothing, unless the two touch, and an edit passes a block of entries that it does not touch in one step.
 *
 * <p>Transformation does not depend on what an entry inserts, so a simple entry is stored without its text. The caller
 * bounds the size. Not thread-safe.
 */
public final class TransformBuffer {
    private static final int MIN_CAPACITY = 4;
    private static final int MIN_LARGE_COMPONENT_COUNT = 256;
    /** A step of a {@link ComponentBuffer} scans and moves this many components in the time of transforming one. */
    private static final int MOVED_COMPONENTS_PER_COST = 16;

    /** A character can have a retain and an insert, and a {@link ComponentBuffer} copies each besides transforming it. */
    private static final int WINDOW_COST_PER_CHARACTER = 4;

    /** An {@link EditPipeline} shifts this many components in the time of transforming one. */
    private static final int SHIFTED_COMPONENTS_PER_COST = 4;

    private static final int[] NO_HUNKS = {};

    private long[] seqs = new long[0];
    private long[] shapes = new long[0];

    /** Non-null exactly where the shape is {@link SimpleShapes#NOT_SIMPLE}. */
    private @Nullable Delta[] generalEntries = new Delta[0];

    /** The {@link Hunks} of each general entry that an {@link EditPipeline} can be shifted past. */
    private int[][] entryHunks = new int[0][];

    /** At the first entry of each complete block, unless one of its entries has no hunks. */
    private @Nullable BlockSummary[] summaries = new BlockSummary[0];

    /** The entries at the end that belong to no complete block. */
    private int openBlockSize;

    private int start;
    private int end;

    public int size() {
        return end - start;
    }

    /** Appends an entry. {@code seq} must exceed that of the last entry; gaps are allowed. */
    public void add(long seq, Delta entry) {
        requireAscending(seq);
        reserveEntry();
        seqs[end] = seq;
        setEntry(end++, entry);
        openBlockSize = (openBlockSize + 1) % BlockSummary.ENTRY_COUNT;
        if (openBlockSize == 0 && size() >= BlockSummary.ENTRY_COUNT) {
            summaries[end - BlockSummary.ENTRY_COUNT] = summarizeLastBlock();
        }
    }

    /** Removes the entries up to and including {@code seq}. */
    public void removeThrough(long seq) {
        int newStart = findIndexAfter(seq);
        Arrays.fill(generalEntries, start, newStart, null);
        Arrays.fill(entryHunks, start, newStart, NO_HUNKS);
        Arrays.fill(summaries, start, newStart, null);
        start = newStart;
        if (start == end) {
            start = 0;
            end = 0;
        }
    }

    /** Returns {@code edit} transformed through the entries after {@code baseSeq}, as by {@link Delta#transformSubmitted}. */
    public Delta transformAfter(long baseSeq, Delta edit, boolean continuation) {
        var pendingEdit = new PendingEdit(Long.MAX_VALUE, edit, continuation);
        return transformEdits(List.of(pendingEdit), baseSeq, Long.MAX_VALUE)
                .get(0)
                .delta();
    }

    /**
     * Returns one client's {@code edits}, which apply in order to version {@code baseSeq}, as that client holds them at
     * version {@code lastSeq}. The entry with an edit's own {@code seq} removes that edit.
     */
    public List<PendingEdit> transformEdits(List<PendingEdit> edits, long baseSeq, long lastSeq) {
        int index = findIndexAfter(baseSeq);
        int endIndex = findIndexAfter(lastSeq);
        if (index >= endIndex) {
            return edits;
        }
        PendingEdit first = edits.get(0);
        if (edits.size() == 1
                && first.seq() > seqs[endIndex - 1]
                && first.delta().getComponentCount() >= MIN_LARGE_COMPONENT_COUNT) {
            return List.of(first.withDelta(transformLargeEdit(index, endIndex, first.delta(), first.continuation())));
        }
        var pipeline = new EditPipeline(edits);
        while (true) {
            int ownIndex = Math.min(findIndexAfter(pipeline.getOldestSeq() - 1), endIndex);
            transformPipeline(pipeline, index, ownIndex);
            index = ownIndex;
            if (index++ == endIndex) {
                return pipeline.finishEdits();
            }
            pipeline.removeOldestEdit();
        }
    }

    /** Returns the work of {@link #transformEdits} on pipelined edits for each entry, in transformed components. */
    public static int estimateStepCost(int componentCount) {
        return componentCount <= EditPipeline.MAX_COMPONENT_COUNT
                ? Math.max(1, componentCount / SHIFTED_COMPONENTS_PER_COST)
                : componentCount;
    }

    /** Returns the work of {@link #transformAfter} on the edit's components, in transformed components. */
    public long estimateEditCost(long baseSeq, int editComponentCount) {
        int firstIndex = findIndexAfter(baseSeq);
        if (editComponentCount < MIN_LARGE_COMPONENT_COUNT) {
            return (long) (end - firstIndex) * estimateStepCost(editComponentCount);
        }
        long cost = 0;
        for (int index = firstIndex; index < end; index++) {
            cost += Math.min(
                    editComponentCount, editComponentCount / MOVED_COMPONENTS_PER_COST + estimateWindowCost(index));
        }
        return cost;
    }

    private void transformPipeline(EditPipeline pipeline, int firstIndex, int endIndex) {
        int index = firstIndex;
        while ((index = pipeline.shiftPastBlocks(summaries, index, endIndex)) < endIndex) {
            int remainingCount = 1 + Math.floorMod(end - openBlockSize - index - 1, BlockSummary.ENTRY_COUNT);
            int blockEndIndex = Math.min(index + remainingCount, endIndex);
            while ((index = pipeline.shiftPastEntries(shapes, entryHunks, index, blockEndIndex)) < blockEndIndex) {
                pipeline.transformPast(getEntry(index++));
            }
        }
    }

    private @Nullable BlockSummary summarizeLastBlock() {
        var summary = new BlockSummary();
        for (int index = end - BlockSummary.ENTRY_COUNT; index < end; index++) {
            int[] hunks = entryHunks[index];
            if (shapes[index] != SimpleShapes.NOT_SIMPLE) {
                int lengthChange = SimpleShapes.getLengthChange(shapes[index]);
                summary.addHunk(SimpleShapes.getPosition(shapes[index]), Math.max(0, -lengthChange), lengthChange);
            } else if (hunks.length == 0) {
                return null;
            }
            for (int offset = 0; offset < hunks.length; offset += Hunks.STRIDE) {
                summary.addHunk(hunks[offset], hunks[offset + Hunks.BASE_LENGTH], hunks[offset + Hunks.LENGTH_CHANGE]);
            }
        }
        return summary;
    }

    private Delta transformLargeEdit(int firstIndex, int endIndex, Delta edit, boolean continuation) {
        Delta currentEdit = edit;
        int index = firstIndex;
        while (index < endIndex) {
            if (estimateWindowCost(index) >= edit.getComponentCount()) {
                currentEdit = getEntry(index++).transformSubmitted(currentEdit, continuation);
                continue;
            }
            var buffer = new ComponentBuffer(currentEdit, continuation);
            while (index < endIndex && estimateWindowCost(index) < edit.getComponentCount()) {
                buffer.transformPast(getEntry(index++));
            }
            currentEdit = buffer.toDelta();
        }
        return currentEdit;
    }

    /** Returns the work of a {@link ComponentBuffer} on the components that overlap a general entry. */
    private long estimateWindowCost(int index) {
        Delta entry = generalEntries[index];
        return entry == null ? 0 : (long) WINDOW_COST_PER_CHARACTER * (entry.getBaseLength() - entry.getStartIndex());
    }

    /** Returns a delta that transforms other deltas as the entry does. */
    private Delta getEntry(int index) {
        Delta entry = generalEntries[index];
        if (entry != null) {
            return entry;
        }
        int position = SimpleShapes.getPosition(shapes[index]);
        int lengthChange = SimpleShapes.getLengthChange(shapes[index]);
        return lengthChange > 0
                ? Delta.insertAt(position, " ".repeat(lengthChange))
                : Delta.deleteAt(position, -lengthChange);
    }

    private void setEntry(int index, Delta entry) {
        shapes[index] = entry.getShape();
        generalEntries[index] = shapes[index] == SimpleShapes.NOT_SIMPLE ? entry : null;
        boolean hasHunks =
                generalEntries[index] != null && entry.getComponentCount() <= EditPipeline.MAX_COMPONENT_COUNT;
        entryHunks[index] = hasHunks ? Hunks.packHunks(entry) : NO_HUNKS;
    }

    private int findIndexAfter(long seq) {
        int index = Arrays.binarySearch(seqs, start, end, seq);
        return index >= 0 ? index + 1 : -index - 1;
    }

    private void requireAscending(long seq) {
        if (end > start && seq <= seqs[end - 1]) {
            throw new IllegalArgumentException("Entry seq=" + seq + " must exceed lastSeq=" + seqs[end - 1]);
        }
    }

    private void reserveEntry() {
        if (end == seqs.length) {
            int newEnd = start + Math.max(MIN_CAPACITY, 2 * (size() + 1));
            seqs = Arrays.copyOfRange(seqs, start, newEnd);
            shapes = Arrays.copyOfRange(shapes, start, newEnd);
            generalEntries = Arrays.copyOfRange(generalEntries, start, newEnd);
            entryHunks = Arrays.copyOfRange(entryHunks, start, newEnd);
            summaries = Arrays.copyOfRange(summaries, start, newEnd);
            end -= start;
            start = 0;
        }
    }
}
