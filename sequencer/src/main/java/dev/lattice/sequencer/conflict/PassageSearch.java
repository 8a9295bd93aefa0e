package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Schema;
import dev.lattice.ot.WordBoundaries;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.store.CutPassage;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Searches the inserts of one entry for a passage that was deleted, by the text that was deleted with it. */
record PassageSearch(CutPassage cut, EntryChanges entry) {
    private static final int MAX_CONTEXT_LENGTH = 64;

    /** In the entry that deletes a passage, this much context on each side identifies it. A later one needs all. */
    private static final int REVISION_CONTEXT_LENGTH = 16;

    /** An occurrence with this much context in all may be the passage. */
    private static final int PROBABLE_CONTEXT_LENGTH = 32;

    /** A shorter text without context may have been typed. */
    private static final int MIN_PASTE_LENGTH = 4;

    /** An empty passage is searched for by this much of its context on each side. */
    private static final int EMPTY_CONTEXT_LENGTH = 4;

    /** A passage whose text is too long to keep is searched for by this much of its start. */
    private static final int PREFIX_LENGTH = 16;

    private static final int SAMPLE_LENGTH = 24;
    private static final int MAX_SAMPLE_COUNT = 16;

    /**
     * A range of the version after the entry.
     *
     * @param isExact false if the range only probably contains the passage
     * @param contextLength how much of the context surrounds it
     */
    record Match(int start, int end, boolean isExact, int contextLength) {
        static final Comparator<Match> BY_CONTEXT = Comparator.comparingInt(Match::contextLength);

        private Match joinMatch(Match other) {
            return new Match(Math.min(start, other.start), Math.max(end, other.end), false, contextLength);
        }
    }

    /** The text is at {@code index}, between so many characters of its context. */
    private record Occurrence(int index, int beforeLength, int afterLength) {
        int getContextLength() {
            return beforeLength + afterLength;
        }
    }

    /**
     * Describes the passage {@code [start, end)}, all of which {@code change} deletes. Blocks.
     *
     * @param text the passage, or null if it is too long
     * @param markedText the passage when it was last open
     */
    static CutPassage describePassage(
            EntryChanges entry,
            TextChange change,
            int start,
            int end,
            boolean isOpen,
            @Nullable String text,
            @Nullable String markedText) {
        int length = end - start;
        int deletedLength = change.end() - change.start();
        if (text != null && deletedLength == length) {
            return new CutPassage(
                    entry.user,
                    entry.seq - 1,
                    isOpen,
                    text,
                    length,
                    "",
                    "",
                    0,
                    1,
                    -1,
                    deletedLength,
                    List.of(),
                    0,
                    false);
        }
        DocumentText base = entry.readBase();
        String key = text == null ? readRange(base, start, start + Math.min(length, PREFIX_LENGTH)) : text;
        int keyEnd = start + key.length();
        // An editor may paste a line with its newline at the other end.
        String before = readRange(base, Math.max(change.start(), start - MAX_CONTEXT_LENGTH), start)
                .stripLeading();
        String after = readRange(base, keyEnd, Math.min(change.end(), keyEnd + MAX_CONTEXT_LENGTH))
                .stripTrailing();
        var uncounted = new CutPassage(
                entry.user,
                entry.seq - 1,
                isOpen,
                key,
                length,
                before,
                after,
                0,
                0,
                -1,
                deletedLength,
                text == null ? readSamples(base, start, end) : List.of(),
                text == null && deletedLength <= Schema.MAX_EDIT_INSERTED_LENGTH
                        ? entry.computeHash(entry.readDeletedText(change))
                        : 0,
                false);
        try {
            return deletedLength > Schema.MAX_EDIT_INSERTED_LENGTH
                    ? uncounted
                    : new PassageSearch(uncounted, entry)
                            .countOccurrences(entry.readDeletedText(change), start - change.start(), markedText);
        } catch (CostMeter.TooCostlyException exception) {
            return uncounted;
        }
    }

    /** Describes a passage whose context is not known. Any paste with {@code text} as whole words has it. */
    static CutPassage describeText(String text, long baseSeq) {
        return new CutPassage("", baseSeq, true, text, text.length(), "", "", 0, 0, -1, 0, List.of(), 0, false);
    }

    /**
     * Returns where the entry inserts {@code text} in place of the passage, or null. Throws like the entry's meter.
     *
     * @param oldIndex where the passage was, in the version after the entry. An insert there is preferred to an equal one
     * @param isRevision whether the entry itself has deleted the passage
     */
    @Nullable
    Match findText(String text, int oldIndex, boolean isRevision) {
        if (!entry.mayInsertText(text)) {
            return null;
        }
        Match best = null;
        boolean isInPlace = false;
        for (TextChange insert : entry.inserts) {
            Match match = findInInsert(insert, text, isRevision);
            // A partial match would let a user who never saw the context guess it character by character.
            if (match == null || (match.contextLength() < cut.getContextLength() && !entry.knowsContext(cut))) {
                continue;
            }
            int order = best == null ? 1 : Match.BY_CONTEXT.compare(match, best);
            boolean isAtOldIndex = entry.getResultIndex(insert) == oldIndex;
            if (best == null || order > 0 || (order == 0 && isAtOldIndex)) {
                best = match;
                isInPlace = isAtOldIndex;
            } else if (order == 0 && !isInPlace) {
                best = best.joinMatch(match);
            }
        }
        return best;
    }

    /** Returns a match that covers every insert of the entry, which must have one. */
    Match coverInserts() {
        TextChange last = entry.inserts.get(entry.inserts.size() - 1);
        return new Match(
                entry.getResultIndex(entry.inserts.get(0)),
                entry.getResultIndex(last) + last.text().length(),
                false,
                0);
    }

    /** Omits half a surrogate pair at either end. */
    static String readRange(DocumentText base, int start, int end) {
        int from = start < end && Character.isLowSurrogate(base.charAt(start)) ? start + 1 : start;
        return base.subSequence(from, from < end && Character.isHighSurrogate(base.charAt(end - 1)) ? end - 1 : end);
    }

    private static List<String> readSamples(DocumentText base, int start, int end) {
        int count = Math.min(MAX_SAMPLE_COUNT, (end - start) / SAMPLE_LENGTH);
        return IntStream.range(0, count)
                .map(index -> start + (end - start) / count * index)
                .mapToObj(index -> readRange(base, index, index + SAMPLE_LENGTH))
                .toList();
    }

    private CutPassage countOccurrences(String deletedText, int passageIndex, @Nullable String markedText) {
        var totals = new Object() {
            int earlierCount;
            int count;
            int otherContextLength = -1;
        };
        Consumer<Occurrence> compareContext = occurrence -> {
            if (occurrence.index() != passageIndex) {
                totals.otherContextLength = Math.max(totals.otherContextLength, occurrence.getContextLength());
            }
        };
        visitOccurrences(deletedText, cut.text(), compareContext.andThen(occurrence -> {
            totals.count++;
            totals.earlierCount += occurrence.index() < passageIndex ? 1 : 0;
        }));
        if (markedText != null && !markedText.equals(cut.text())) {
            visitOccurrences(deletedText, markedText, compareContext);
        }
        return new CutPassage(
                cut.user(),
                cut.baseSeq(),
                cut.wasOpen(),
                cut.text(),
                cut.length(),
                cut.before(),
                cut.after(),
                totals.earlierCount,
                totals.count,
                totals.otherContextLength,
                cut.deletedLength(),
                cut.samples(),
                cut.deletedTextHash(),
                false);
    }

    private @Nullable Match findInInsert(TextChange insert, String text, boolean isRevision) {
        var candidates = new Candidates(insert, text, isRevision);
        visitOccurrences(insert.text(), text, candidates::addOccurrence);
        return candidates.selectMatch();
    }

    /** Visits each occurrence that has, at both of its ends, its context or a word boundary. */
    private void visitOccurrences(String searchedText, String text, Consumer<Occurrence> visitor) {
        String before = cut.before();
        String after = cut.after();
        int offset = text.isEmpty() ? Math.min(before.length(), EMPTY_CONTEXT_LENGTH) : 0;
        String pattern = text.isEmpty()
                ? before.substring(before.length() - offset)
                        + after.substring(0, Math.min(after.length(), EMPTY_CONTEXT_LENGTH))
                : text;
        if (pattern.isEmpty()) {
            entry.meter.addCost(1);
            return;
        }
        TextSearch.visitMatches(searchedText, pattern, entry.meter, patternIndex -> {
            int start = patternIndex + offset;
            int end = start + text.length();
            int beforeLength = 0;
            while (beforeLength < Math.min(before.length(), start)
                    && before.charAt(before.length() - 1 - beforeLength)
                            == searchedText.charAt(start - 1 - beforeLength)) {
                beforeLength++;
            }
            int afterLength = 0;
            while (afterLength < Math.min(after.length(), searchedText.length() - end)
                    && after.charAt(afterLength) == searchedText.charAt(end + afterLength)) {
                afterLength++;
            }
            entry.meter.addScanCost((long) beforeLength + afterLength);
            if ((beforeLength > 0 || WordBoundaries.isBoundary(searchedText, start))
                    && (afterLength > 0 || WordBoundaries.isBoundary(searchedText, end))) {
                visitor.accept(new Occurrence(start, beforeLength, afterLength));
            }
            return true;
        });
    }

    /** Selects among the occurrences of a text in one insert. */
    private final class Candidates {
        private final TextChange insert;
        private final String text;
        private final boolean isRevision;
        private int count;

        /** Covers the occurrences with the most context. */
        private @Nullable Match best;

        /** The occurrence that has the passage's {@code occurrenceIndex}. */
        private @Nullable Match corresponding;

        private @Nullable Match all;

        Candidates(TextChange insert, String text, boolean isRevision) {
            this.insert = insert;
            this.text = text;
            this.isRevision = isRevision;
        }

        void addOccurrence(Occurrence occurrence) {
            int resultIndex = entry.getResultIndex(insert);
            int length = text.equals(cut.text()) ? cut.length() : text.length();
            boolean isPrefix = length > text.length();
            // A revision may have lengthened the part of the passage that is not compared.
            int end = occurrence.index()
                    + length
                    + (isPrefix ? Math.max(0, insert.text().length() - cut.deletedLength()) : 0);
            var match = new Match(
                    resultIndex + occurrence.index(),
                    resultIndex + Math.min(end, insert.text().length()),
                    !isPrefix
                            && agreesWithContext(occurrence, isRevision ? REVISION_CONTEXT_LENGTH : MAX_CONTEXT_LENGTH),
                    occurrence.getContextLength());
            if (count++ == cut.occurrenceIndex()) {
                // A revision may change the nearest words.
                boolean hasNeighbors = isRevision && !isPrefix && agreesWithContext(occurrence, 1);
                corresponding =
                        hasNeighbors ? new Match(match.start(), match.end(), true, match.contextLength()) : match;
            }
            all = all == null ? match : all.joinMatch(match);
            if (best == null || match.contextLength() > best.contextLength()) {
                best = match;
            } else if (match.contextLength() == best.contextLength()) {
                best = best.joinMatch(match);
            }
        }

        @Nullable
        Match selectMatch() {
            if (best == null) {
                return null;
            }
            if (!cut.hasContext() && !isRevision) {
                return isPastedWithoutContext() ? best : null;
            }
            boolean isCounted = text.equals(cut.text()) && cut.occurrenceCount() > 0;
            // A revision that has lost no occurrence has kept the passage, whatever became of its context.
            boolean isKept = isRevision && isCounted && count >= cut.occurrenceCount();
            Match sameIndex = isCounted && count == cut.occurrenceCount() ? corresponding : null;
            boolean isDistinct = best.contextLength() > cut.otherContextLength();
            if (sameIndex != null
                    && (isKept || isProbable(sameIndex))
                    && (sameIndex.contextLength() == best.contextLength() || !isDistinct)) {
                return sameIndex;
            }
            if (isDistinct && (isKept || isProbable(best))) {
                return best;
            }
            // Another occurrence had the same context.
            return hasWholeContext(best) ? best.joinMatch(best) : isKept ? all : null;
        }

        private boolean isPastedWithoutContext() {
            if (!cut.wasOpen() || text.isBlank()) {
                return false;
            }
            return cut.occurrenceCount() == 0
                    ? insert.text().length() > text.length() || text.length() >= MIN_PASTE_LENGTH
                    : text.length() >= MIN_PASTE_LENGTH && insert.text().strip().equals(text.strip());
        }

        private boolean hasWholeContext(Match match) {
            return match.contextLength() == cut.getContextLength();
        }

        private boolean isProbable(Match match) {
            int minLength =
                    Math.min(PROBABLE_CONTEXT_LENGTH, Math.max(REVISION_CONTEXT_LENGTH, cut.getContextLength() / 2));
            return match.isExact() || hasWholeContext(match) || match.contextLength() >= minLength;
        }

        /** Compares up to {@code maxLength} characters on each side, as far as the insert reaches. */
        private boolean agreesWithContext(Occurrence occurrence, int maxLength) {
            int remainingLength = insert.text().length() - occurrence.index() - text.length();
            return occurrence.beforeLength()
                            >= Math.min(maxLength, Math.min(cut.before().length(), occurrence.index()))
                    && occurrence.afterLength()
                            >= Math.min(maxLength, Math.min(cut.after().length(), remainingLength))
                    && occurrence.getContextLength()
                            >= Math.min(Math.min(maxLength, REVISION_CONTEXT_LENGTH), cut.getContextLength());
        }
    }
}
