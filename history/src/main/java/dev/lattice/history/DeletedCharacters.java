package dev.lattice.history;

import dev.lattice.runtime.budget.CostMeter;
import java.util.Map;
import java.util.TreeMap;

/** The IDs of the characters that one user has deleted, and has not inserted again. */
final class DeletedCharacters {
    private static final int RANGE_BYTES = 88;
    private static final int RANGE_COST = 6;

    /** Disjoint ranges. An end is exclusive. */
    private final TreeMap<Long, Long> endsByStart = new TreeMap<>();

    private final CostMeter meter;

    DeletedCharacters(CostMeter meter) {
        this.meter = meter;
    }

    void addSpan(Span span) {
        removeSpan(span);
        long start = span.getFirstId();
        long end = start + span.length();
        // Backspace and Delete remove adjacent characters.
        Map.Entry<Long, Long> previous = endsByStart.lowerEntry(start);
        Long nextEnd = endsByStart.get(end);
        if (nextEnd != null) {
            removeRange(end);
        }
        putRange(
                previous != null && previous.getValue() == start ? previous.getKey() : start,
                nextEnd == null ? end : nextEnd);
    }

    /** Returns whether any character of {@code span} was among them. */
    boolean removeSpan(Span span) {
        long start = span.getFirstId();
        long end = start + span.length();
        boolean wasDeleted = false;
        meter.addCost(RANGE_COST);
        for (Map.Entry<Long, Long> range = endsByStart.lowerEntry(end);
                range != null && range.getValue() > start;
                range = endsByStart.lowerEntry(end)) {
            wasDeleted = true;
            removeRange(range.getKey());
            putRange(range.getKey(), start);
            putRange(end, range.getValue());
        }
        return wasDeleted;
    }

    long getByteCount() {
        return (long) RANGE_BYTES * endsByStart.size();
    }

    private void putRange(long start, long end) {
        if (start < end && endsByStart.put(start, end) == null) {
            meter.addBytes(RANGE_BYTES);
        }
    }

    private void removeRange(long start) {
        endsByStart.remove(start);
        meter.releaseBytes(RANGE_BYTES);
    }
}
