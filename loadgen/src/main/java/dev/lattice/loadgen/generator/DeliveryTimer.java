package dev.lattice.loadgen.generator;

import dev.lattice.client.ReceivedEntry;
import dev.lattice.loadgen.check.TypingRecord;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.RunClock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Times the entries of one document for the clients of one loop. Only keystrokes of this generator's typists are timed,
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

    /** Deliveries whose keystrokes are unknown until their typist's acknowledgement has been recorded. */
    private final Map<TypingRecord, Queue<Delivery>> postponedDeliveries = new HashMap<>();

    private record Delivery(long seq, long elapsedNanos, LatencyTimeline timeline) {}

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
            TypingRecord typist =
                    TypingRecord.isRepair(entry.getClientId()) ? null : document.findTypist(entry.getUser());
            long[] keystrokes = typist == null ? NO_KEYSTROKES : typist.getScheduledNanos(entry.getClientSeq());
            if (typist != null && keystrokes.length == 0) {
                recordEntry(typist.getUser(), entry.getSeq(), elapsedNanos, timeline);
                return;
            }
            cachedSeqs[index] = entry.getSeq();
            cachedKeystrokes[index] = keystrokes;
        }
        recordLatencies(cachedKeystrokes[index], elapsedNanos, timeline);
    }

    /** Times an entry from or to an SDK client, in a later call of {@link #recordPostponedDeliveries}. */
    void recordEntry(String user, long seq, long elapsedNanos, LatencyTimeline timeline) {
        TypingRecord typist = document.findTypist(user);
        if (typist != null) {
            postponedDeliveries
                    .computeIfAbsent(typist, unused -> new PriorityQueue<>(Comparator.comparingLong(Delivery::seq)))
                    .add(new Delivery(seq, elapsedNanos, timeline));
        }
    }

    void recordPostponedDeliveries() {
        postponedDeliveries.forEach((typist, deliveries) -> {
            while (!deliveries.isEmpty()) {
                Optional<long[]> keystrokes =
                        typist.findScheduledNanos(deliveries.element().seq());
                if (keystrokes.isEmpty()) {
                    return;
                }
                Delivery delivery = deliveries.remove();
                recordLatencies(keystrokes.get(), delivery.elapsedNanos(), delivery.timeline());
            }
        });
    }

    private static void recordLatencies(long[] keystrokes, long elapsedNanos, LatencyTimeline timeline) {
        for (long scheduledNanos : keystrokes) {
            timeline.recordLatency(RunClock.convertToSecond(scheduledNanos), elapsedNanos - scheduledNanos);
        }
    }
}
