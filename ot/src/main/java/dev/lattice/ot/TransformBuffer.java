package dev.lattice.ot;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Log entries in ascending {@code seq}, packed for transforming a later edit through them one by one. A step between
 * simple deltas reads one long and allocates nothing. It serves as a document's log tail and as a client's bridge.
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

    private long[] seqs = new long[0];
    private long[] shapes = new long[0];

    /** Non-null exactly where the shape is {@link SimpleShapes#NOT_SIMPLE}. */
    private @Nullable Delta[] generalEntries = new Delta[0];

    private int start;
    private int end;

    public int size() {
        return end - start;
    }

    /** Appends an entry. {@code seq} must exceed that of the last entry; gaps are allowed. */
    public void add(long seq, Delta entry) {
        requireAscending(seq);
        reserveCapacity(1);
        seqs[end] = seq;
        setEntry(end++, entry);
    }

    /** Appends the entries of {@code source} after {@code afterSeq}. */
    public void addEntriesAfter(TransformBuffer source, long afterSeq) {
        addEntriesInRange(source, afterSeq, Long.MAX_VALUE);
    }

    /** Appends the entries of {@code source} in {@code (afterSeq, lastSeq]}. */
    public void addEntriesInRange(TransformBuffer source, long afterSeq, long lastSeq) {
        int sourceIndex = source.findIndexAfter(afterSeq);
        int count = source.findIndexAfter(lastSeq) - sourceIndex;
        if (count > 0) {
            requireAscending(source.seqs[sourceIndex]);
            reserveCapacity(count);
            System.arraycopy(source.seqs, sourceIndex, seqs, end, count);
            System.arraycopy(source.shapes, sourceIndex, shapes, end, count);
            System.arraycopy(source.generalEntries, sourceIndex, generalEntries, end, count);
            end += count;
        }
    }

    /** Removes the entries up to and including {@code seq}. */
    public void removeThrough(long seq) {
        int newStart = findIndexAfter(seq);
        Arrays.fill(generalEntries, start, newStart, null);
        start = newStart;
        if (start == end) {
            start = 0;
            end = 0;
        }
    }

    /** Returns {@code edit} transformed through the entries after {@code baseSeq}, as by {@link Delta#transformSubmitted}. */
    public Delta transformAfter(long baseSeq, Delta edit, boolean continuation) {
        int firstIndex = findIndexAfter(baseSeq);
        return edit.getComponentCount() < MIN_LARGE_COMPONENT_COUNT
                ? transformFrom(firstIndex, edit, continuation, false)
                : transformLargeEdit(firstIndex, edit, continuation);
    }

    /** Returns the work of {@link #transformAfter} on the edit's components, in transformed components. */
    public long estimateEditCost(long baseSeq, int editComponentCount) {
        int firstIndex = findIndexAfter(baseSeq);
        if (editComponentCount < MIN_LARGE_COMPONENT_COUNT) {
            return (long) (end - firstIndex) * editComponentCount;
        }
        long cost = 0;
        for (int index = firstIndex; index < end; index++) {
            cost += Math.min(
                    editComponentCount, editComponentCount / MOVED_COMPONENTS_PER_COST + estimateWindowCost(index));
        }
        return cost;
    }

    /** Like {@link #transformAfter}, and also transforms those entries in place, so that they follow {@code edit}. */
    public Delta transformBothAfter(long baseSeq, Delta edit, boolean continuation) {
        return transformFrom(findIndexAfter(baseSeq), edit, continuation, true);
    }

    private Delta transformLargeEdit(int firstIndex, Delta edit, boolean continuation) {
        Delta currentEdit = edit;
        int index = firstIndex;
        while (index < end) {
            if (estimateWindowCost(index) >= edit.getComponentCount()) {
                currentEdit = getEntry(index++).transformSubmitted(currentEdit, continuation);
                continue;
            }
            var buffer = new ComponentBuffer(currentEdit, continuation);
            while (index < end && estimateWindowCost(index) < edit.getComponentCount()) {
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

    private Delta transformFrom(int firstIndex, Delta edit, boolean continuation, boolean updatesEntries) {
        // While editShape is simple, it supersedes the position and length in currentEdit.
        Delta currentEdit = edit;
        long editShape = edit.getShape();
        for (int index = firstIndex; index < end; index++) {
            long entryShape = shapes[index];
            if (editShape != SimpleShapes.NOT_SIMPLE) {
                if (entryShape != SimpleShapes.NOT_SIMPLE) {
                    long newEditShape = SimpleShapes.transform(entryShape, editShape, !continuation);
                    long newEntryShape =
                            updatesEntries ? SimpleShapes.transform(editShape, entryShape, continuation) : entryShape;
                    if (newEditShape != SimpleShapes.NOT_SIMPLE && newEntryShape != SimpleShapes.NOT_SIMPLE) {
                        editShape = newEditShape;
                        shapes[index] = newEntryShape;
                        continue;
                    }
                }
                currentEdit = currentEdit.withShape(editShape);
            }
            Delta entry = getEntry(index);
            if (updatesEntries) {
                setEntry(index, currentEdit.transformLogged(entry, continuation));
            }
            currentEdit = entry.transformSubmitted(currentEdit, continuation);
            editShape = currentEdit.getShape();
        }
        return editShape == SimpleShapes.NOT_SIMPLE ? currentEdit : currentEdit.withShape(editShape);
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

    private void reserveCapacity(int count) {
        if (end + count > seqs.length) {
            int newEnd = start + Math.max(MIN_CAPACITY, 2 * (size() + count));
            seqs = Arrays.copyOfRange(seqs, start, newEnd);
            shapes = Arrays.copyOfRange(shapes, start, newEnd);
            generalEntries = Arrays.copyOfRange(generalEntries, start, newEnd);
            end -= start;
            start = 0;
        }
    }
}
