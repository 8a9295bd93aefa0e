package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.sequencer.store.ClientKey;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the log alone whether a client may still report a conflict: that is so while several clients have just
 * changed the same or adjacent words. The log does not show what each had seen, so this includes sequential changes.
 *
 * <p>Both times are on the clock of the entries, which need not be this node's.
 *
 * @param headTimeMillis the time of the last entry
 * @param reportDeadlineMillis for each such client, when its last report is due
 */
public record RecentCollisions(long headTimeMillis, Map<ClientKey, Long> reportDeadlineMillis) {
    /** A client reports within this time of the last change to a word. */
    private static final long REPORT_TIMEOUT_MILLIS = 4000;

    /** Includes the entries that the oldest reportable edit can have missed without being late. */
    private static final long WINDOW_MILLIS = REPORT_TIMEOUT_MILLIS + 2000;

    private static final int MAX_GAP_LENGTH = 32;
    private static final int BYTES_PER_ENTRY = 256;

    /** The start or the end of a change. */
    private record Endpoint(int index, ClientKey client, long timeMillis) {}

    /** Consecutive entries, with their endpoints in the version after them. */
    private record Segment(Delta delta, List<Endpoint> endpoints) {}

    /**
     * Scans the entries through {@code headSeq}, whose content is {@code head} if that is in memory. Blocks.
     *
     * @param announcedSeq an entry whose original may still arrive, or 0
     */
    public static RecentCollisions scanLog(
            DocumentReader reader, long headSeq, long announcedSeq, @Nullable Document head, CostMeter meter) {
        if (headSeq <= 2) {
            return new RecentCollisions(0, Map.of());
        }
        long headTimeMillis = readTimeMillis(reader, headSeq);
        Map<ClientKey, Long> deadlines = new HashMap<>();
        if (announcedSeq > 0) {
            addDeadline(deadlines, readEntry(reader, announcedSeq));
        }
        try {
            List<Segment> entries = readWindow(reader, headSeq, headTimeMillis, meter);
            if (countClients(entries) > 1) {
                List<Endpoint> endpoints = joinSegments(entries, meter).endpoints();
                var text = new DocumentText(head == null ? reader.readContent(headSeq) : head, meter);
                endpoints.sort(Comparator.comparingInt(Endpoint::index));
                addCollisions(deadlines, endpoints, text);
                Collections.reverse(endpoints);
                addCollisions(deadlines, endpoints, text);
            }
        } catch (CostMeter.TooCostlyException exception) {
            addDeadline(deadlines, readEntry(reader, headSeq));
        }
        deadlines.values().removeIf(millis -> !isInWindow(millis - REPORT_TIMEOUT_MILLIS, headTimeMillis));
        deadlines.replaceAll((client, millis) -> Math.min(millis, headTimeMillis + REPORT_TIMEOUT_MILLIS));
        return new RecentCollisions(headTimeMillis, deadlines);
    }

    private static void addDeadline(Map<ClientKey, Long> deadlines, Entry entry) {
        deadlines.merge(
                new ClientKey(entry.user(), entry.clientId()), entry.timeMillis() + REPORT_TIMEOUT_MILLIS, Math::max);
    }

    private static long readTimeMillis(DocumentReader reader, long seq) {
        return readEntry(reader, seq).timeMillis();
    }

    private static Entry readEntry(DocumentReader reader, long seq) {
        List<Entry> entries = new ArrayList<>(1);
        reader.visitEntries(seq - 1, seq, (entrySeq, entry) -> entries.add(entry));
        return entries.get(0);
    }

    /** An owner with a wrong clock can have stamped earlier entries with later times. */
    private static boolean isInWindow(long timeMillis, long headTimeMillis) {
        return Math.abs(headTimeMillis - timeMillis) <= WINDOW_MILLIS;
    }

    private static List<Segment> readWindow(DocumentReader reader, long headSeq, long headTimeMillis, CostMeter meter) {
        long entryCount = 1;
        while (headSeq - entryCount > 1 && isInWindow(readTimeMillis(reader, headSeq - entryCount), headTimeMillis)) {
            entryCount *= 2;
        }
        List<Segment> entries = new ArrayList<>();
        reader.visitEntries(Math.max(1, headSeq - entryCount), headSeq, (seq, entry) -> {
            if (!entries.isEmpty() || isInWindow(entry.timeMillis(), headTimeMillis)) {
                entries.add(createSegment(entry, meter));
            }
            return true;
        });
        return entries;
    }

    private static Segment createSegment(Entry entry, CostMeter meter) {
        meter.addCost(entry.delta().length);
        Delta delta = DeltaCodec.decode(entry.delta());
        // The delta, its compositions, and two copies of up to two endpoints for each component.
        meter.addBytes(BYTES_PER_ENTRY + 4 * DeltaCosts.estimateHeapBytes(delta));
        var client = new ClientKey(entry.user(), entry.clientId());
        List<Endpoint> endpoints = new ArrayList<>(2);
        int offset = 0;
        for (TextChange change : TextChange.listChanges(delta)) {
            endpoints.add(new Endpoint(change.start() + offset, client, entry.timeMillis()));
            offset += change.getLengthChange();
            endpoints.add(new Endpoint(change.end() + offset, client, entry.timeMillis()));
        }
        return new Segment(delta, endpoints);
    }

    private static long countClients(List<Segment> segments) {
        return segments.stream()
                .flatMap(segment -> segment.endpoints().stream().limit(1))
                .map(Endpoint::client)
                .distinct()
                .count();
    }

    /** Joins halves. Transforming each endpoint through each later entry would take quadratic time. */
    private static Segment joinSegments(List<Segment> segments, CostMeter meter) {
        if (segments.size() == 1) {
            return segments.get(0);
        }
        Segment earlier = joinSegments(segments.subList(0, segments.size() / 2), meter);
        Segment later = joinSegments(segments.subList(segments.size() / 2, segments.size()), meter);
        meter.addCost((long) earlier.endpoints().size() + later.endpoints().size());
        IndexMap indexes = IndexMap.fromDelta(later.delta());
        List<Endpoint> endpoints = new ArrayList<>(later.endpoints());
        for (Endpoint endpoint : earlier.endpoints()) {
            endpoints.add(new Endpoint(indexes.mapStart(endpoint.index()), endpoint.client(), endpoint.timeMillis()));
        }
        return new Segment(DeltaCosts.composeDeltas(earlier.delta(), later.delta(), meter), endpoints);
    }

    /** Adds both clients wherever an endpoint adjoins one of another client before it in {@code endpoints}. */
    private static void addCollisions(Map<ClientKey, Long> deadlines, List<Endpoint> endpoints, DocumentText text) {
        Endpoint previous = endpoints.get(0);
        Endpoint other = null;
        for (Endpoint endpoint : endpoints) {
            if (!endpoint.client().equals(previous.client())) {
                other = previous;
            }
            if (other != null && areAdjacent(text, other, endpoint)) {
                long deadlineMillis = endpoint.timeMillis() + REPORT_TIMEOUT_MILLIS;
                deadlines.merge(endpoint.client(), deadlineMillis, Math::max);
                deadlines.merge(other.client(), deadlineMillis, Math::max);
            }
            previous = endpoint;
        }
    }

    private static boolean areAdjacent(DocumentText text, Endpoint first, Endpoint second) {
        int start = Math.min(first.index(), second.index());
        int end = Math.max(first.index(), second.index());
        if (end - start > MAX_GAP_LENGTH) {
            return false;
        }
        int spaceCount = 0;
        for (int index = start; index < end; index++) {
            if (text.charAt(index) == '\n' || (DocumentText.isSpace(text.charAt(index)) && ++spaceCount > 1)) {
                return false;
            }
        }
        return true;
    }
}
