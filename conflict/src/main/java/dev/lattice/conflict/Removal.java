package dev.lattice.conflict;

import dev.lattice.ot.Delta;
import org.jspecify.annotations.Nullable;

/**
 * The last deletion of a run of characters.
 *
 * @param indexOffset an ID plus this is its index in version {@code seq - 1}
 * @param successorId the character that followed the deletion
 * @param firstSuccessorId the one that followed their first deletion in the window
 * @param content what that deletion removed
 * @param earlierReturnEdit the edit that had inserted the characters again before this deletion, if one had
 * @param returnEdit the edit that has inserted the characters again, if they are present
 */
record Removal(
        long seq,
        long indexOffset,
        long successorId,
        long firstSuccessorId,
        DeletedText content,
        @Nullable Edit earlierReturnEdit,
        @Nullable Edit returnEdit) {
    boolean isAbsent() {
        return returnEdit == null;
    }

    int getIndex(long id) {
        return (int) (id + indexOffset);
    }

    Delta readContent(long startId, long endId) {
        return content.getSlice(getIndex(startId), getIndex(endId));
    }

    Removal withReturn(Edit edit) {
        return new Removal(seq, indexOffset, successorId, firstSuccessorId, content, earlierReturnEdit, edit);
    }
}
