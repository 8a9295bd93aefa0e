package dev.lattice.sequencer.history;

import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayDeque;

/**
 * Composes consecutive edits into one {@link ChangeList}. Only lists that cover equally many edits are composed, as in a
 * merge sort, so n edits cost O(n log n) even if no two of them touch.
 */
final class ChangeTracker {
    private ChangeTracker() {}

    /** Returns the shape of the entries in {@code (fromSeq, toSeq]}, without authors. */
    static ChangeList composeEdits(DocumentReader reader, long fromSeq, long toSeq) {
        // One list for each set bit of the count of edits; the first is the latest and smallest.
        var partialLists = new ArrayDeque<ChangeList>();
        reader.visitEntries(fromSeq, toSeq, (seq, entry) -> {
            ChangeList changes = ChangeList.fromEdit(DeltaCodec.decode(entry.delta()), ChangeList.NO_AUTHOR);
            for (int level = Long.numberOfTrailingZeros(seq - fromSeq); level > 0; level--) {
                changes = partialLists.pop().compose(changes);
            }
            partialLists.push(changes);
            return true;
        });
        var changes = new ChangeList(0);
        for (ChangeList earlier : partialLists) {
            changes = earlier.compose(changes);
        }
        return changes;
    }
}
