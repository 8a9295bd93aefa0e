package dev.lattice.sequencer.conflict;

import dev.lattice.ot.WordBoundaries;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.conflict.PassageSearch.Match;
import dev.lattice.store.CutPassage;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the text of an ended conflict in {@code inserts} that need less context: those at its position, and those of a restore.
 *
 * @param isRestore whether the entry restores a version from before the conflict ended
 */
record RestoredText(EntryChanges entry, List<TextChange> inserts, boolean isRestore) {
    /** A context is compared with a revision in parts of this length. */
    private static final int PART_LENGTH = 12;

    /** The parts overlap, so that the share which one revised word changes does not depend on its offset. */
    private static final int PART_STRIDE = 4;

    /** {@code mark} is in the version before {@code entry}. */
    static RestoredText fromMark(EntryChanges entry, Mark mark) {
        return new RestoredText(
                entry,
                entry.listChangesAt(mark.start, mark.end).stream()
                        .filter(change -> !change.text().isEmpty() && mark.mayReopenAt(entry, change))
                        .toList(),
                entry.restoredSeq < mark.endedSeq && !SharedDeletion.awaitsUndo(mark.cut));
    }

    /** Like {@link #findText} for all inserts of a restore, which brings a moved passage back where it was before. */
    @Nullable
    Match findElsewhere(String text) {
        Match match = isRestore ? new RestoredText(entry, entry.inserts, true).findText(text, 1) : null;
        return match == null ? null : new Match(match.start(), match.end(), false, 0);
    }

    /**
     * Returns the range of all inserted occurrences of {@code text}, or null. Blocks, and throws like the entry's meter.
     *
     * @param minCount the fewest that count. They must also outnumber those that the inserts replace
     */
    @Nullable
    Match findText(String text, int minCount) {
        var inserted = new IntSummaryStatistics();
        for (TextChange insert : inserts) {
            visitWords(insert.text(), text, index -> inserted.accept(entry.getResultIndex(insert) + index));
        }
        if (inserted.getCount() < Math.max(1, minCount)) {
            return null;
        }
        var deleted = new IntSummaryStatistics();
        for (TextChange insert : inserts) {
            visitWords(insert.isInsert() ? "" : entry.readDeletedText(insert), text, deleted);
        }
        return inserted.getCount() > deleted.getCount()
                ? new Match(inserted.getMin(), inserted.getMax() + text.length(), inserted.getCount() == 1, 0)
                : null;
    }

    /** Returns whether the inserts may be a version of the text that was deleted with {@code cut}. Throws like the meter. */
    boolean mayRevise(CutPassage cut) {
        if (isRestore || cut.getContextLength() < 2 * PART_LENGTH) {
            return true;
        }
        if (!entry.knowsContext(cut)) {
            // This user could guess the context part by part.
            return false;
        }
        String deleted = cut.before()
                + cut.text().substring(0, Math.min(PART_LENGTH, cut.text().length()))
                + cut.after();
        return resemblesText(deleted);
    }

    /** Returns whether the inserts have enough parts of {@code deleted} to be a revision of it. Throws like the meter. */
    boolean resemblesText(String deleted) {
        int partCount = 0;
        int foundCount = 0;
        for (int end = PART_LENGTH; end <= deleted.length(); end += PART_STRIDE, partCount++) {
            String part = deleted.substring(end - PART_LENGTH, end);
            if (inserts.stream().anyMatch(insert -> TextSearch.containsText(insert.text(), part, entry.meter))) {
                foundCount++;
            }
        }
        return foundCount >= 3 && 5 * foundCount >= 2 * partCount;
    }

    private void visitWords(String searchedText, String words, IntConsumer visitor) {
        TextSearch.visitMatches(searchedText, words, entry.meter, index -> {
            entry.meter.addCost(1);
            if (WordBoundaries.isBoundary(searchedText, index)
                    && WordBoundaries.isBoundary(searchedText, index + words.length())) {
                visitor.accept(index);
            }
            return true;
        });
    }
}
