package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.ot.FormatGaps;
import dev.lattice.ot.FormatGaps.Gap;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.TextSearch;
import dev.lattice.sequencer.conflict.BatchReplay.Batch;
import dev.lattice.sequencer.conflict.LineFormatComparison.Range;
import dev.lattice.store.DocumentReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds the text that lacks one side's format, because the other side inserted, replaced or moved it. */
final class FormatComparison {
    private record Deletion(Passage passage, Gap gap) {}

    /** A formatted passage is recognized in a later paste by up to this many deleted characters on each side of its start. */
    private static final int CONTEXT_LENGTH = 128;

    /** Only the latest short deletions await a paste, so that corrections evict no cut conflict from the table. */
    private static final int MAX_SHORT_CUT_COUNT = 16;

    private static final int GAP_BYTES = 256;

    private final DocumentText base;
    private final boolean isRestricted;
    private final CostMeter meter;
    private final Set<Range> ranges =
            new TreeSet<>(Comparator.comparingInt(Range::start).thenComparingInt(Range::end));
    private final Map<String, Deletion> unpastedDeletions = new LinkedHashMap<>();

    /** For {@code isRestricted}, see {@link HiddenText}. */
    FormatComparison(Batch batch, Document baseContent, boolean isRestricted, CostMeter meter) {
        this.isRestricted = isRestricted;
        this.meter = meter;
        var unmaskedBase = new DocumentText(baseContent, meter);
        base = isRestricted ? HiddenText.maskBase(unmaskedBase, batch.theirs(), meter) : unmaskedBase;
        var mine = new Side(base, unmaskedBase, batch.mine(), batch.myIndexes(), meter);
        var theirs = new Side(base, base, batch.theirs(), batch.theirIndexes(), meter);
        List<Passage> passages = Passage.listPassages(base, mine, theirs);
        compareSides(mine, batch.mine(), batch.theirs(), passages);
        compareSides(theirs, batch.theirs(), batch.mine(), passages);
    }

    /** Returns them in order, in the version after the batch. */
    List<Range> listRanges() {
        return List.copyOf(ranges);
    }

    /** Returns the long deleted texts that lack a format if they are pasted later, each with the first entry that deleted there. Blocks. */
    Map<String, Long> findCutSeqs(DocumentReader reader, Batch batch) {
        Map<String, Passage> passages = new LinkedHashMap<>();
        Map<Integer, PassageHistory> histories = new TreeMap<>();
        unpastedDeletions.forEach((text, deletion) -> {
            if (isSearchable(text)) {
                passages.put(text, deletion.passage());
                histories.put(
                        deletion.passage().start(),
                        new PassageHistory(deletion.passage(), batch.client().user()));
            }
        });
        if (!histories.isEmpty()) {
            PassageHistory.replayEntries(reader, batch, base.getContent(), List.copyOf(histories.values()), meter);
        }
        Map<String, Long> cutSeqs = new LinkedHashMap<>();
        passages.forEach((text, passage) -> cutSeqs.put(
                text,
                Math.min(batch.lastSeq(), Objects.requireNonNull(histories.get(passage.start())).firstDeletionSeq)));
        return cutSeqs;
    }

    /** Returns the latest deletions of formatted text whose paste {@link #findCutSeqs} does not cover. Blocks. */
    List<EntryDeletion> findShortCuts(DocumentReader reader, Batch batch) {
        if (unpastedDeletions.isEmpty()) {
            return List.of();
        }
        var indexes = new TreeSet<Integer>();
        unpastedDeletions
                .values()
                .forEach(deletion -> indexes.add(deletion.gap().formatStart()));
        Map<Integer, EntryDeletion> found =
                EntryDeletion.findDeletions(reader, batch, base.getContent(), indexes, meter);
        List<EntryDeletion> cuts = new ArrayList<>();
        unpastedDeletions.forEach((text, deletion) -> {
            Gap gap = deletion.gap();
            EntryDeletion cut = found.get(gap.formatStart());
            if (cut == null) {
                return;
            }
            int length = gap.end() - gap.start();
            boolean isHidden = isRestricted && HiddenText.hasPlaceholder(text + cut.text());
            if (!isSearchable(text)) {
                // An undo restores all that Backspaces have deleted.
                cuts.add(new EntryDeletion(cut.user(), cut.seq(), isHidden ? "" : text, length, cut.index()));
            }
            if (cut.length() < length && (isHidden || !cut.text().isEmpty())) {
                cuts.add(new EntryDeletion(
                        cut.user(), cut.seq(), isHidden ? "" : cut.text(), cut.length(), cut.index()));
            }
        });
        return cuts.stream()
                .distinct()
                .sorted(Comparator.comparingLong(EntryDeletion::seq).reversed())
                .limit(MAX_SHORT_CUT_COUNT)
                .toList();
    }

    private boolean isSearchable(String text) {
        return text.length() >= WordAlignment.MIN_MOVED_LENGTH && !(isRestricted && HiddenText.hasPlaceholder(text));
    }

    private void compareSides(Side side, Delta edit, Delta formatEdit, List<Passage> passages) {
        IndexMap mergedIndexes = side.mergedIndexes;
        IndexMap sideIndexes = IndexMap.fromDelta(edit);
        List<Gap> deletions = new ArrayList<>();
        Map<String, Deletion> deletedTexts = new LinkedHashMap<>();
        for (Gap gap : FormatGaps.findGaps(edit, formatEdit)) {
            meter.addBytes(GAP_BYTES);
            if (gap.start() == gap.end()
                    ? !isEnclosed(gap, side.text, sideIndexes)
                    : keepsLineText(gap) || !changesFormat(gap)) {
                continue;
            }
            if (gap.lacksFormat()) {
                addRange(mergedIndexes, sideIndexes.mapEnd(gap.start()), sideIndexes.mapStart(gap.end()));
            } else {
                deletions.add(gap);
            }
        }
        if (deletions.isEmpty()) {
            return;
        }
        var alignment = new WordAlignment(base, side, passages, meter);
        var passagesByStart = new TreeMap<Integer, Passage>();
        passages.forEach(passage -> passagesByStart.put(passage.start(), passage));
        for (Gap gap : deletions) {
            if (!addCopies(gap, alignment, mergedIndexes)) {
                meter.addBytes(4L * CONTEXT_LENGTH);
                deletedTexts.put(
                        readContext(gap),
                        new Deletion(
                                Objects.requireNonNull(passagesByStart.floorEntry(gap.start()))
                                        .getValue(),
                                gap));
            }
        }
        deletedTexts.remove("");
        List<TextChange> inserts = TextChange.listChanges(edit).stream()
                .filter(change -> !change.text().isBlank())
                .toList();
        for (Map.Entry<String, Deletion> deletion : deletedTexts.entrySet()) {
            String text = deletion.getKey();
            boolean isPasted = false;
            for (TextChange insert : inserts) {
                int start = sideIndexes.mapEnd(insert.start());
                Range copy = findCopy(text, insert);
                isPasted |= addRange(mergedIndexes, start + copy.start(), start + copy.end());
            }
            if (!isPasted && unpastedDeletions.size() < MarkTable.MAX_OPEN_COUNT) {
                unpastedDeletions.put(text, deletion.getValue());
            }
        }
    }

    /** Returns whether the formatted words, or the words of a formatted line, were moved. */
    private boolean addCopies(Gap gap, WordAlignment alignment, IndexMap mergedIndexes) {
        int start = base.charAt(gap.formatStart()) == '\n'
                ? findLineStart(gap)
                : base.findBoundary(gap.formatStart(), gap.start());
        boolean isMoved = false;
        for (WordAlignment.Copy copy : alignment.listCopies(start, base.findBoundary(gap.formatEnd(), gap.end()))) {
            isMoved |= !copy.isPhrase() && addRange(mergedIndexes, copy.sideStart(), copy.sideEnd());
        }
        if (isMoved || !isShort(gap)) {
            return isMoved;
        }
        return alignment
                .findPossibleCopy(gap.start(), gap.end())
                .map(copy -> addRange(mergedIndexes, copy.sideStart(), copy.sideEnd()))
                .orElse(false);
    }

    private static boolean isShort(Gap gap) {
        return gap.end() - gap.start() < WordAlignment.MIN_MOVED_LENGTH;
    }

    /** Returns whether an insert has the format on both sides, apart from a newline, or extends a formatted word. */
    private boolean isEnclosed(Gap gap, DocumentText sideText, IndexMap sideIndexes) {
        int index = gap.start();
        boolean followsFormat = gap.formatStart() == index - 1;
        boolean precedesFormat = gap.formatEnd() == index + 1;
        if (followsFormat && precedesFormat) {
            return true;
        }
        return followsFormat
                ? !sideText.isBoundary(sideIndexes.mapEnd(index))
                        || (gap.formatEnd() > index && base.charAt(index) == '\n')
                : !sideText.isBoundary(sideIndexes.mapStart(index))
                        || (gap.formatStart() < index && base.isLineStart(index));
    }

    /** A format that was undone is still an attribute of its side's edit. The formats of an unproven base are hidden. */
    private boolean changesFormat(Gap gap) {
        if (isRestricted) {
            return true;
        }
        Delta content = base.getSlice(gap.formatStart(), gap.formatEnd());
        Delta format = Delta.builder()
                .retain(gap.formatEnd() - gap.formatStart(), gap.format())
                .build();
        return !content.compose(format).equals(content);
    }

    /** Returns whether the gap only joins a formatted line to the next, which is a matter of {@link LineFormatComparison}. */
    private boolean keepsLineText(Gap gap) {
        if (base.charAt(gap.formatStart()) != '\n') {
            return false;
        }
        int lineStart = findLineStart(gap);
        return lineStart == gap.formatStart() || !base.isLineStart(lineStart);
    }

    /** Stops at the start of the deletion. */
    private int findLineStart(Gap gap) {
        int index = gap.formatStart();
        while (index > gap.start() && !base.isLineStart(index)) {
            index--;
        }
        return index;
    }

    private String readContext(Gap gap) {
        if (isShort(gap)) {
            return base.subSequence(gap.start(), gap.end()).strip();
        }
        int start = Math.max(gap.start(), gap.formatStart() - CONTEXT_LENGTH);
        int end = Math.min(gap.end(), gap.formatStart() + CONTEXT_LENGTH);
        return base.subSequence(
                        base.findBoundary(start, gap.formatStart()), base.findBoundary(end, gap.formatStart() + 1))
                .strip();
    }

    /** Returns the part of {@code insert} that may be {@code deletedText}, or an empty range. */
    private Range findCopy(String deletedText, TextChange insert) {
        String text = insert.text();
        meter.addCost(1);
        boolean isLong = deletedText.length() >= WordAlignment.MIN_MOVED_LENGTH;
        // A paste may add a space on each side.
        if (text.length() < deletedText.length()
                || (!isLong && (!insert.isInsert() || text.length() > deletedText.length() + 2))) {
            return new Range(0, 0);
        }
        if (isRestricted && HiddenText.hasPlaceholder(deletedText)) {
            return new Range(0, text.length());
        }
        int index = TextSearch.findFirstIndex(text, deletedText, meter);
        return index < 0 ? new Range(0, 0) : new Range(index, index + deletedText.length());
    }

    /** Takes a range of one side's version, and returns whether any of it is in the merged version. */
    private boolean addRange(IndexMap mergedIndexes, int sideStart, int sideEnd) {
        var range = new Range(mergedIndexes.mapStart(sideStart), mergedIndexes.mapEnd(sideEnd));
        if (range.start() < range.end()) {
            ranges.add(range);
        }
        return range.start() < range.end();
    }
}
