package dev.lattice.store;

import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.storage.KeyValueReader;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Reads one document's comments, side by side, from the store and the records that it may not reflect yet. */
public final class CommentReader {
    private final KeyValueReader store;
    private final DocumentKeys keys;
    private final List<LogRecord> overlay;
    private final Job job;

    CommentReader(KeyValueReader store, DocumentKeys keys, List<LogRecord> overlay, Job job) {
        this.store = store;
        this.keys = keys;
        this.overlay = overlay;
        this.job = job;
    }

    /** Returns the sides that have ever had a thread, with one seek for each. */
    public NavigableSet<String> listSides() {
        NavigableSet<String> sides = new TreeSet<>();
        KeyValueReader.KeyValue last = store.findLast(keys.createThreadStartKey(), keys.createThreadEndKey());
        while (last != null) {
            String side = decodeThread(last).thread().side();
            sides.add(side);
            last = store.findLast(keys.createThreadStartKey(), keys.createThreadKey(side, 0));
        }
        streamOverlayThreads().forEach(stored -> sides.add(stored.thread().side()));
        return sides;
    }

    /** Returns the threads of {@code side} by ID, with the deleted ones. */
    public NavigableMap<Long, StoredThread> readThreads(String side) {
        NavigableMap<Long, StoredThread> threads = new TreeMap<>();
        long[] byteCount = {0};
        store.scanRange(keys.createThreadKey(side, 0), keys.createThreadKey(side, Long.MAX_VALUE), value -> {
            byteCount[0] += value.value().length;
            StoredThread stored = decodeThread(value);
            threads.put(stored.thread().id(), stored);
            return true;
        });
        job.addBytes(DocumentReader.WORKING_MEMORY_FACTOR * byteCount[0]);
        streamOverlayThreads()
                .filter(stored -> stored.thread().side().equals(side))
                .forEach(stored -> threads.put(stored.thread().id(), stored));
        return threads;
    }

    /** Returns the bytes of the last {@link LogRecord.CommentAnchors} of {@code side}. */
    public Optional<byte[]> findAnchors(String side) {
        for (int index = overlay.size() - 1; index >= 0; index--) {
            if (overlay.get(index) instanceof LogRecord.CommentAnchors anchors
                    && anchors.side().equals(side)) {
                return Optional.of(anchors.bytes());
            }
        }
        return Optional.ofNullable(store.get(keys.createAnchorsKey(side)))
                .map(value -> StoredFormat.openValue(value).readBytes());
    }

    private Stream<StoredThread> streamOverlayThreads() {
        return overlay.stream()
                .flatMap(record -> record instanceof LogRecord.CommentThreads changed
                        ? changed.threads().stream()
                        : Stream.empty());
    }

    private static StoredThread decodeThread(KeyValueReader.KeyValue value) {
        return StoredThread.readFrom(StoredFormat.openValue(value.value()));
    }
}
