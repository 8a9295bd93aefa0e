package dev.lattice.conflict;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.List;

/**
 * The position of one contiguous replacement, or of one format change, in a delta.
 *
 * @param index in the base
 * @param baseLength what it deletes, or formats if {@code format} is not empty
 * @param insertOffset the length of the delta's earlier inserts
 */
record Change(int index, int baseLength, int resultIndex, int insertOffset, int insertLength, Attributes format) {
    static List<Change> listChanges(Delta delta) {
        List<Change> changes = new ArrayList<>(2);
        int index = 0;
        int resultIndex = 0;
        int insertOffset = 0;
        for (int next = 0; next < delta.getComponentCount(); ) {
            Component component = delta.getComponent(next);
            if (component.isRetain()) {
                if (!component.attributes().isEmpty()) {
                    changes.add(new Change(
                            index, component.length(), resultIndex, insertOffset, 0, component.attributes()));
                }
                index += component.length();
                resultIndex += component.length();
                next++;
                continue;
            }
            int deleteLength = 0;
            int insertLength = 0;
            for (; next < delta.getComponentCount() && !delta.getComponent(next).isRetain(); next++) {
                component = delta.getComponent(next);
                deleteLength += component.isDelete() ? component.length() : 0;
                insertLength += component.isInsert() ? component.length() : 0;
            }
            changes.add(new Change(index, deleteLength, resultIndex, insertOffset, insertLength, Attributes.NONE));
            index += deleteLength;
            resultIndex += insertLength;
            insertOffset += insertLength;
        }
        // A window keeps this list, and one of a single change then has no array.
        return changes.size() == 1 ? List.of(changes.get(0)) : changes;
    }

    /** Returns those of {@code changes} whose result is within {@code distance} of {@code resultIndex}. */
    static List<Change> listNearChanges(List<Change> changes, int resultIndex, int distance) {
        int first = 0;
        for (int limit = changes.size(); first < limit; ) {
            int middle = (first + limit) >>> 1;
            if (changes.get(middle).getResultEndIndex() < resultIndex - distance) {
                first = middle + 1;
            } else {
                limit = middle;
            }
        }
        int end = first;
        while (end < changes.size() && changes.get(end).resultIndex <= resultIndex + distance) {
            end++;
        }
        return changes.subList(first, end);
    }

    boolean isFormat() {
        return !format.isEmpty();
    }

    int getEndIndex() {
        return index + baseLength;
    }

    int getResultEndIndex() {
        return resultIndex + (isFormat() ? baseLength : insertLength);
    }
}
