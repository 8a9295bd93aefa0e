package dev.lattice.history;

import dev.lattice.ot.Component;
import dev.lattice.ot.Delta;
import dev.lattice.runtime.budget.CostMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Each author's latest deletions of other users' text, with the indexes at which an undo would insert that text. Unlike a
 * {@link Deletion#anchor}, a transformed index survives edits of the neighbouring characters.
 */
final class UndoCandidates {
    private static final int MAX_COUNT_PER_AUTHOR = 8;
    private static final int MAX_CHANGE_COUNT = 1 << 16;
    private static final int CHANGES_PER_COST = 16;

    /** An insert or a deletion. {@code index} is in the result of the previous change. */
    private record Change(int author, int index, int lengthChange) {
        int transformIndex(int oldIndex, boolean staysBefore) {
            return oldIndex < index || (oldIndex == index && staysBefore)
                    ? oldIndex
                    : Math.max(index, oldIndex + lengthChange);
        }
    }

    private static final class Candidate {
        final Deletion deletion;

        /** Before and after the text that other users have inserted at the deletion's index. */
        int firstIndex;

        int lastIndex;

        /** The first change that the indexes have not been transformed through. */
        long nextChange;

        Candidate(Deletion deletion, int index, long nextChange) {
            this.deletion = deletion;
            firstIndex = index;
            lastIndex = index;
            this.nextChange = nextChange;
        }
    }

    private final Int2ObjectHashMap<ArrayDeque<Candidate>> candidatesByAuthor = new Int2ObjectHashMap<>();

    /** A ring buffer. */
    private final List<Change> changes = new ArrayList<>();

    private final CostMeter meter;
    private long changeCount;

    UndoCandidates(CostMeter meter) {
        this.meter = meter;
    }

    /** {@code baseIndex} precedes the deletion's edit, which {@link #recordEdit} receives next. */
    void addDeletion(Deletion deletion, int baseIndex) {
        if (deletion.spans.stream().allMatch(span -> span.writer() == deletion.author)) {
            return;
        }
        ArrayDeque<Candidate> candidates =
                candidatesByAuthor.computeIfAbsent(deletion.author, author -> new ArrayDeque<>(1));
        candidates.addFirst(new Candidate(deletion, baseIndex, changeCount));
        if (candidates.size() > MAX_COUNT_PER_AUTHOR) {
            candidates.removeLast();
        }
    }

    void removeDeletion(Deletion deletion) {
        ArrayDeque<Candidate> candidates = candidatesByAuthor.get(deletion.author);
        if (candidates != null) {
            candidates.removeIf(candidate -> candidate.deletion.equals(deletion));
        }
    }

    void recordEdit(Delta edit, int author) {
        int index = 0;
        for (Component component : edit.getComponents()) {
            if (!component.isRetain()) {
                var change = new Change(author, index, component.isInsert() ? component.length() : -component.length());
                if (changeCount < MAX_CHANGE_COUNT) {
                    changes.add(change);
                } else {
                    changes.set((int) (changeCount % MAX_CHANGE_COUNT), change);
                }
                changeCount++;
            }
            index += component.isDelete() ? 0 : component.length();
        }
    }

    /** Returns, from the latest, the deletions at {@code baseIndex} with whose text {@code text} starts or ends. */
    List<Deletion> findDeletions(int author, int baseIndex, String text) {
        ArrayDeque<Candidate> candidates = candidatesByAuthor.get(author);
        // A keystroke equals a deleted character by chance.
        if (candidates == null || text.length() == 1) {
            return List.of();
        }
        candidates.removeIf(candidate -> changeCount - candidate.nextChange > MAX_CHANGE_COUNT);
        List<Deletion> found = new ArrayList<>();
        meter.addScanCost((long) candidates.size() * text.length());
        for (Candidate candidate : candidates) {
            if (text.startsWith(candidate.deletion.text) || text.endsWith(candidate.deletion.text)) {
                transformIndexes(candidate);
                if (baseIndex == candidate.firstIndex || baseIndex == candidate.lastIndex) {
                    found.add(candidate.deletion);
                }
            }
        }
        return found;
    }

    private void transformIndexes(Candidate candidate) {
        meter.addCost((changeCount - candidate.nextChange) / CHANGES_PER_COST);
        while (candidate.nextChange < changeCount) {
            Change change = changes.get((int) (candidate.nextChange++ % MAX_CHANGE_COUNT));
            candidate.firstIndex = change.transformIndex(candidate.firstIndex, true);
            candidate.lastIndex =
                    change.transformIndex(candidate.lastIndex, change.author == candidate.deletion.author);
        }
    }
}
