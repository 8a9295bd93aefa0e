package dev.lattice.sequencer.conflict;

import dev.lattice.sequencer.conflict.Side.WordChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * The indexes from {@code firstIndex} through {@code lastIndex}, between a change of each side in one word. A word boundary at
 * any of them separates the two, as when the first of two typists types a space.
 *
 * @param endsOnEdit whether any edit at these indexes separates them instead, because it shows that an insert was unfinished
 */
record Junction(int firstIndex, int lastIndex, boolean endsOnEdit) {
    /** Has no index, so no keystroke separates the changes. */
    static final Junction PERMANENT = new Junction(1, 0, false);

    /** The text of {@code edit} is {@code [start, end)} of the merged version. */
    private record Part(WordChange change, TextChange edit, int start, int end) {}

    /** Returns the junctions of {@code passage} in the version {@code merged}. */
    static List<Junction> listJunctions(Passage passage, DocumentText merged, Supplier<BaseCarets> carets) {
        List<Part> parts = listParts(passage);
        List<Junction> junctions = new ArrayList<>();
        for (int index = 1; index < parts.size(); index++) {
            Part earlier = parts.get(index - 1);
            Part later = parts.get(index);
            if (earlier.change().side() == later.change().side()) {
                continue;
            }
            Junction junction = createJunction(earlier, later, merged, carets);
            if (junction.endsOnEdit() || !junction.hasBoundary(merged)) {
                junctions.add(junction);
            }
        }
        return junctions;
    }

    boolean hasBoundary(DocumentText text) {
        return firstIndex <= lastIndex && text.isBoundary(text.findBoundary(firstIndex, lastIndex));
    }

    private static Junction createJunction(Part earlier, Part later, DocumentText merged, Supplier<BaseCarets> carets) {
        String text = earlier.edit().text();
        if (earlier.edit().start() < later.edit().end()
                && later.edit().start() < earlier.edit().end()) {
            return PERMANENT;
        } else if (text.strip().length() > 1
                && text.strip().equals(later.edit().text().strip())) {
            return new Junction(earlier.end(), later.end(), true);
        }
        int firstIndex = Math.min(earlier.end(), later.start());
        int lastIndex = later.start();
        if (earlier.change().start() < later.change().end()
                && later.change().start() < earlier.change().end()) {
            // The deletion of a word's end leaves a boundary at its index, and has still changed that word.
            firstIndex += merged.isBoundary(firstIndex) && deletesEarlierText(earlier, carets) ? 1 : 0;
            lastIndex -= merged.isBoundary(lastIndex) && deletesEarlierText(later, carets) ? 1 : 0;
        }
        int index = later.edit().start();
        if (earlier.edit().start() == index
                && !text.isEmpty()
                && later.edit().isInsert()
                && merged.isBoundary(lastIndex)) {
            // One insert may have separated the other from its word.
            if (later.change().start() < index && carets.get().skipRunsBefore(index) == index) {
                return PERMANENT;
            } else if (earlier.edit().isInsert()
                    && earlier.change().end() > index
                    && carets.get().skipRunsAfter(index) == index) {
                return new Junction(firstIndex, lastIndex, true);
            }
        }
        return firstIndex > lastIndex ? PERMANENT : new Junction(firstIndex, lastIndex, false);
    }

    /** Returns false for an insert, and for the correction of text that was just typed. */
    private static boolean deletesEarlierText(Part part, Supplier<BaseCarets> carets) {
        TextChange edit = part.edit();
        return !edit.isInsert() && carets.get().skipRunsBefore(edit.end()) > edit.start();
    }

    private static List<Part> listParts(Passage passage) {
        List<Part> parts = new ArrayList<>();
        for (WordChange change : passage.changes()) {
            IndexMap indexes = change.side().mergedIndexes;
            int offset = change.sideStart() - change.start();
            for (TextChange edit : change.parts()) {
                int end = indexes.mapEnd(edit.start() + offset + edit.text().length());
                parts.add(new Part(change, edit, Math.min(end, indexes.mapStart(edit.start() + offset)), end));
                offset += edit.getLengthChange();
            }
        }
        parts.sort(Comparator.comparingInt(Part::start).thenComparingInt(Part::end));
        return parts;
    }
}
