package dev.lattice.sequencer.comment;

import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredThread;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A document's threads in version {@code seq}, for one turn of a task, off the event loop. A side is read only when it is named. */
final class CommentView {
    final DocumentReader reader;
    final long seq;
    final WorkSlice slice = new WorkSlice();
    private final Map<String, SideThreads> threadsBySide;
    private long loadedBytes;

    /** {@code threadsBySide} is a cache, which this view updates. */
    CommentView(DocumentReader reader, long seq, Map<String, SideThreads> threadsBySide) {
        this.reader = reader;
        this.seq = seq;
        this.threadsBySide = threadsBySide;
    }

    SideThreads readSide(String side) {
        return threadsBySide.computeIfAbsent(side, key -> {
            var threads = new SideThreads(reader.getComments(), side);
            loadedBytes += threads.getQuotaBytes();
            return threads;
        });
    }

    /** Returns the size of the threads that this view has read from the store. */
    long getLoadedBytes() {
        return loadedBytes;
    }

    /** Brings the anchors of {@code sides} toward {@link #seq}, and returns whether they have reached it in this turn. */
    boolean advanceSides(Collection<String> sides) {
        for (String side : sides) {
            SideThreads threads = readSide(side);
            // An exception leaves the anchors between two versions, and out of the cache.
            threadsBySide.remove(side);
            boolean isCurrent = threads.tracker.advanceAnchors(reader, seq, slice);
            threadsBySide.put(side, threads);
            if (!isCurrent) {
                return false;
            }
        }
        return true;
    }

    /** Returns the threads of an advanced {@code side} that {@code isSelected} accepts, with their current ranges. */
    List<CommentThread> locateThreads(String side, Predicate<CommentThread> isSelected) {
        SideThreads threads = readSide(side);
        return threads.getThreads().stream()
                .map(StoredThread::thread)
                .filter(isSelected)
                .map(threads::locateThread)
                .toList();
    }

    long estimateCachedBytes() {
        return threadsBySide.values().stream()
                .mapToLong(SideThreads::estimateBytes)
                .sum();
    }

    /** With {@code savesAllProgress}, every side that has replayed an entry since its last checkpoint gets one. */
    List<LogRecord> takeDueCheckpoints(String documentId, boolean savesAllProgress) {
        List<LogRecord> records = new ArrayList<>();
        threadsBySide.forEach((side, threads) -> threads.tracker
                .takeDueCheckpoint(savesAllProgress)
                .ifPresent(bytes -> records.add(new LogRecord.CommentAnchors(documentId, side, bytes))));
        return records;
    }
}
