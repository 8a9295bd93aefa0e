package dev.lattice.sequencer.document;

import dev.lattice.ot.Delta;
import dev.lattice.ot.PendingEdit;
import dev.lattice.protocol.Original;
import java.util.ArrayList;
import java.util.List;

/**
 * A client's unacknowledged edits as that client held them when it sent the last one. Replaying the log over them, as
 * the client does, gives what its next pipelined edit follows. The size does not depend on how far the client is behind.
 * See journal/hot-room-collapse.md.
 *
 * @param edits they apply in order to version {@code baseSeq}
 */
record Bridge(long baseSeq, List<PendingEdit> edits) {
    /** Eight times the protocol's window. A client that exceeds it is asked for a resend. */
    private static final int MAX_EDIT_COUNT = 64;

    private static final int HEAP_BYTES_PER_COMPONENT = 48;

    /** Returns whether the client's next edit, which has {@code nextBaseSeq}, can be added. */
    boolean coversEntriesAfter(long nextBaseSeq, RecentEntries recentEntries) {
        return nextBaseSeq >= baseSeq
                && recentEntries.containsEntriesAfter(baseSeq)
                && (edits.size() < MAX_EDIT_COUNT || edits.get(0).seq() <= nextBaseSeq);
    }

    /** Returns the work of {@link #addEdit} and of transforming its result to the head. */
    long estimateCost(int editComponentCount, RecentEntries recentEntries) {
        int componentCount = editComponentCount;
        for (PendingEdit edit : edits) {
            componentCount += edit.delta().getComponentCount();
        }
        return componentCount + recentEntries.estimatePipelineCost(baseSeq, edits.size() + 1, componentCount);
    }

    /** Returns the memory of all edits but the last, which the recent entries account for. */
    long estimateHeapBytes() {
        long heapBytes = 0;
        for (int index = 0; index < edits.size() - 1; index++) {
            Delta delta = edits.get(index).delta();
            heapBytes += (delta.getComponentCount() + 1L) * HEAP_BYTES_PER_COMPONENT + 2L * delta.getInsertedLength();
        }
        return heapBytes;
    }

    /** Returns the bridge after the client's next edit. This one is unchanged. */
    Bridge addEdit(long nextBaseSeq, PendingEdit edit, RecentEntries recentEntries) {
        var nextEdits = new ArrayList<>(recentEntries.transformEdits(edits, baseSeq, nextBaseSeq));
        nextEdits.add(edit);
        return new Bridge(nextBaseSeq, nextEdits);
    }

    Original toOriginal(long lastClientSeq) {
        return new Original(
                baseSeq,
                lastClientSeq + 1 - edits.size(),
                edits.stream()
                        .map(edit -> Original.Edit.fromDelta(edit.continuation(), edit.delta()))
                        .toList());
    }

    /** Returns the last edit as it applies to the head, at which all earlier ones must be logged. */
    Delta transformToHead(RecentEntries recentEntries) {
        return recentEntries
                .transformEdits(edits, baseSeq, recentEntries.getHeadSeq())
                .get(0)
                .delta();
    }
}
