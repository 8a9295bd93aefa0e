package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.conflict.BatchReplay.Batch;
import dev.lattice.store.CutPart;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredMark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * One deletion of one entry. A side's composed delta joins it with the adjacent ones, but a clipboard has only this text.
 *
 * @param text without the spaces at its ends, or empty if it is too long
 * @param index where it starts, in the version before entry {@code seq}
 */
record EntryDeletion(String user, long seq, String text, int length, int index) {
    static final int MAX_TEXT_LENGTH = 256;

    /** {@code change} of entry {@code seq} applies to {@code content}. */
    static EntryDeletion fromChange(String user, long seq, TextChange change, Document content) {
        int length = change.end() - change.start();
        String text = length > MAX_TEXT_LENGTH ? "" : content.getText(change.start(), change.end());
        return new EntryDeletion(user, seq, text.strip(), length, change.start());
    }

    /** Returns the deletion of the character at each of {@code baseIndexes}, if an entry through the batch has one. Blocks. */
    static Map<Integer, EntryDeletion> findDeletions(
            DocumentReader reader, Batch batch, Document base, SortedSet<Integer> baseIndexes, CostMeter meter) {
        meter.addBytes(DeltaCosts.estimateVersionBytes(base, batch.mine())
                + DeltaCosts.estimateVersionBytes(base, batch.theirs()));
        Document content = base.createSnapshot();
        List<Integer> keys = List.copyOf(baseIndexes);
        int[] indexes = keys.stream().mapToInt(Integer::intValue).toArray();
        Map<Integer, EntryDeletion> deletions = new HashMap<>();
        reader.visitEntries(batch.baseSeq(), batch.lastSeq(), (seq, entry) -> {
            Delta delta = DeltaCodec.decode(entry.delta());
            List<TextChange> changes = TextChange.listChanges(delta);
            meter.addCost((long) entry.delta().length + indexes.length);
            for (int keyIndex = 0, changeIndex = 0, offset = 0; keyIndex < indexes.length; keyIndex++) {
                while (changeIndex < changes.size() && changes.get(changeIndex).end() <= indexes[keyIndex]) {
                    offset += changes.get(changeIndex++).getLengthChange();
                }
                if (changeIndex < changes.size() && changes.get(changeIndex).start() <= indexes[keyIndex]) {
                    TextChange change = changes.get(changeIndex);
                    deletions.computeIfAbsent(
                            keys.get(keyIndex), key -> fromChange(entry.user(), seq, change, content));
                    indexes[keyIndex] = change.start();
                }
                indexes[keyIndex] += offset;
            }
            DeltaCosts.applyDelta(content, delta, meter);
            return true;
        });
        return deletions;
    }

    /**
     * Returns an ended mark that awaits the paste by {@link #user}. It is in the version before the deletion, so it also finds a
     * paste that precedes {@code mergedSeq}, the first version with the conflict.
     */
    StoredMark createMark(long id, List<String> conflictUsers, long mergedSeq) {
        CutPart part = text.isEmpty()
                ? CutPart.fromLength(user, seq - 1, length)
                : CutPart.fromText(user, seq - 1, text, length);
        return StoredMark.fromCutParts(
                new Conflict(id, seq - 1, index, index, conflictUsers, List.of()), mergedSeq, List.of(part));
    }
}
