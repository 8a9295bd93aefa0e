package dev.lattice.ot;

import java.util.ArrayList;
import java.util.List;

/**
 * One client's consecutive edits while they are transformed past other clients' entries.
 *
 * <p>The edits are held as <em>hunks</em>: series of components between plain retains, each positioned after the
 * previous hunks. An entry that touches none only moves them, which allocates nothing. So composed and pipelined edits,
 * which a client sends when it falls behind, cost about as little as keystrokes. See journal/hot-room-collapse.md.
 */
final class EditPipeline {
    /** Every hunk of an entry is compared with every hunk here, whereas a general transformation is linear. */
    static final int MAX_COMPONENT_COUNT = 64;

    private final List<PendingEdit> edits;
    private int hunkCount;
    private int[] starts = {};
    private int[] nextStarts = {};
    private int[] baseLengths = {};
    private int[] lengthChanges = {};

    /** Whether {@link #starts} supersedes the positions in {@link #edits}. */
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
     * Transforms past {@code shapes} from {@code firstIndex} on, and returns the index of the first one that needs
     * {@link #transformPast}, or {@code endIndex}.
     */
    int shiftPastShapes(long[] shapes, int firstIndex, int endIndex) {
        int index = firstIndex;
        for (; hasHunks && index < endIndex && shapes[index] != SimpleShapes.NOT_SIMPLE; index++) {
            int lengthChange = SimpleShapes.getLengthChange(shapes[index]);
            if (!tryShift(starts, SimpleShapes.getPosition(shapes[index]), -Math.min(lengthChange, 0), lengthChange)) {
                break;
            }
            commitShift();
        }
        return index;
    }

    void transformPast(Delta entry) {
        if (hasHunks && entry.getShape() == SimpleShapes.NOT_SIMPLE && tryShiftPast(entry)) {
            commitShift();
            return;
        }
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

    private boolean tryShiftPast(Delta entry) {
        if (entry.getComponentCount() > MAX_COMPONENT_COUNT) {
            return false;
        }
        int[] source = starts;
        int position = 0;
        for (int index = 0; index < entry.getComponentCount(); index++) {
            Component component = entry.getComponent(index);
            if (!component.isPlainRetain()) {
                if (!tryShift(source, position, getBaseLength(component), getLengthChange(component))) {
                    return false;
                }
                source = nextStarts;
            }
            position += getBaseLength(component) + getLengthChange(component);
        }
        return true;
    }

    /** Writes the starts after one change of an entry to {@link #nextStarts}, or returns false if it touches a hunk. */
    private boolean tryShift(int[] source, int start, int baseLength, int lengthChange) {
        int changeStart = start;
        for (int index = 0; index < hunkCount; index++) {
            // Negative if that range ends before the other starts. Which one does is unpredictable, so masks select
            // the shifts instead of a branch.
            int hunkStart = source[index];
            int changeFirst = changeStart + baseLength - hunkStart;
            int hunkFirst = hunkStart + baseLengths[index] - changeStart;
            if ((changeFirst | hunkFirst) >= 0) {
                return false;
            }
            nextStarts[index] = hunkStart + (lengthChange & (changeFirst >> 31));
            changeStart += lengthChanges[index] & (hunkFirst >> 31);
        }
        return true;
    }

    private void commitShift() {
        int[] previousStarts = starts;
        starts = nextStarts;
        nextStarts = previousStarts;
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
        if (componentCount > starts.length) {
            starts = new int[componentCount];
            nextStarts = new int[componentCount];
            baseLengths = new int[componentCount];
            lengthChanges = new int[componentCount];
        }
        hunkCount = 0;
        for (PendingEdit edit : edits) {
            addHunks(edit.delta());
        }
    }

    private void addHunks(Delta delta) {
        int position = 0;
        boolean isInHunk = false;
        for (int index = 0; index < delta.getComponentCount(); index++) {
            Component component = delta.getComponent(index);
            if (!component.isPlainRetain()) {
                if (!isInHunk) {
                    starts[hunkCount] = position;
                    baseLengths[hunkCount] = 0;
                    lengthChanges[hunkCount++] = 0;
                }
                baseLengths[hunkCount - 1] += getBaseLength(component);
                lengthChanges[hunkCount - 1] += getLengthChange(component);
            }
            isInHunk = !component.isPlainRetain();
            position += getBaseLength(component) + getLengthChange(component);
        }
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
                    component = Component.retain(starts[hunkIndex++] - position, Attributes.NONE);
                } else if (index == 0) {
                    // A hunk at index 0 has no retain, and no entry can precede it without touching it.
                    hunkIndex++;
                }
                components.add(component);
                position += getBaseLength(component) + getLengthChange(component);
            }
            edits.set(editIndex, edit.withDelta(Delta.create(components)));
        }
    }

    private static int getBaseLength(Component component) {
        return component.isInsert() ? 0 : component.length();
    }

    private static int getLengthChange(Component component) {
        return switch (component.kind()) {
            case RETAIN -> 0;
            case INSERT -> component.length();
            case DELETE -> -component.length();
        };
    }
}
