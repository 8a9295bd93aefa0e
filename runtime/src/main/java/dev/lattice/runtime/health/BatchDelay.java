package dev.lattice.runtime.health;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How long output should collect before it is written. See journal/batching-controller.md. There are two reasons to wait.
 *
 * <ul>
 *   <li>The CPU budget grants each waiting item a fixed time, up to a latency that nobody notices. The waiting items are
 *       their rate times the delay, so the delay stays near zero below one item per that time, and otherwise grows
 *       within a few batches.
 *   <li>The queueing delay of probes is their round trip less the shortest one seen. It rises with the load on an event
 *       loop, a CPU or the network, whichever is the limit, and larger batches lower it again. Distance delays nothing.
 * </ul>
 */
public final class BatchDelay {
    /** Leaves half of the promised 200 ms for the rest of an edit's path. */
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The median of this many rounds ignores a pause of the garbage collector, and follows a change within a second. */
    private static final int ROUND_COUNT = 7;

    private final long[] queueingByRound = new long[ROUND_COUNT];
    private final long nanosPerItem;
    private final long maxBudgetNanos;
    private final int queueingMultiple;
    private int nextRoundIndex;
    private long queueingNanos;

    private BatchDelay(Duration timePerItem, Duration maxBudget, int queueingMultiple) {
        nanosPerItem = timePerItem.toNanos();
        maxBudgetNanos = maxBudget.toNanos();
        this.queueingMultiple = queueingMultiple;
    }

    /** Creates the delay of a gateway's writes to clients. An item is one write, which costs an eighth of its time. */
    public static BatchDelay createForFanOut() {
        return new BatchDelay(Duration.ofNanos(80_000), Duration.ofMillis(30), 2);
    }

    /** Creates the delay between an owner's commits. An item is one record of the previous commit. */
    public static BatchDelay createForCommits() {
        return new BatchDelay(Duration.ofMillis(1), Duration.ofMillis(12), 1);
    }

    /**
     * Returns the longer of the two delays.
     *
     * @param ageNanos how long the output has waited at earlier nodes, which counts against the CPU budget's latency
     */
    public long computeNanos(long itemCount, long ageNanos) {
        return Math.max(
                Math.min(maxBudgetNanos, itemCount * nanosPerItem) - ageNanos,
                Math.min(MAX_NANOS, queueingMultiple * queueingNanos));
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
