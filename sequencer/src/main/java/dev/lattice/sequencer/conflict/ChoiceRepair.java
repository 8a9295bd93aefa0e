package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.DeltaBuilder;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.BatchReplay.Batch;
import dev.lattice.sequencer.document.Edits;
import dev.lattice.sequencer.store.DocumentHead;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edit that corrects the merge of a batch with a choice of wording or a restore. It deletes the second copy of text
 * that both sides chose or restored, and gives a chosen wording the formats that the other side set in its passage.
 */
final class ChoiceRepair {
    /**
     * {@code delta} applies to version {@code baseSeq}.
     *
     * @param mergedSeq the last entry of the batch
     * @param doubledRanges in version {@code mergedSeq}. Each has all copies of a text
     */
    record Repair(long mergedSeq, long baseSeq, Delta delta, List<TextChange> doubledRanges) {
        boolean coversRange(int start, int end) {
            return start < end
                    && doubledRanges.stream().anyMatch(range -> range.start() <= start && end <= range.end());
        }
    }

    /** A change of the base whose text is at {@code mergedIndex} after the batch. */
    private record Insertion(TextChange change, int mergedIndex) {
        int getMergedEnd() {
            return mergedIndex + change.text().length();
        }
    }

    private final DocumentReader reader;
    private final Batch batch;
    private final Supplier<DocumentText> base;
    private final boolean isRestricted;
    private final CostMeter meter;

    /** Each applies at its key in the version after the batch. */
    private final TreeMap<Integer, Delta> corrections = new TreeMap<>();

    /** The deletions of the copies that stay, by the same keys. */
    private final TreeMap<Integer, Delta> keptCopies = new TreeMap<>();

    private final List<TextChange> doubledRanges = new ArrayList<>();

    /** The passages of the conflicts that the base may have had. */
    private @Nullable Set<String> conflictTexts;

    /** The wordings of those whose passage is empty. */
    private final Set<String> insertedWordings = new HashSet<>();

    /** If {@code isRestricted}, the repair does not reveal which words the base had. */
    ChoiceRepair(
            DocumentReader reader, Batch batch, Supplier<DocumentText> base, boolean isRestricted, CostMeter meter) {
        this.reader = reader;
        this.batch = batch;
        this.base = base;
        this.isRestricted = isRestricted;
        this.meter = meter;
    }

    /** Blocks, and throws like the meter. */
    Optional<Repair> findRepair(boolean removesCopies) {
        DocumentHead head = reader.readHead();
        if (!head.conflicts().hasHadConflicts()
                && !RestoreClientId.isRestore(batch.client().clientId())) {
            return Optional.empty();
        }
        long heldBytes = meter.getByteCount();
        Map<Integer, Insertion> mine = listInsertions(batch.mine(), batch.myIndexes());
        Map<Integer, Insertion> theirs = listInsertions(batch.theirs(), batch.theirIndexes());
        if (removesCopies) {
            mine.forEach((start, insertion) -> removeCopy(insertion, theirs.get(start)));
        }
        transferFormats(batch.theirs(), mine);
        transferFormats(batch.mine(), theirs);
        meter.releaseBytes(meter.getByteCount() - heldBytes);
        if (corrections.isEmpty()) {
            return Optional.empty();
        }
        long headSeq = head.seq();
        Delta keptDeletion = joinDeltas(keptCopies);
        // A user may have deleted the other copy meanwhile.
        return rebaseDelta(keptDeletion, headSeq)
                .filter(rebased -> rebased.getLengthChange() == keptDeletion.getLengthChange())
                .flatMap(rebased -> rebaseDelta(joinDeltas(corrections), headSeq))
                .map(delta -> new Repair(batch.lastSeq(), headSeq, delta, doubledRanges));
    }

    /** Returns the changes of {@code side} whose text is contiguous after the batch, by their start in the base. */
    private Map<Integer, Insertion> listInsertions(Delta side, IndexMap indexes) {
        meter.addCost(side.getComponentCount());
        meter.addBytes(DeltaCosts.estimateHeapBytes(side));
        Map<Integer, Insertion> insertions = new TreeMap<>();
        int offset = 0;
        for (TextChange change : TextChange.listChanges(side)) {
            int length = change.text().length();
            int mergedIndex = indexes.mapStart(change.start() + offset);
            if (length > 0 && indexes.mapEnd(change.start() + offset + length) == mergedIndex + length) {
                insertions.put(change.start(), new Insertion(change, mergedIndex));
            }
            offset += change.getLengthChange();
        }
        return insertions;
    }

    private void removeCopy(Insertion mine, @Nullable Insertion theirs) {
        if (theirs == null
                || theirs.change().end() != mine.change().end()
                || theirs.getMergedEnd() != mine.mergedIndex()) {
            return;
        }
        String text = mine.change().text();
        String theirText = theirs.change().text();
        // A single character may be a keystroke that is equal by chance.
        boolean isRestore = RestoreClientId.isRestore(batch.client().clientId()) && text.length() > 1;
        // Several others may have chosen it.
        if (theirText.equals(text.repeat(theirText.length() / text.length()))
                && (isRestore || isChoice(mine.change()))) {
            Delta deletion = Delta.builder().delete(text.length()).build();
            corrections.put(mine.mergedIndex(), deletion);
            keptCopies.put(theirs.mergedIndex(), deletion);
            doubledRanges.add(new TextChange(theirs.mergedIndex(), mine.getMergedEnd(), ""));
        }
    }

    private void transferFormats(Delta formattingSide, Map<Integer, Insertion> insertions) {
        if (formattingSide.getFormattedLength() == 0) {
            return;
        }
        var formats = new FormatTransfer(formattingSide, meter);
        for (Insertion insertion : insertions.values()) {
            TextChange change = insertion.change();
            if (formats.hasFormatIn(change) && isChoice(change)) {
                String passage = base.get().subSequence(change.start(), change.end());
                corrections.putIfAbsent(
                        insertion.mergedIndex(), formats.formatReplacement(change, passage, !isRestricted));
            }
        }
    }

    private boolean isChoice(TextChange change) {
        Set<String> texts = conflictTexts == null ? readConflictTexts() : conflictTexts;
        conflictTexts = texts;
        return change.isInsert()
                ? insertedWordings.contains(change.text())
                : !texts.isEmpty() && texts.contains(base.get().subSequence(change.start(), change.end()));
    }

    private Set<String> readConflictTexts() {
        Set<String> texts = new HashSet<>();
        reader.getConflicts().visitMarks(mark -> {
            String markedText = mark.markedText();
            if (markedText != null && (mark.isOpen() || mark.getDetails().endedSeq() > batch.baseSeq())) {
                meter.addBytes(2 * (markedText.length() + mark.conflict().countWordingBytes()));
                if (markedText.isEmpty()) {
                    mark.conflict()
                            .wordings()
                            .forEach(wording -> insertedWordings.add(
                                    DeltaCodec.decode(wording.content()).getInsertedText()));
                } else {
                    texts.add(markedText);
                }
            }
            return true;
        });
        return texts;
    }

    private Optional<Delta> rebaseDelta(Delta delta, long headSeq) {
        return Edits.rebaseEdit(reader, DeltaCodec.encode(delta), false, batch.lastSeq(), headSeq)
                .map(DeltaCodec::decode);
    }

    private static Delta joinDeltas(TreeMap<Integer, Delta> parts) {
        DeltaBuilder joined = Delta.builder();
        int index = 0;
        for (Map.Entry<Integer, Delta> part : parts.entrySet()) {
            joined.retain(part.getKey() - index);
            part.getValue().getComponents().forEach(joined::append);
            index = part.getKey() + part.getValue().getBaseLength();
        }
        return joined.build();
    }
}
