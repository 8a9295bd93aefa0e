package dev.lattice.sequencer.conflict;

import dev.lattice.ot.Delta;
import dev.lattice.ot.Document;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.budget.CostMeter;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.conflict.EntryContexts.Context;
import dev.lattice.sequencer.conflict.WordActivity.Change;
import dev.lattice.sequencer.conflict.WordActivity.Endpoint;
import dev.lattice.store.ClientKey;
import dev.lattice.store.DocumentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the log whether a client may still report a conflict: that is so while several clients have just
 * changed the same or adjacent words. That includes sequential changes, unless their {@link EntryContexts} are known.
 *
 * <p>Both times are on the clock of the entries, which need not be this node's.
 */
public final class RecentCollisions {
    /** No entry through this one can have met another client's edit. */
    public static final long FIRST_EDIT_SEQ = 2;

    /** A client reports within this time of the last change to a word. */
    public static final long REPORT_TIMEOUT_MILLIS = 4000;

    /** Includes the entries that the oldest reportable edit can have missed without being late. */
    private static final long WINDOW_MILLIS = REPORT_TIMEOUT_MILLIS + 2000;

    private static final int BYTES_PER_ENTRY = 256;

    /** Bounds the work of {@link #mayExpectReport}. The window of 300 typists has 18,000. */
    private static final int MAX_RETAINED_ENDPOINT_COUNT = 40_000;

    /** Consecutive entries, with their endpoints in the version after them. */
    private record Segment(Delta delta, List<Endpoint> endpoints) {}

    private final long headTimeMillis;
    private final long reportDeadlineMillis;

    /** Null if they were not read, or are too many. */
    private final @Nullable List<Endpoint> endpoints;

    private RecentCollisions(long headTimeMillis, long reportDeadlineMillis, @Nullable List<Endpoint> endpoints) {
        this.headTimeMillis = headTimeMillis;
        this.reportDeadlineMillis = Math.min(reportDeadlineMillis, headTimeMillis + REPORT_TIMEOUT_MILLIS);
        this.endpoints = endpoints == null || endpoints.size() > MAX_RETAINED_ENDPOINT_COUNT ? null : endpoints;
    }

    /** Scans the entries through {@code headSeq}, whose content is {@code head} if that is in memory. Blocks. */
    public static RecentCollisions scanLog(
            DocumentReader reader,
            long headSeq,
            @Nullable Document head,
            LongFunction<Context> contexts,
            CostMeter meter) {
        if (headSeq <= FIRST_EDIT_SEQ) {
            return new RecentCollisions(0, 0, null);
        }
        long headTimeMillis = readTimeMillis(reader, headSeq);
        try {
            List<Segment> entries = readWindow(reader, headSeq, headTimeMillis, contexts, meter);
            List<Endpoint> endpoints = joinSegments(entries, meter).endpoints();
            long deadlineMillis = countClients(entries) > 1
                    ? findDeadlineMillis(
                            endpoints, new DocumentText(head == null ? reader.readContent(headSeq) : head, meter))
                    : 0;
            return new RecentCollisions(headTimeMillis, deadlineMillis, endpoints);
        } catch (CostMeter.TooCostlyException exception) {
            return new RecentCollisions(headTimeMillis, Long.MAX_VALUE, null);
        }
    }

    /** Returns the time of the last scanned entry. */
    public long getHeadTimeMillis() {
        return headTimeMillis;
    }

    /** Returns when the last report is due, or 0. */
    public long getReportDeadlineMillis() {
        return reportDeadlineMillis;
    }

    /**
     * Returns whether a report may be due after {@code nowMillis}, once the small entries of {@code tail} follow the scanned
     * ones and result in {@code head}, which is version {@code headSeq}. Does not block.
     */
    public boolean mayExpectReport(
            List<Entry> tail, long headSeq, Document head, LongFunction<Context> contexts, long nowMillis) {
        if (endpoints == null) {
            return true;
        }
        var meter = new CostMeter(Job.createUnmetered(Job.NO_USER));
        List<Segment> later = new ArrayList<>();
        long seq = headSeq - tail.size();
        for (Entry entry : tail) {
            seq++;
            later.add(createSegment(seq, entry, contexts.apply(seq), meter));
        }
        Segment joined = joinSegments(List.of(new Segment(Delta.EMPTY, endpoints), joinSegments(later, meter)), meter);
        return findDeadlineMillis(joined.endpoints(), new DocumentText(head, meter)) > nowMillis;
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

    private static List<Segment> readWindow(
            DocumentReader reader, long headSeq, long headTimeMillis, LongFunction<Context> contexts, CostMeter meter) {
        long entryCount = 1;
        while (headSeq - entryCount > 1 && isInWindow(readTimeMillis(reader, headSeq - entryCount), headTimeMillis)) {
            entryCount *= 2;
        }
        List<Segment> entries = new ArrayList<>();
        reader.visitEntries(Math.max(1, headSeq - entryCount), headSeq, (seq, entry) -> {
            if (!entries.isEmpty() || isInWindow(entry.timeMillis(), headTimeMillis)) {
                entries.add(createSegment(seq, entry, contexts.apply(seq), meter));
            }
            return true;
        });
        return entries;
    }

    private static Segment createSegment(long seq, Entry entry, Context context, CostMeter meter) {
        meter.addCost(entry.delta().length);
        Delta delta = DeltaCodec.decode(entry.delta());
        // The delta, its compositions, and two copies of up to two endpoints for each component.
        meter.addBytes(BYTES_PER_ENTRY + 4 * DeltaCosts.estimateHeapBytes(delta));
        var client = new ClientKey(entry.user(), entry.clientId());
        List<Endpoint> endpoints = new ArrayList<>(2);
        int offset = 0;
        for (TextChange edit : TextChange.listChanges(delta)) {
            boolean isBackspace = edit.getLengthChange() == -1 && edit.text().isEmpty();
            var change = new Change(client, seq, entry.timeMillis(), !edit.isInsert() && !isBackspace, context);
            endpoints.add(new Endpoint(edit.start() + offset, isBackspace, change));
            offset += edit.getLengthChange();
            endpoints.add(new Endpoint(
                    edit.end() + offset, isBackspace || !edit.text().isEmpty(), change));
        }
        return new Segment(delta, endpoints);
    }

    private static long countClients(List<Segment> segments) {
        return segments.stream()
                .flatMap(segment -> segment.endpoints().stream().limit(1))
                .map(endpoint -> endpoint.change().client())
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
            endpoints.add(endpoint.mapIndex(indexes));
        }
        return new Segment(DeltaCosts.composeDeltas(earlier.delta(), later.delta(), meter), endpoints);
    }

    /** Returns when the last report of adjacent {@code endpoints} is due, or 0. Reorders {@code endpoints}. */
    private static long findDeadlineMillis(List<Endpoint> endpoints, DocumentText text) {
        long collisionMillis = WordActivity.findLastCollisionMillis(endpoints, text);
        return collisionMillis == 0 ? 0 : collisionMillis + REPORT_TIMEOUT_MILLIS;
    }
}
