package dev.lattice.client;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;

/** The range of the local copy that this client has inserted without moving elsewhere. See docs/integrators/protocol.md. */
final class TypingRun {
    private static final int NO_SINGLE_INSERT = -1;

    private int startIndex;
    private int endIndex;

    /** Returns whether the character before {@code index} is in the run. */
    boolean precedesIndex(int index) {
        return startIndex < index && index <= endIndex;
    }

    /** Extends, replaces or ends the run by a local edit, and returns whether that edit is a continuation. */
    boolean recordEdit(Delta edit) {
        int insertedLength = edit.getInsertedLength();
        if (insertedLength == 0) {
            transform(edit);
            return false;
        }
        int index = findInsertIndex(edit);
        if (index == NO_SINGLE_INSERT) {
            clear();
            return false;
        }
        boolean continuation = precedesIndex(index);
        int insertEndIndex = edit.transformPosition(index, false);
        startIndex = continuation ? edit.transformPosition(startIndex, true) : insertEndIndex - insertedLength;
        endIndex = continuation ? edit.transformPosition(endIndex, false) : insertEndIndex;
        return continuation;
    }

    /** Follows a change of the local copy. An insert at either end stays outside the run. */
    void transform(Delta change) {
        if (startIndex < endIndex) {
            startIndex = change.transformPosition(startIndex, false);
            endIndex = change.transformPosition(endIndex, true);
        }
    }

    void clear() {
        startIndex = 0;
        endIndex = 0;
    }

    /** Returns the index, before {@code edit}, at which all its inserts are. */
    private static int findInsertIndex(Delta edit) {
        int insertIndex = NO_SINGLE_INSERT;
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (!component.isInsert()) {
                index += component.length();
            } else if (insertIndex == NO_SINGLE_INSERT) {
                insertIndex = index;
            } else if (insertIndex != index) {
                return NO_SINGLE_INSERT;
            }
        }
        return insertIndex;
    }
}
