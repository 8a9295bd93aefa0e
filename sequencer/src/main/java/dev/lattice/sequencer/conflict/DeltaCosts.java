package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.store.BufferedDocument;

/** The prices of operations on deltas, for a {@link CostMeter}. */
final class DeltaCosts {
    static final int BYTES_PER_COMPONENT = 48;

    /** Composing deltas copies text without reading it. */
    private static final int COPIED_LENGTH_PER_COST = 64;

    private static final int ROPE_COST_PER_COMPONENT = 16;
    private static final int ROPE_BYTES_PER_COMPONENT = 2048;
    private static final int RUN_BYTES_PER_COST = 2;

    private DeltaCosts() {}

    static long estimateHeapBytes(Delta delta) {
        return (long) BYTES_PER_COMPONENT * delta.getComponentCount()
                + 2L * delta.getInsertedLength()
                + delta.getFormatBytes();
    }

    static Delta composeDeltas(Delta earlier, Delta later, CostMeter meter) {
        meter.addCost((long) earlier.getComponentCount()
                + later.getComponentCount()
                + (earlier.getInsertedLength() + later.getInsertedLength()) / COPIED_LENGTH_PER_COST);
        return earlier.compose(later);
    }

    /** Charges time only. */
    static void applyDelta(Document content, Delta delta, CostMeter meter) {
        meter.addCost((long) ROPE_COST_PER_COMPONENT * delta.getComponentCount());
        meter.addScanCost((long) delta.getInsertedLength() + delta.getFormattedLength());
        meter.addCost(content.estimateRewrittenBytes(delta) / RUN_BYTES_PER_COST);
        content.applyAccepted(delta);
    }

    /** Charges the runs that a logged format rewrites. The rest of the work is in proportion to the delta's size. */
    static void replayDelta(BufferedDocument content, Delta delta, CostMeter meter) {
        if (delta.getFormattedLength() > 0) {
            meter.addCost(content.createSnapshot().estimateRewrittenBytes(delta) / RUN_BYTES_PER_COST);
        }
        content.applyAccepted(delta);
    }

    /** Returns {@code base} with {@code delta}, and charges the memory that the two do not share. */
    static Document createVersion(Document base, Delta delta, CostMeter meter) {
        meter.addBytes(estimateVersionBytes(base, delta));
        Document content = base.createSnapshot();
        applyDelta(content, delta, meter);
        return content;
    }

    static long estimateVersionBytes(Document base, Delta delta) {
        long copiedBytes =
                (long) ROPE_BYTES_PER_COMPONENT * delta.getComponentCount() + 2L * delta.getFormattedLength();
        return Math.min(copiedBytes, 2L * base.getLength() + base.getFormatBytes()) + 2L * delta.getInsertedLength();
    }
}
