package dev.lattice.ot;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client's consecutive edits while they are transformed past other clients' entries.
 *
 * <p>The edits are held as {@link Hunks}. An entry that touches none only moves them, which allocates nothing. So composed and pipelined edits,
 * which a client sends when it falls behind, cost about as little as keystrokes. See journal/hot-room-collapse.md.
 */
final class EditPipeline {
    /** Every hunk of an entry is compared with every hunk here, whereas a general transformation is linear. */
    static final int MAX_COMPONENT_COUNT = 64;

    private final List<PendingEdit> edits;
    private int[] hunks = {};

    /** Equal to {@link #hunks} apart from the starts, so that a shift that fails midway changes nothing. */
    private int[] nextHunks = {};

    private int endOffset;

    /** Whether {@link #hunks} supersedes the positions in {@link #edits}. */
    private boolean hasHunks;

    EditPipeline(List<PendingEdit> edits) {
        this.edits = new ArrayList<>(edits);
        readHunks();
    }

    /** Returns the number of the oldest edit, or {@link Long#MAX_VALUE} if there is none. */
    long getOldestSeq() {
        return edits.isEmpty() ? Long.MAX_VALUE : edits.get(0).seq();
    }

    void removeOldestEdit() {
        writeHunks();
        edits.remove(0);
        readHunks();
    }

    /** Returns the transformed edits. The pipeline must not be used afterward. */
    List<PendingEdit> finishEdits() {
        writeHunks();
        return edits;
    }

    /**
     * Moves the edits past the entries from {@code firstIndex} on, and returns the index of the first one that needs
     * {@link #transformPast}, or {@code endIndex}.
     *
     * @param entryHunks for each entry whose shape is not simple, or an empty array if it has too many components
     */
    int shiftPastEntries(long[] shapes, int[][] entryHunks, int firstIndex, int endIndex) {
        if (!hasHunks) {
            return firstIndex;
        }
        int[] current = hunks;
        int[] next = nextHunks;
        int index = firstIndex;
        for (; index < endIndex; index++) {
            long shape = shapes[index];
            int lengthChange = SimpleShapes.getLengthChange(shape);
            boolean isShifted = shape == SimpleShapes.NOT_SIMPLE
                    ? tryShiftPast(current, next, entryHunks[index])
                    : tryShift(
                            current,
                            next,
                            SimpleShapes.getPosition(shape),
                            -lengthChange & (lengthChange >> 31),
                            lengthChange);
            if (!isShifted) {
                break;
            }
            int[] previous = current;
            current = next;
            next = previous;
        }
        hunks = current;
        nextHunks = next;
        return index;
    }

    /**
     * Moves the edits past whole blocks from {@code firstIndex} on, and returns the index of the first entry that remains.
     *
     * @param summaries non-null at the first entry of a block
     */
    int shiftPastBlocks(@Nullable BlockSummary[] summaries, int firstIndex, int endIndex) {
        int index = firstIndex;
        int[] ranges = null;
        while (hasHunks && index + BlockSummary.ENTRY_COUNT <= endIndex) {
            BlockSummary summary = summaries[index];
            if (summary == null) {
                break;
            }
            ranges = ranges == null ? computeBaseRanges() : ranges;
            for (int offset = 0; offset < endOffset; offset += Hunks.STRIDE) {
                int shift = summary.findShift(hunks[offset] + ranges[offset], hunks[offset] + ranges[offset + 1]);
                if (shift == BlockSummary.TOUCHED) {
                    return index;
                }
                nextHunks[offset] = hunks[offset] + shift;
            }
            int[] previous = hunks;
            hunks = nextHunks;
            nextHunks = previous;
            index += BlockSummary.ENTRY_COUNT;
        }
        return index;
    }

    /**
     * Returns, at the offset of each hunk, the start and the end of a range that covers it in the version before all
     * edits. Both are relative to the hunk's start, so a shift does not change them.
     */
    private int[] computeBaseRanges() {
        var ranges = new int[endOffset];
        for (int offset = 0; offset < endOffset; offset += Hunks.STRIDE) {
            int start = hunks[offset];
            int end = start + hunks[offset + Hunks.BASE_LENGTH];
            for (int earlier = offset - Hunks.STRIDE; earlier >= 0; earlier -= Hunks.STRIDE) {
                int earlierStart = hunks[earlier];
                int baseEnd = earlierStart + hunks[earlier + Hunks.BASE_LENGTH];
                int lengthChange = hunks[earlier + Hunks.LENGTH_CHANGE];
                start = start > baseEnd + lengthChange ? start - lengthChange : Math.min(start, earlierStart);
                end = end < earlierStart ? end : Math.max(end - lengthChange, baseEnd);
            }
            ranges[offset] = start - hunks[offset];
            ranges[offset + 1] = end - hunks[offset];
        }
        return ranges;
    }

    void transformPast(Delta entry) {
        writeHunks();
        Delta change = entry;
        for (int index = 0; index < edits.size(); index++) {
            PendingEdit edit = edits.get(index);
            edits.set(index, edit.withDelta(change.transformSubmitted(edit.delta(), edit.continuation())));
            if (index + 1 < edits.size()) {
                change = edit.delta().transformLogged(change, edit.continuation());
            }
        }
        readHunks();
    }

    private boolean tryShiftPast(int[] source, int[] target, int[] entry) {
        for (int offset = 0; offset < entry.length; offset += Hunks.STRIDE) {
            if (!tryShift(
                    offset == 0 ? source : target,
                    target,
                    entry[offset],
                    entry[offset + Hunks.BASE_LENGTH],
                    entry[offset + Hunks.LENGTH_CHANGE])) {
                return false;
            }
        }
        return entry.length > 0;
    }

    /** Writes the starts after one hunk of an entry to {@code target}, and returns false if that touches a hunk here. */
    private boolean tryShift(int[] source, int[] target, int start, int baseLength, int lengthChange) {
        int entryStart = start;
        int separation = -1;
        int offset = 0;
        // Not a counted loop, which the compiler would unroll at a loss: it usually runs once or twice.
        while (offset != endOffset) {
            // Negative if that range ends before the other starts. Which one does is unpredictable, so masks select
            // the shifts instead of a branch.
            int hunkStart = source[offset];
            int entryFirst = entryStart + baseLength - hunkStart;
            int hunkFirst = hunkStart + source[offset + Hunks.BASE_LENGTH] - entryStart;
            separation &= entryFirst | hunkFirst;
            target[offset] = hunkStart + (lengthChange & (entryFirst >> 31));
            entryStart += source[offset + Hunks.LENGTH_CHANGE] & (hunkFirst >> 31);
            offset += Hunks.STRIDE;
        }
        return separation < 0;
    }

    private void readHunks() {
        int componentCount = 0;
        for (PendingEdit edit : edits) {
            componentCount += edit.delta().getComponentCount();
        }
        hasHunks = componentCount <= MAX_COMPONENT_COUNT;
        if (!hasHunks) {
            return;
        }
        if (Hunks.STRIDE * componentCount > hunks.length) {
            hunks = new int[Hunks.STRIDE * componentCount];
            nextHunks = new int[hunks.length];
        }
        endOffset = 0;
        for (PendingEdit edit : edits) {
            endOffset = Hunks.appendHunks(edit.delta(), hunks, endOffset);
        }
        System.arraycopy(hunks, 0, nextHunks, 0, endOffset);
    }

    /** Gives each plain retain the length that ends at the start of its hunk. */
    private void writeHunks() {
        int hunkIndex = 0;
        for (int editIndex = 0; hasHunks && editIndex < edits.size(); editIndex++) {
            PendingEdit edit = edits.get(editIndex);
            var components = new ArrayList<Component>(edit.delta().getComponentCount());
            int position = 0;
            for (int index = 0; index < edit.delta().getComponentCount(); index++) {
                Component component = edit.delta().getComponent(index);
                if (component.isPlainRetain()) {
                    component = Component.retain(hunks[Hunks.STRIDE * hunkIndex++] - position, Attributes.NONE);
                } else if (index == 0) {
                    // A hunk at index 0 has no retain, and no entry can precede it without touching it.
                    hunkIndex++;
                }
                components.add(component);
                position += Hunks.getTargetLength(component);
            }
            edits.set(editIndex, edit.withDelta(Delta.create(components)));
        }
    }
}
