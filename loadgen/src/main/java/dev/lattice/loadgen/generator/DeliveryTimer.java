package dev.lattice.loadgen.generator;

import dev.lattice.client.ReceivedEntry;
import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.RunClock;

/**
 * Times the entries of one document for the clients of one loop. Only keystrokes of typists in this process are timed,
 * so sender and receiver share a clock.
 */
final class DeliveryTimer {
    private static final long[] NO_KEYSTROKES = {};

    /** Seconds of the largest room. A cache that the loop's lag exceeds misses every time, which adds to the lag. */
    private static final int MAX_CACHED_ENTRIES = 1 << 15;

    private final ActiveDocument document;

    // All clients of a room look up the same entries within milliseconds. The cache, indexed by seq, saves each of
    // them decoding the author and taking its lock.
    private final long[] cachedSeqs;
    private final long[][] cachedKeystrokes;

    DeliveryTimer(ActiveDocument document) {
        this.document = document;
        long roundedTypistCount = 2L * Integer.highestOneBit(document.getShare().typists());
        int capacity = (int) Math.min(MAX_CACHED_ENTRIES, roundedTypistCount * roundedTypistCount);
        cachedSeqs = new long[capacity];
        cachedKeystrokes = new long[capacity][];
    }

    /** Records one latency for each keystroke in {@code entry}. */
    void recordEntry(ReceivedEntry entry, long elapsedNanos, LatencyTimeline timeline) {
        int index = (int) entry.getSeq() & (cachedSeqs.length - 1);
        if (cachedSeqs[index] != entry.getSeq()) {
            TypingRecord typist = document.findTypist(entry.getUser());
            cachedSeqs[index] = entry.getSeq();
            cachedKeystrokes[index] = typist == null ? NO_KEYSTROKES : typist.getScheduledNanos(entry.getClientSeq());
        }
        for (long scheduledNanos : cachedKeystrokes[index]) {
            timeline.recordLatency(RunClock.convertToSecond(scheduledNanos), elapsedNanos - scheduledNanos);
        }
    }
}
