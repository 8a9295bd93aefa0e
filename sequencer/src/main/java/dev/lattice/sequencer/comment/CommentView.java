package dev.lattice.sequencer.comment;

import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredThread;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A document's threads in version {@code seq}, for one task off the event loop. A side is read only when it is named. */
final class CommentView {
    final DocumentReader reader;
    final long seq;
    private final Map<String, AnchorTracker> trackersBySide;
    private final Map<String, NavigableMap<Long, StoredThread>> threadsBySide = new TreeMap<>();

    /** {@code trackersBySide} is a cache, which this view updates. */
    CommentView(DocumentReader reader, long seq, Map<String, AnchorTracker> trackersBySide) {
        this.reader = reader;
        this.seq = seq;
        this.trackersBySide = trackersBySide;
    }

    /** Includes the deleted threads. */
    NavigableMap<Long, StoredThread> readThreads(String side) {
        return threadsBySide.computeIfAbsent(side, reader.getComments()::readThreads);
    }

    /** Returns the threads of {@code side} that {@code isSelected} accepts, with their current ranges. */
    List<CommentThread> locateThreads(String side, Predicate<CommentThread> isSelected) {
        AnchorTracker tracker = advanceTracker(side);
        return readThreads(side).values().stream()
                .filter(stored -> isSelected.test(stored.thread()))
                .map(tracker::locateThread)
                .toList();
    }

    List<CommentThread> locateMovedThreads(String side, long firstSeq) {
        AnchorTracker tracker = advanceTracker(side);
        return locateThreads(side, thread -> tracker.hasMovedSince(thread.id(), firstSeq));
    }

    List<LogRecord> takeDueCheckpoints(String documentId) {
        List<LogRecord> records = new ArrayList<>();
        trackersBySide.forEach((side, tracker) -> tracker.takeDueCheckpoint()
                .ifPresent(bytes -> records.add(new LogRecord.CommentAnchors(documentId, side, bytes))));
        return records;
    }

    private AnchorTracker advanceTracker(String side) {
        // An exception leaves the tracker between two versions, and out of the cache.
        AnchorTracker tracker = trackersBySide.remove(side);
        if (tracker == null) {
            tracker = new AnchorTracker(reader.getComments().findAnchors(side));
        }
        tracker.advanceAnchors(reader, readThreads(side), seq);
        trackersBySide.put(side, tracker);
        return tracker;
    }
}
