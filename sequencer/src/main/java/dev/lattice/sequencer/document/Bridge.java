package dev.lattice.sequencer.document;

import dev.lattice.ot.Delta;
import dev.lattice.ot.TransformBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Other clients' entries between a client's {@code baseSeq} and its last edit, transformed past that client's edits: what
 * its next pipelined edit has not seen.
 *
 * <p>Most edits are acknowledged before their client sends another, and then nobody reads the bridge. So its newest part,
 * the entries in {@code (deferredAfterSeq, lastSeq)}, is transformed past {@code lastEdit} only on demand. See
 * journal/lazy-bridges.md.
 *
 * @param startSeq the {@code baseSeq} of the client's last edit
 * @param entries the part that is already transformed, all before {@code deferredAfterSeq}; null if there is none
 * @param lastEdit the client's last edit, as it applies to version {@code deferredAfterSeq}
 * @param lastEditContinuation the flag of {@code lastEdit}, which a later edit must not replace
 */
record Bridge(
        long startSeq,
        @Nullable TransformBuffer entries,
        long deferredAfterSeq,
        Delta lastEdit,
        boolean lastEditContinuation,
        long lastSeq) {
    /** Returns the bridge after an edit that followed no unacknowledged edit and that will be logged as {@code seq}. */
    static Bridge createFirst(long baseSeq, Delta edit, boolean continuation, long seq) {
        return new Bridge(baseSeq, null, baseSeq, edit, continuation, seq);
    }

    int getEntryCount() {
        return entries == null ? 0 : entries.size();
    }

    boolean coversEntriesAfter(long baseSeq, RecentEntries recentEntries) {
        return baseSeq >= startSeq && recentEntries.containsEntriesAfter(deferredAfterSeq);
    }

    /** Returns the work of {@link #addEdit} and of transforming its result to the head. */
    long estimateCost(long baseSeq, int editComponentCount, RecentEntries recentEntries) {
        return 2
                * recentEntries.estimateCost(
                        Math.min(baseSeq, deferredAfterSeq), editComponentCount + lastEdit.getComponentCount());
    }

    /** Returns the bridge after the client's next edit, which will be logged as {@code seq}. This one is unchanged. */
    Bridge addEdit(long baseSeq, Delta edit, boolean continuation, long seq, RecentEntries recentEntries) {
        var unseenEntries = new TransformBuffer();
        if (entries != null) {
            unseenEntries.addEntriesAfter(entries, baseSeq);
        }
        recentEntries.copyEntries(deferredAfterSeq, lastSeq - 1, unseenEntries);
        unseenEntries.transformBothAfter(deferredAfterSeq, lastEdit, lastEditContinuation);
        unseenEntries.removeThrough(baseSeq);
        Delta transformedEdit = unseenEntries.transformBothAfter(baseSeq, edit, continuation);
        return new Bridge(baseSeq, unseenEntries, lastSeq, transformedEdit, continuation, seq);
    }
}
