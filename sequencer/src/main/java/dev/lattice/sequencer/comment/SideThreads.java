package dev.lattice.sequencer.comment;

import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.store.CommentReader;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.StoredThread;
import java.util.Collection;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The decoded threads of one side, with their anchors. A worker keeps them between tasks, so that a change reads no other thread. */
final class SideThreads {
    /** A deleted thread keeps this much of the quota, which bounds their number. */
    private static final int THREAD_OVERHEAD_BYTES = 32;

    private static final int HEAP_BYTES_PER_THREAD = 400;
    private static final int HEAP_BYTES_PER_CHANGE_ID = 24;

    final AnchorTracker tracker;
    private final NavigableMap<Long, StoredThread> threadsById;
    private long quotaBytes;
    private long heapBytes;
    private int liveCount;

    SideThreads(CommentReader reader, String side) {
        threadsById = reader.readThreads(side);
        tracker = new AnchorTracker(threadsById.values(), reader.findAnchors(side));
        threadsById.values().forEach(stored -> countThread(stored, 1));
    }

    /** Returns what {@code stored} takes of its side's quota. It omits the revision, whose encoding grows with any change. */
    static int countBytes(StoredThread stored) {
        return THREAD_OVERHEAD_BYTES
                + stored.thread().comments().stream()
                        .mapToInt(comment -> comment.toBytes().length)
                        .sum();
    }

    /** Includes the deleted threads. */
    Collection<StoredThread> getThreads() {
        return threadsById.values();
    }

    @Nullable
    StoredThread findThread(long threadId) {
        return threadsById.get(threadId);
    }

    long getQuotaBytes() {
        return quotaBytes;
    }

    int getLiveCount() {
        return liveCount;
    }

    long estimateBytes() {
        return heapBytes + tracker.estimateBytes();
    }

    /** Returns {@code thread} with the range of its anchor. */
    CommentThread locateThread(CommentThread thread) {
        Anchor anchor = tracker.findAnchor(thread.id());
        return anchor == null ? thread.withRange(0, 0) : thread.withRange(anchor.start, anchor.end);
    }

    /** Adds or replaces {@code stored}. If it is new, {@code newAnchors} has its anchor. */
    void putThread(StoredThread stored, AnchorTracker newAnchors) {
        long threadId = stored.thread().id();
        StoredThread previous = threadsById.put(threadId, stored);
        countThread(stored, 1);
        if (previous != null) {
            countThread(previous, -1);
        }
        if (stored.thread().isDeleted()) {
            tracker.removeAnchor(threadId);
        } else if (tracker.findAnchor(threadId) == null) {
            tracker.adoptAnchor(newAnchors, threadId);
        }
    }

    private void countThread(StoredThread stored, int sign) {
        long byteCount = countBytes(stored);
        quotaBytes += sign * byteCount;
        liveCount += stored.thread().isDeleted() ? 0 : sign;
        heapBytes += sign
                * (HEAP_BYTES_PER_THREAD
                        + DocumentReader.WORKING_MEMORY_FACTOR * byteCount
                        + (long) HEAP_BYTES_PER_CHANGE_ID * stored.changeIds().size());
    }
}
