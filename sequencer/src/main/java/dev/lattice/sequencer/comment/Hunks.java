package dev.lattice.sequencer.comment;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The contiguous insertions and deletions of one edit, in ascending order. */
final class Hunks {
    /**
     * Replaces {@code [start, end)} by {@code insertedLength} characters at {@code resultIndex}.
     *
     * @param insertOffset the length of the edit's earlier inserts
     */
    record Hunk(int start, int end, int resultIndex, int insertOffset, int insertedLength) {
        int getResultEnd() {
            return resultIndex + insertedLength;
        }
    }

    private final List<Hunk> hunks = new ArrayList<>(1);

    Hunks(Delta edit) {
        int index = 0;
        int resultIndex = 0;
        int insertOffset = 0;
        for (Component component : edit.getComponents()) {
            int baseLength = component.isInsert() ? 0 : component.length();
            int insertedLength = component.text().length();
            if (!component.isRetain()) {
                boolean continuesHunk = !hunks.isEmpty() && hunks.get(hunks.size() - 1).end == index;
                Hunk first = continuesHunk
                        ? hunks.remove(hunks.size() - 1)
                        : new Hunk(index, index, resultIndex, insertOffset, 0);
                hunks.add(new Hunk(
                        first.start,
                        index + baseLength,
                        first.resultIndex,
                        first.insertOffset,
                        first.insertedLength + insertedLength));
            }
            index += baseLength;
            resultIndex += component.isDelete() ? 0 : component.length();
            insertOffset += insertedLength;
        }
    }

    /** Returns the hunk that deletes the character at {@code index}. */
    @Nullable
    Hunk findDeletion(int index) {
        int count = countLeadingHunks(hunk -> hunk.end <= index);
        return count < hunks.size() && hunks.get(count).start <= index ? hunks.get(count) : null;
    }

    /** Returns the hunks that delete a character of {@code [start, end)}, or insert strictly inside it. */
    List<Hunk> listHunksWithin(int start, int end) {
        return hunks.subList(countLeadingHunks(hunk -> hunk.end <= start), countLeadingHunks(hunk -> hunk.start < end));
    }

    /** Returns whether a hunk overlaps {@code [start, end]}, or borders on it. */
    boolean touchesRange(int start, int end) {
        int count = countLeadingHunks(hunk -> hunk.end < start);
        return count < hunks.size() && hunks.get(count).start <= end;
    }

    /** Returns whether a character of {@code [start, end)} is deleted. */
    boolean deletesFromRange(int start, int end) {
        return countDeletedBefore(end) > countDeletedBefore(start);
    }

    /** Returns the index in the result of the retained character at {@code index}. */
    int mapCharacter(int index) {
        int count = countLeadingHunks(hunk -> hunk.end <= index);
        return count == 0
                ? index
                : index - hunks.get(count - 1).end + hunks.get(count - 1).getResultEnd();
    }

    /** Returns the hunk that inserts the character at {@code insertOffset}, or null if the inserts are shorter. */
    @Nullable
    Hunk findInsertion(int insertOffset) {
        int count = countLeadingHunks(hunk -> hunk.insertOffset + hunk.insertedLength <= insertOffset);
        return count < hunks.size() ? hunks.get(count) : null;
    }

    /** Returns the hunk that starts or ends at {@code resultIndex} of the result, or contains that index. */
    @Nullable
    Hunk findHunkAtResult(int resultIndex) {
        int count = countLeadingHunks(hunk -> hunk.getResultEnd() < resultIndex);
        return count < hunks.size() && hunks.get(count).resultIndex <= resultIndex ? hunks.get(count) : null;
    }

    int countDeletedBefore(int index) {
        int count = countLeadingHunks(hunk -> hunk.start < index);
        if (count == 0) {
            return 0;
        }
        Hunk last = hunks.get(count - 1);
        int retainedLength = last.resultIndex - last.insertOffset;
        return Math.min(index, last.end) - retainedLength;
    }

    /** {@code isLeading} must hold for a prefix of the hunks. */
    private int countLeadingHunks(Predicate<Hunk> isLeading) {
        int low = 0;
        for (int high = hunks.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (isLeading.test(hunks.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
