package dev.lattice.runtime.health;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How long output should collect before it is written. The signal is the queueing delay of probes: their round trip
 * less the shortest one seen. It rises with the load on an event loop, a CPU or the network, whichever is the limit,
 * and larger batches lower it again. Distance alone delays nothing. See journal/batching-controller.md.
 */
public final class BatchDelay {
    /** Leaves half of the promised 200 ms for the rest of an edit's path. */
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** On real machines at peak load, p99 was level from 2.5 to 4, and the lower end is close to saturation. */
    private static final int FAN_OUT_MULTIPLE = 3;

    /** The median of this many rounds ignores a pause of the garbage collector, and follows a change within a second. */
    private static final int ROUND_COUNT = 7;

    private final long[] queueingByRound = new long[ROUND_COUNT];
    private final int queueingMultiple;
    private int nextRoundIndex;
    private long queueingNanos;

    private BatchDelay(int queueingMultiple) {
        this.queueingMultiple = queueingMultiple;
    }

    /** Creates the delay of a gateway's writes to clients, which are most of all packets. */
    public static BatchDelay createForFanOut() {
        return new BatchDelay(FAN_OUT_MULTIPLE);
    }

    /** Creates the delay between an owner's commits. */
    public static BatchDelay createForCommits() {
        return new BatchDelay(1);
    }

    public long getNanos() {
        return Math.min(MAX_NANOS, queueingMultiple * queueingNanos);
    }

    /** Adds one round of probes, with the queueing delay to each peer. One slow peer does not change the result. */
    public void recordRound(long[] queueingByPeer) {
        queueingByRound[nextRoundIndex] = findMedian(queueingByPeer);
        nextRoundIndex = (nextRoundIndex + 1) % ROUND_COUNT;
        queueingNanos = findMedian(queueingByRound);
    }

    private static long findMedian(long[] values) {
        return Arrays.stream(values)
                .sorted()
                .skip(Math.max(0, values.length - 1) / 2)
                .findFirst()
                .orElse(0);
    }
}
