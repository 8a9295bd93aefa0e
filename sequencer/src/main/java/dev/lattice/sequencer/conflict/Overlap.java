package dev.lattice.sequencer.conflict;

import dev.lattice.sequencer.conflict.Side.WordChange;
import java.util.ArrayList;
import java.util.List;

/** {@code [start, end)} of the base, which one side changed in {@code change} and the other in {@code removal}. */
record Overlap(int start, int end, WordChange removal, WordChange change) {
    /** Returns the overlaps with the removals of {@code remover}, in order. That of an insert is empty. */
    static List<Overlap> listOverlaps(DocumentText base, Passage passage, Side remover) {
        List<WordChange> changes = passage.changes().stream()
                .filter(change -> change.side() != remover)
                .toList();
        List<Overlap> overlaps = new ArrayList<>();
        int firstIndex = 0;
        for (WordChange removal : passage.listChanges(remover)) {
            while (firstIndex < changes.size() && changes.get(firstIndex).end() < removal.start()) {
                firstIndex++;
            }
            for (int index = firstIndex;
                    index < changes.size() && changes.get(index).start() <= removal.end();
                    index++) {
                WordChange change = changes.get(index);
                var overlap = new Overlap(
                        Math.max(removal.start(), change.start()),
                        Math.min(removal.end(), change.end()),
                        removal,
                        change);
                if (overlap.start < overlap.end || overlap.isInsertInRemoval(base)) {
                    overlaps.add(overlap);
                }
            }
        }
        return overlaps;
    }

    Overlap swapSides() {
        return new Overlap(start, end, /* removal= */ change, /* change= */ removal);
    }

    boolean coversRemoval() {
        return start == removal.start() && end == removal.end();
    }

    boolean coversChange() {
        return start == change.start() && end == change.end();
    }

    private boolean isInsertInRemoval(DocumentText base) {
        return coversChange()
                && !coversRemoval()
                && !(start == removal.start() && Passage.meetAtNewline(base, change, removal))
                && !(start == removal.end() && Passage.meetAtNewline(base, removal, change));
    }
}
