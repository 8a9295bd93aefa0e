package dev.lattice.history;

import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.DocumentReader;
import java.util.ArrayDeque;

/**
 * Composes consecutive edits into one {@link ChangeList}. Only lists that cover equally many edits are composed, as in a
 * merge sort, so n edits cost O(n log n) even if no two of them touch.
 */
final class ChangeTracker {
    private static final int SPANS_PER_COST = 4;

    private ChangeTracker() {}

    /** Returns the shape of the entries in {@code (fromSeq, toSeq]}, without authors. */
    static ChangeList composeEdits(DocumentReader reader, long fromSeq, long toSeq, CostMeter meter) {
        // One list for each set bit of the count of edits; the first is the latest and smallest.
        var partialLists = new ArrayDeque<ChangeList>();
        reader.visitEntries(fromSeq, toSeq, (seq, entry) -> {
            meter.addScanCost(entry.delta().length);
            ChangeList changes = ChangeList.fromEdit(DeltaCodec.decode(entry.delta()), ChangeList.NO_AUTHOR);
            meter.addBytes(changes.estimateBytes());
            for (int level = Long.numberOfTrailingZeros(seq - fromSeq); level > 0; level--) {
                changes = composeLists(partialLists.pop(), changes, meter);
            }
            partialLists.push(changes);
            return true;
        });
        var changes = new ChangeList(0);
        for (ChangeList earlier : partialLists) {
            changes = composeLists(earlier, changes, meter);
        }
        return changes;
    }

    private static ChangeList composeLists(ChangeList earlier, ChangeList later, CostMeter meter) {
        long inputBytes = earlier.estimateBytes() + later.estimateBytes();
        meter.addCost(1 + (earlier.getSpanCount() + later.getSpanCount()) / SPANS_PER_COST);
        meter.addBytes(inputBytes);
        ChangeList result = earlier.compose(later);
        meter.releaseBytes(2 * inputBytes - result.estimateBytes());
        return result;
    }
}
