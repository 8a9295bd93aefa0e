package dev.lattice.sequencer.shard;

import dev.lattice.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * For each document of a {@link ServedShard}, the last entry with an {@link dev.lattice.protocol.Announcement}. The log does
 * not have these, and a document can leave memory before its announcement expires.
 */
final class RecentAnnouncements {
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record AnnouncedEntry(long seq, long appendedAtNanos) {}

    private final EventLoop loop;
    private final long epochStartNanos;

    /** By document ID, oldest first. */
    private final Map<String, AnnouncedEntry> entries = new LinkedHashMap<>();

    RecentAnnouncements(EventLoop loop) {
        this.loop = loop;
        epochStartNanos = loop.getNanoTime();
    }

    void addEntry(String documentId, long seq) {
        entries.remove(documentId);
        var iterator = entries.values().iterator();
        while (iterator.hasNext() && isExpired(iterator.next().appendedAtNanos())) {
            iterator.remove();
        }
        entries.put(documentId, new AnnouncedEntry(seq, loop.getNanoTime()));
    }

    /** Returns 0 if there is none. An earlier owner may have appended the entries through {@code inheritedSeq}. */
    long findAnnouncedSeq(String documentId, long inheritedSeq) {
        AnnouncedEntry entry = entries.getOrDefault(documentId, new AnnouncedEntry(inheritedSeq, epochStartNanos));
        return isExpired(entry.appendedAtNanos()) ? 0 : entry.seq();
    }

    private boolean isExpired(long appendedAtNanos) {
        return loop.getNanoTime() - appendedAtNanos > EXPIRY_NANOS;
    }
}
