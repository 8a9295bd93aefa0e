package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.conflict.PassageSearch.Match;
import dev.lattice.store.CutPassage;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the pastes of {@code cut} that get a mark of their own, because they cannot move that of its conflict. */
record PasteSearch(CutPassage cut, EntryChanges entry) {
    /** A shorter deletion or insert may be keystrokes. */
    private static final int MIN_LENGTH = 4;

    /** A shorter text recurs by chance within a longer insert. */
    private static final int MIN_DISTINCT_LENGTH = 32;

    private static final int MAX_TEXT_LENGTH = 256;

    /** A cut of which no conflict remains is expected on the clipboard for this long. */
    private static final long CLIPBOARD_TIMEOUT_MILLIS = 3_600_000;

    /** Returns the longest part of {@code [start, end)} that one of {@code changes} may have cut, or null. Blocks. */
    static @Nullable CutPassage describePart(EntryChanges entry, List<TextChange> changes, int start, int end) {
        TextChange deletion = changes.stream()
                .filter(change -> change.text().isEmpty() && change.start() < end && change.end() > start)
                .min(Comparator.comparingInt(TextChange::getLengthChange))
                .orElse(null);
        if (deletion == null || deletion.end() - deletion.start() < MIN_LENGTH) {
            return null;
        }
        DocumentText base = entry.readBase();
        int from = Math.max(start, deletion.start());
        int to = Math.min(end, deletion.end());
        int wordStart = base.skipSpaces(from, to);
        int wordEnd = base.skipSpaces(to, wordStart);
        if (wordStart == wordEnd) {
            return null;
        } else if (wordEnd - wordStart >= MIN_LENGTH) {
            from = wordStart;
            to = wordEnd;
        }
        String text = to - from > MAX_TEXT_LENGTH ? null : base.subSequence(from, to);
        return PassageSearch.describePassage(entry, deletion, from, to, true, text, null);
    }

    /** Returns where the entry pastes the text of {@code cut}, or a part of a long one, or null. Blocks. */
    @Nullable
    Match findPart(int oldIndex) {
        if (isShortText(cut)) {
            return findEqualInsert();
        }
        var search = new PassageSearch(cut, entry);
        try {
            Match match = search.findText(cut.text(), oldIndex, false);
            return match != null && isDistinct(match) ? match : findSamples();
        } catch (CostMeter.TooCostlyException exception) {
            return search.coverInserts();
        }
    }

    /**
     * Like {@link #findPart}, for an insert of about the deleted length and with all of a long text, before the timeout. Once a conflict is resolved, a longer
     * or a later insert more likely has text that its users have kept.
     */
    @Nullable
    Match findUnchangedPart(int oldIndex) {
        Match match = entry.inserts.stream().anyMatch(this::mayBeUnchanged) ? findPart(oldIndex) : null;
        return match == null || isExpired() ? null : match;
    }

    private boolean mayBeUnchanged(TextChange insert) {
        return Math.abs(insert.text().length() - cut.deletedLength()) <= 2
                && (cut.samples().isEmpty() || entry.computeHash(insert.text()) == cut.deletedTextHash());
    }

    /** Blocks. */
    boolean isExpired() {
        return entry.readMillisSince(cut.baseSeq() + 1) > CLIPBOARD_TIMEOUT_MILLIS;
    }

    /**
     * Returns an insert that has the length of the deletion, or null. It reads no hidden character, so its result confirms no
     * guess. A short insert must touch {@code [start, end]}, the range of the conflict after the entry. Blocks.
     */
    @Nullable
    Match findByLength(int start, int end) {
        for (TextChange insert : entry.inserts) {
            int length = insert.text().length();
            // A cut and its paste often differ by a space or a newline.
            if (!cut.isLengthMatched() && length >= MIN_LENGTH && Math.abs(length - cut.deletedLength()) <= 1) {
                int index = entry.getResultIndex(insert);
                if ((length >= WordAlignment.MIN_MOVED_LENGTH || (index <= end && start <= index + length))
                        && !isReadableText(insert)) {
                    return new Match(index, index + length, false, 0);
                }
            }
        }
        return null;
    }

    /** Returns whether keystrokes can have the text of {@code passage}, so that only its own user's insert counts as a paste. */
    private static boolean isShortText(CutPassage passage) {
        return passage.length() > 0 && passage.length() < MIN_LENGTH && !passage.hasContext();
    }

    /** Returns whether the paste of {@code passage} equals one keystroke, so that only its user's next insert counts as one. */
    static boolean isKeystroke(CutPassage passage) {
        return passage.length() == 1 && !passage.hasContext();
    }

    private @Nullable Match findEqualInsert() {
        for (TextChange insert : entry.inserts) {
            if (entry.user.equals(cut.user()) && insert.text().strip().equals(cut.text())) {
                int start = entry.getResultIndex(insert) + insert.text().indexOf(cut.text());
                return new Match(start, start + cut.length(), false, 0);
            }
        }
        return null;
    }

    /** Returns whether {@code insert} moves or copies text that remained after the deletion. Blocks. */
    private boolean isReadableText(TextChange insert) {
        try {
            String words = insert.text().strip();
            // The user who deleted it may read a version that had it.
            return !entry.user.equals(cut.user())
                    && words.length() >= WordAlignment.MIN_MOVED_LENGTH
                    && TextSearch.containsText(entry.readFirstReadableText(), words, entry.meter);
        } catch (CostMeter.TooCostlyException exception) {
            return false;
        }
    }

    /** Returns whether {@code match} lacks so much of a long {@code passage} that another paste may have the rest. */
    static boolean isPartOf(CutPassage passage, Match match) {
        return !passage.samples().isEmpty() && 4L * (match.end() - match.start()) < 3L * passage.length();
    }

    /** Returns what may be a long passage in the first insert that has two of its samples, or null. Throws like the entry's meter. */
    private @Nullable Match findSamples() {
        List<String> samples =
                cut.samples().stream().filter(entry::mayInsertText).toList();
        if (samples.size() < 2 || !entry.knowsContext(cut)) {
            return null;
        }
        for (TextChange insert : entry.inserts) {
            IntSummaryStatistics indexes = samples.stream()
                    .mapToInt(sample -> TextSearch.findFirstIndex(insert.text(), sample, entry.meter))
                    .filter(index -> index >= 0)
                    .summaryStatistics();
            if (indexes.getCount() >= 2) {
                int offset = entry.getResultIndex(insert);
                int end = Math.min(insert.text().length(), indexes.getMax() + cut.length());
                return new Match(offset + Math.max(0, indexes.getMin() - cut.length()), offset + end, false, 0);
            }
        }
        return null;
    }

    private boolean isDistinct(Match match) {
        return cut.length() + match.contextLength() >= MIN_DISTINCT_LENGTH
                || entry.inserts.stream()
                        .noneMatch(insert -> insert.text().length() > cut.deletedLength() + 2
                                && entry.getResultIndex(insert) <= match.start()
                                && match.end()
                                        <= entry.getResultIndex(insert)
                                                + insert.text().length());
    }
}
