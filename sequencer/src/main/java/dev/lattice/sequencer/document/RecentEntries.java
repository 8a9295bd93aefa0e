package dev.lattice.sequencer.document;

import dev.lattice.ot.Delta;
import dev.lattice.ot.PendingEdit;
import dev.lattice.ot.TransformBuffer;
import dev.lattice.protocol.Limits;
import java.util.ArrayDeque;
import java.util.List;

/** A document's latest entries, uncommitted ones included, in the form that transformation needs. */
final class RecentEntries {
    private static final long MAX_LARGE_ENTRY_BYTES = 32 << 20;
    private static final int MAX_SMALL_COMPONENT_COUNT = 4;

    /** Covers the keystrokes that a lagging client composes, so that estimates need not visit each such entry. */
    private static final int MAX_CHEAP_COMPONENT_COUNT = 16;

    private static final int HEAP_BYTES_PER_ENTRY = 48;

    /** An entry whose memory and cost of transformation are accounted for by itself. */
    private record LargeEntry(long seq, long cost, long heapBytes) {}

    private final TransformBuffer entries = new TransformBuffer();
    private final ArrayDeque<LargeEntry> largeEntries = new ArrayDeque<>(1);
    private final ArrayDeque<LargeEntry> costlyEntries = new ArrayDeque<>(0);
    private final int maxCount;
    private long largeEntryBytes;
    private long startSeq;
    private long headSeq;

    RecentEntries(long headSeq, int maxCount) {
        this.startSeq = headSeq;
        this.headSeq = headSeq;
        this.maxCount = maxCount;
    }

    long getHeadSeq() {
        return headSeq;
    }

    boolean containsEntriesAfter(long seq) {
        return seq >= startSeq;
    }

    /** See {@link TransformBuffer#transformEdits}. */
    List<PendingEdit> transformEdits(List<PendingEdit> edits, long baseSeq, long lastSeq) {
        // The edits ascend from baseSeq, so if this one has lastSeq, no other client has an entry in between.
        int entryCount = Math.toIntExact(lastSeq - baseSeq);
        if (entryCount == 0
                || (entryCount <= edits.size() && edits.get(entryCount - 1).seq() == lastSeq)) {
            return edits.subList(entryCount, edits.size());
        }
        return entries.transformEdits(edits, baseSeq, lastSeq);
    }

    /** Returns the work of transforming one edit of {@code componentCount} components from {@code seq} to the head. */
    long estimateEditCost(long seq, int componentCount) {
        return seq == headSeq ? 0 : entries.estimateEditCost(seq, componentCount) + sumLargeEntryCosts(seq);
    }

    /** Returns the same for {@code editCount} pipelined edits, which have {@code componentCount} components in all. */
    long estimatePipelineCost(long seq, int editCount, int componentCount) {
        // Both sides are transformed.
        return 2L * editCount * sumLargeEntryCosts(seq)
                + (headSeq - seq) * TransformBuffer.estimateStepCost(componentCount);
    }

    private long sumLargeEntryCosts(long seq) {
        long cost = 0;
        for (var iterator = costlyEntries.descendingIterator(); iterator.hasNext(); ) {
            LargeEntry entry = iterator.next();
            if (entry.seq() <= seq) {
                break;
            }
            cost += entry.cost();
        }
        return cost;
    }

    long estimateHeapBytes() {
        return (headSeq - startSeq) * HEAP_BYTES_PER_ENTRY + largeEntryBytes;
    }

    void addEntry(Delta delta, int encodedBytes) {
        dropEntriesThrough(headSeq + 1 - maxCount);
        while (largeEntryBytes > MAX_LARGE_ENTRY_BYTES) {
            dropEntriesThrough(largeEntries.element().seq());
        }
        entries.add(++headSeq, delta);
        int componentCount = delta.getComponentCount();
        if (componentCount > MAX_SMALL_COMPONENT_COUNT || encodedBytes > Limits.MAX_SMALL_EDIT_BYTES) {
            var entry = new LargeEntry(
                    headSeq,
                    componentCount + encodedBytes / Limits.MAX_SMALL_EDIT_BYTES,
                    2L * encodedBytes + (long) componentCount * HEAP_BYTES_PER_ENTRY);
            largeEntries.add(entry);
            if (entry.cost() > MAX_CHEAP_COMPONENT_COUNT) {
                costlyEntries.add(entry);
            }
            largeEntryBytes += entry.heapBytes();
        }
    }

    void dropEntriesThrough(long seq) {
        if (seq > startSeq) {
            startSeq = seq;
            entries.removeThrough(seq);
            while (!largeEntries.isEmpty() && largeEntries.element().seq() <= seq) {
                LargeEntry entry = largeEntries.remove();
                largeEntryBytes -= entry.heapBytes();
                if (entry.cost() > MAX_CHEAP_COMPONENT_COUNT) {
                    costlyEntries.remove();
                }
            }
        }
    }
}
