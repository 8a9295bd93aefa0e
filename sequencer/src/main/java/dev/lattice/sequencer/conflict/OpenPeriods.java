package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.conflict.PassageSearch.Match;
import dev.lattice.store.MarkHistory.Period;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records how a conflict read while it was open, and recognizes its return without following its position. */
final class OpenPeriods {
    private static final int MAX_PERIOD_COUNT = 6;
    private static final int CONTEXT_LENGTH = 32;

    /** A longer passage is not copied, and is assumed to be the marked text. */
    private static final int MAX_TEXT_LENGTH = 64;

    /** The limit for the first period, which identifies the conflict as it was marked. */
    private static final int MAX_FIRST_TEXT_LENGTH = 256;

    /** Allows one entry to load about 16 earlier versions. */
    private static final int LOAD_COST = 250_000;

    private final List<Period> periods;

    OpenPeriods(List<Period> stored) {
        periods = new ArrayList<>(stored);
    }

    List<Period> listPeriods() {
        return List.copyOf(periods);
    }

    /** Adds the period that {@code entry} ends. In the version before it, {@code text} is at {@code start}. Blocks. */
    void addPeriod(EntryChanges entry, long firstSeq, int start, String text) {
        DocumentText base = entry.readBase();
        int end = start + text.length();
        periods.add(new Period(
                firstSeq,
                entry.seq - 1,
                entry.user,
                text.length() > (periods.isEmpty() ? MAX_FIRST_TEXT_LENGTH : MAX_TEXT_LENGTH) ? "" : text,
                PassageSearch.readRange(base, Math.max(0, start - CONTEXT_LENGTH), start),
                PassageSearch.readRange(base, end, Math.min(base.length(), end + CONTEXT_LENGTH))));
        if (periods.size() > MAX_PERIOD_COUNT) {
            // The first period has the merge as it arose, so the next two are joined.
            long joinedFirstSeq = periods.remove(1).firstSeq();
            Period next = periods.get(1);
            periods.set(
                    1,
                    new Period(joinedFirstSeq, next.lastSeq(), next.user(), next.text(), next.before(), next.after()));
        }
    }

    /** Like {@link EntryChanges#isHidden}, but also counts edits from before the document's first mark, which log no access. */
    boolean isHidden(EntryChanges entry, long versionSeq) {
        return periods.stream()
                        .noneMatch(period ->
                                period.lastSeq() <= versionSeq && period.user().equals(entry.user))
                && entry.isHidden(versionSeq);
    }

    /** Returns false if the conflict is known not to be open in version {@code seq}, which precedes its end. */
    boolean mayContainSeq(long seq) {
        return periods.isEmpty() || periods.stream().anyMatch(period -> period.containsSeq(seq));
    }

    /**
     * Returns where an insert of {@code entry} completes the passage of a period between all of its context, or null. The
     * search by position comes first and covers every insert if it is too costly, so this one may give up. Blocks.
     */
    @Nullable
    Match findPassage(EntryChanges entry, String markedText) {
        try {
            for (Period period : periods) {
                String text = period.text().isEmpty() ? markedText : period.text();
                Match match = text.isBlank() ? null : findText(entry, period, text);
                if (match != null) {
                    return match;
                }
            }
            return findRestoredPassage(entry, markedText);
        } catch (CostMeter.TooCostlyException exception) {
            return null;
        }
    }

    /** Returns the only inserted occurrence of the passage, also within a word, if {@code entry} restores a version that had it. */
    private @Nullable Match findRestoredPassage(EntryChanges entry, String markedText) {
        String text = periods.stream()
                .filter(period -> period.containsSeq(entry.restoredSeq) && !isHidden(entry, period.lastSeq()))
                .map(period -> period.text().isEmpty() ? markedText : period.text())
                .findFirst()
                .orElse("");
        if (text.isBlank() || !entry.mayInsertText(text)) {
            return null;
        }
        var starts = new IntSummaryStatistics();
        for (TextChange insert : entry.inserts) {
            TextSearch.visitMatches(insert.text(), text, entry.periodMeter, index -> {
                starts.accept(entry.getResultIndex(insert) + index);
                return starts.getCount() < 2;
            });
        }
        return starts.getCount() == 1 ? new Match(starts.getMin(), starts.getMin() + text.length(), false, 0) : null;
    }

    private @Nullable Match findText(EntryChanges entry, Period period, String text) {
        CostMeter meter = entry.periodMeter;
        boolean mayInsertText = entry.mayInsertText(text);
        for (TextChange insert : entry.inserts) {
            if (!(mayInsertText && TextSearch.containsText(insert.text(), text, meter))
                    && !TextSearch.containsText(text, insert.text(), meter)) {
                continue;
            } else if (isHidden(entry, period.lastSeq())) {
                return null;
            }
            String pattern = period.before() + text + period.after();
            int insertStart = entry.getResultIndex(insert);
            DocumentText result = entry.readResult();
            // Every match in this range has a character of the insert in its passage.
            int from = Math.max(
                    0, insertStart + 1 - text.length() - period.before().length());
            int to = insertStart
                    + insert.text().length()
                    - 1
                    + text.length()
                    + period.after().length();
            int index =
                    TextSearch.findFirstIndex(result.subSequence(from, Math.min(to, result.length())), pattern, meter);
            if (index >= 0) {
                int start = from + index + period.before().length();
                return wasUnique(entry, period, pattern)
                        ? new Match(start, start + text.length(), true, pattern.length() - text.length())
                        : null;
            }
        }
        return null;
    }

    /** A contract may repeat a clause, of which only one copy had the conflict. */
    private static boolean wasUnique(EntryChanges entry, Period period, String pattern) {
        entry.periodMeter.addCost(LOAD_COST);
        var matches = new IntSummaryStatistics();
        TextSearch.visitMatches(entry.readEarlierText(period.lastSeq()), pattern, entry.periodMeter, index -> {
            matches.accept(index);
            return matches.getCount() < 2;
        });
        return matches.getCount() == 1;
    }
}
