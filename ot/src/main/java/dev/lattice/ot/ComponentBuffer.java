package dev.lattice.ot;

import java.util.Arrays;
import java.util.List;

/**
 * An edit of many components that is transformed in place. A step past an entry transforms only the components
 * around that entry, with the same result as {@link Delta#transformSubmitted}. See journal/large-edits.md.
 */
final class ComponentBuffer {
    private Component[] components = new Component[0];
    /** The base length of each component, so that a search reads no component. */
    private int[] baseLengths = new int[0];

    private int size;
    private final boolean continuation;

    ComponentBuffer(Delta edit, boolean continuation) {
        this.continuation = continuation;
        replaceRange(0, 0, edit.getComponents());
    }

    /** Transforms the edit past the logged {@code entry}. */
    void transformPast(Delta entry) {
        if (entry.isEmpty()) {
            return;
        }
        int entryPosition = entry.getStartIndex();
        int startIndex = 0;
        int startPosition = 0;
        while (startIndex < size && startPosition + baseLengths[startIndex] < entryPosition) {
            startPosition += baseLengths[startIndex++];
        }
        int endIndex = startIndex;
        for (int position = startPosition; endIndex < size && position <= entry.getBaseLength(); endIndex++) {
            position += baseLengths[endIndex];
        }
        // An insert can move ahead of a delete at startIndex, and merge with the component before that.
        if (startIndex > 0) {
            startPosition -= baseLengths[--startIndex];
        }
        // A delta cannot end with a plain retain.
        if (endIndex < size && components[endIndex - 1].isPlainRetain()) {
            endIndex++;
        }
        Delta window = Delta.create(Arrays.asList(components).subList(startIndex, endIndex));
        Delta shiftedEntry = startPosition == 0 ? entry : entry.shiftBy(-startPosition);
        replaceRange(
                startIndex,
                endIndex,
                shiftedEntry.transformSubmitted(window, continuation).getComponents());
    }

    Delta toDelta() {
        return Delta.create(Arrays.asList(components).subList(0, size));
    }

    private void replaceRange(int startIndex, int endIndex, List<Component> replacement) {
        int newEndIndex = startIndex + replacement.size();
        int newSize = size + newEndIndex - endIndex;
        if (newSize > components.length) {
            components = Arrays.copyOf(components, newSize + newSize / 8);
            baseLengths = Arrays.copyOf(baseLengths, components.length);
        }
        if (newEndIndex != endIndex) {
            System.arraycopy(components, endIndex, components, newEndIndex, size - endIndex);
            System.arraycopy(baseLengths, endIndex, baseLengths, newEndIndex, size - endIndex);
        }
        for (int index = startIndex; index < newEndIndex; index++) {
            Component component = replacement.get(index - startIndex);
            components[index] = component;
            baseLengths[index] = component.isInsert() ? 0 : component.length();
        }
        size = newSize;
    }
}
