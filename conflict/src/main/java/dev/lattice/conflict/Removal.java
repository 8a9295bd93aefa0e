package dev.lattice.conflict;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.ot.Document;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The last deletion of a run of characters.
 *
 * @param indexOffset an ID plus this is its index in version {@code seq - 1}
 * @param successorId the character that followed the deletion
 * @param firstSuccessorId the one that followed their first deletion in the window
 * @param content returns the deleted text with its formats, by its range in that version
 * @param earlierReturnEdit the edit that had inserted the characters again before this deletion, if one had
 * @param returnEdit the edit that has inserted the characters again, if they are present
 */
record Removal(
        long seq,
        long indexOffset,
        long successorId,
        long firstSuccessorId,
        BiFunction<Integer, Integer, Delta> content,
        @Nullable Edit earlierReturnEdit,
        @Nullable Edit returnEdit) {
    /** A snapshot makes the next edit copy a leaf of the document, which costs more than a copy of a short text. */
    private static final int MAX_COPIED_LENGTH = 1024;

    static BiFunction<Integer, Integer, Delta> captureContent(Document document, int start, int end) {
        if (end - start > MAX_COPIED_LENGTH) {
            return document.createSnapshot()::getSlice;
        }
        Delta copy = document.getSlice(start, end);
        return (sliceStart, sliceEnd) -> sliceContent(copy, sliceStart - start, sliceEnd - start);
    }

    private static Delta sliceContent(Delta content, int start, int end) {
        DeltaBuilder slice = Delta.builder();
        int index = 0;
        for (Component component : content.getComponents()) {
            int partStart = Math.max(0, start - index);
            int partEnd = Math.min(component.length(), end - index);
            if (partStart < partEnd) {
                slice.insert(component.text().substring(partStart, partEnd), component.attributes());
            }
            index += component.length();
        }
        return slice.build();
    }

    boolean isAbsent() {
        return returnEdit == null;
    }

    int getIndex(long id) {
        return (int) (id + indexOffset);
    }

    Delta readContent(long startId, long endId) {
        return content.apply(getIndex(startId), getIndex(endId));
    }

    Removal withReturn(Edit edit) {
        return new Removal(seq, indexOffset, successorId, firstSuccessorId, content, earlierReturnEdit, edit);
    }
}
