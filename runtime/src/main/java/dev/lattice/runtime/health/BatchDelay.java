package dev.lattice.runtime.health;

import java.time.Duration;
import java.util.Arrays;

/**
 * How long output should collect before it is written. See journal/batching-controller.md. There are two reasons to wait.
 *
 * <ul>
 *   <li>The CPU budget is a leaky bucket. Each item of work adds a fixed time, and the delay is the time that has not yet
 *       passed. It is zero on a quiet node, and reaches its limit within tens of milliseconds of a rise in load.
 *   <li>The queueing delay of probes is their round trip less the shortest one seen. It rises with the load on an event
 *       loop, a CPU or the network, whichever is the limit, and larger batches lower it again. Distance delays nothing.
 * </ul>
 */
public final class BatchDelay {
    /** The median of this many rounds ignores a pause of the garbage collector, and follows a change within a second. */
    private static final int ROUND_COUNT = 7;

    private final long[] queueingByRound = new long[ROUND_COUNT];
    private final long nanosPerItem;
    private final long maxBudgetNanos;
    private final int queueingMultiple;
    private final long maxNanos;
    private int nextRoundIndex;
    private long queueingNanos;
    private long bucketEmptyNanos;

    private BatchDelay(Duration timePerItem, Duration maxBudget, int queueingMultiple, Duration maxDelay) {
        maxNanos = maxDelay.toNanos();
        nanosPerItem = timePerItem.toNanos();
        maxBudgetNanos = maxBudget.toNanos();
        this.queueingMultiple = queueingMultiple;
    }

    /** Creates the delay of a gateway's writes to clients. An item is one write, so the budget is 16,700 a second.
     * The delay includes the wait for a commit. Its limit is what promise 5 leaves after 112 ms of round trips and some slack. */
    public static BatchDelay createForFanOut() {
        return new BatchDelay(Duration.ofNanos(60_000), Duration.ofMillis(32), 2, Duration.ofMillis(64));
    }

    /** Creates the delay between an owner's commits. An item is one record, so the budget is 500 a second. */
    public static BatchDelay createForCommits() {
        return new BatchDelay(Duration.ofMillis(2), Duration.ofMillis(12), 1, Duration.ofMillis(24));
    }

    public long getNanos(long nowNanos) {
        return Math.max(getBudgetDelayNanos(nowNanos), Math.min(maxNanos, queueingMultiple * queueingNanos));
    }

    /** Returns the higher of the median and the latest round, which shows a sudden overload sooner. */
    public long getQueueingNanos() {
        return Math.max(queueingNanos, queueingByRound[(nextRoundIndex + ROUND_COUNT - 1) % ROUND_COUNT]);
    }

    /** Returns how long input may wait: nothing until the bucket is half full, and an eighth of the limit when it is full. */
    public long getPollIntervalNanos(long nowNanos) {
        return Math.max(0, getBudgetDelayNanos(nowNanos) - maxBudgetNanos / 2) / 4;
    }

    /** Returns whether the bucket is over half full, so that optional work should wait. */
    public boolean isOverBudget(long nowNanos) {
        return getPollIntervalNanos(nowNanos) > 0;
    }

    /** Charges {@code itemCount} items to the CPU budget. */
    public void recordItems(int itemCount, long nowNanos) {
        bucketEmptyNanos = nowNanos + getBudgetDelayNanos(nowNanos) + itemCount * nanosPerItem;
    }

    /** Adds one round of probes, with the queueing delay to each peer. One slow peer does not change the result. */
    public void recordRound(long[] queueingByPeer) {
        queueingByRound[nextRoundIndex] = findMedian(queueingByPeer);
        nextRoundIndex = (nextRoundIndex + 1) % ROUND_COUNT;
        queueingNanos = findMedian(queueingByRound);
    }

    private long getBudgetDelayNanos(long nowNanos) {
        return Math.min(maxBudgetNanos, Math.max(0, bucketEmptyNanos - nowNanos));
    }

    private static long findMedian(long[] values) {
        return Arrays.stream(values)
                .sorted()
                .skip(Math.max(0, values.length - 1) / 2)
                .findFirst()
                .orElse(0);
    }
}
