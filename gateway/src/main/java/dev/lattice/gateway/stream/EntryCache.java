package dev.lattice.gateway.stream;

import dev.lattice.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cached parts of one document's log: its live tail, and ranges that were fetched for readers. It may have gaps. */
final class EntryCache {
    /** One or more EDITS messages that end at {@code lastSeq}. */
    record Page(byte[] message, long lastSeq) {}

    private final EntryCacheBudget budget;
    private final TreeMap<Long, EntrySegment> segments = new TreeMap<>();
    /** The segment with the highest entries, if known. It spares the live path the tree lookups. */
    private @Nullable EntrySegment lastSegment;

    EntryCache(EntryCacheBudget budget) {
        this.budget = budget;
    }

    /** Adds the entries that are not cached yet. */
    void addEntries(long firstSeq, List<byte[]> entries) {
        budget.evictExcess();
        long seq = firstSeq;
        for (byte[] entry : entries) {
            addEntry(seq++, entry);
        }
    }

    /** Returns up to about 64 KiB of the entries after {@code afterSeq}, or null if the next one is not cached. */
    @Nullable
    Page readPage(long afterSeq, long maxSeq) {
        EntrySegment segment = findSegment(afterSeq + 1);
        if (segment == null) {
            return null;
        }
        byte[] largeMessage = segment.getLargeMessage();
        if (largeMessage != null) {
            return new Page(largeMessage, afterSeq + 1);
        }
        var output = new ByteWriter(128);
        long writtenSeq = afterSeq;
        while (segment != null && segment.getLargeMessage() == null && output.size() < EntrySegment.MAX_BYTES) {
            long lastSeq = Math.min(segment.getLastSeq(), maxSeq);
            segment.writeEdits(output, writtenSeq, lastSeq);
            writtenSeq = lastSeq;
            segment = writtenSeq < maxSeq ? findSegment(writtenSeq + 1) : null;
        }
        return new Page(output.toByteArray(), writtenSeq);
    }

    boolean contains(long seq) {
        return findSegment(seq) != null;
    }

    /** Returns the last missing {@code seq}, at most {@code maxSeq}, of the gap that follows {@code afterSeq}. */
    long findGapEnd(long afterSeq, long maxSeq) {
        Long nextCachedSeq = segments.higherKey(afterSeq);
        return nextCachedSeq == null ? maxSeq : Math.min(nextCachedSeq - 1, maxSeq);
    }

    void removeSegment(EntrySegment segment) {
        segments.remove(segment.firstSeq);
        budget.removeSegment(segment);
        if (lastSegment == segment) {
            lastSegment = null;
        }
    }

    void clear() {
        List.copyOf(segments.values()).forEach(this::removeSegment);
    }

    private void addEntry(long seq, byte[] entry) {
        EntrySegment segment = findFloorSegment(seq);
        if (segment != null && segment.getLastSeq() >= seq) {
            return;
        }
        if (segment == null || segment.getLastSeq() + 1 != seq || !segment.hasRoomFor(entry)) {
            segment = new EntrySegment(this, seq);
            segments.put(seq, segment);
            budget.addSegment(segment);
            lastSegment = segments.lastEntry().getValue();
        }
        int previousBytes = segment.getRetainedBytes();
        segment.append(entry);
        budget.addBytes(segment.getRetainedBytes() - previousBytes);
    }

    private @Nullable EntrySegment findSegment(long seq) {
        EntrySegment segment = findFloorSegment(seq);
        return segment != null && segment.getLastSeq() >= seq ? segment : null;
    }

    private @Nullable EntrySegment findFloorSegment(long seq) {
        if (lastSegment != null && lastSegment.firstSeq <= seq) {
            return lastSegment;
        }
        Map.Entry<Long, EntrySegment> floor = segments.floorEntry(seq);
        return floor == null ? null : floor.getValue();
    }
}
