package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.conflict.PassageSearch.Match;
import dev.lattice.sequencer.history.WordBoundaries;
import dev.lattice.sequencer.store.CutPassage;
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

    /** {@code mark} is in the version before {@code entry}. */
    static RestoredText fromMark(EntryChanges entry, Mark mark) {
        return new RestoredText(
                entry,
                entry.listChangesAt(mark.start, mark.end).stream()
                        .filter(change -> !change.text().isEmpty())
                        .toList(),
                entry.restoredSeq < mark.endedSeq);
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
        int partCount = cut.before().length() / PART_LENGTH + cut.after().length() / PART_LENGTH;
        if (isRestore || cut.getContextLength() < 2 * PART_LENGTH) {
            return true;
        }
        int foundCount = 0;
        // Another user could guess the context part by part.
        for (String context : entry.user.equals(cut.user()) ? List.of(cut.before(), cut.after()) : List.<String>of()) {
            for (int end = PART_LENGTH; end <= context.length(); end += PART_LENGTH) {
                String part = context.substring(end - PART_LENGTH, end);
                if (inserts.stream().anyMatch(insert -> TextSearch.containsText(insert.text(), part, entry.meter))) {
                    foundCount++;
                }
            }
        }
        return foundCount >= Math.min(2, partCount) && 2 * foundCount >= partCount;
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
