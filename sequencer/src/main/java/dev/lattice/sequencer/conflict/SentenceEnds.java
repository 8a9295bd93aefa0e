package dev.lattice.sequencer.conflict;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where the inserts of a conflict end, if they all began a sentence. Half typed, they cannot be told from {@code No Each Buyer}.
 * The conflict ends once each has been continued to a whole sentence.
 *
 * @param indexes in the mark's version. Empty for any other conflict
 */
record SentenceEnds(List<Integer> indexes) {
    static final SentenceEnds NONE = new SentenceEnds(List.of());

    private static final int MAX_INDEX_COUNT = 16;

    /** Returns those of a conflict that consists of both. */
    SentenceEnds joinEnds(SentenceEnds other) {
        List<Integer> joined = Stream.concat(indexes.stream(), other.indexes.stream())
                .distinct()
                .toList();
        return indexes.isEmpty() || other.indexes.isEmpty() || joined.size() > MAX_INDEX_COUNT
                ? NONE
                : new SentenceEnds(joined);
    }

    /** An insert at an index continues the text before it. The result is empty if {@code entry} deletes across one. */
    SentenceEnds applyEntry(EntryChanges entry) {
        List<Integer> transformed = new ArrayList<>(indexes.size());
        for (int index : indexes) {
            int offset = entry.getOffset(index);
            for (TextChange change : entry.listChangesAt(index, index)) {
                if (change.end() > index) {
                    return NONE;
                }
                offset += change.getLengthChange();
            }
            transformed.add(index + offset);
        }
        return new SentenceEnds(transformed);
    }

    boolean isContinuedBy(EntryChanges entry) {
        return indexes.stream()
                .flatMap(index -> entry.listChangesAt(index, index).stream())
                .anyMatch(change -> !change.text().isEmpty());
    }

    boolean areComplete(DocumentText text) {
        return indexes.stream().allMatch(index -> InsertComparison.isBetweenSentences(text, index));
    }
}
