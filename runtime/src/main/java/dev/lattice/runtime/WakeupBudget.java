package dev.lattice.runtime;

/**
 * Limits an event loop to one poll per {@code intervalNanos} on average, by a leaky bucket. A quiet loop reacts at once, and a
 * busy one handles the input of an interval together. See journal/sequencer-cpu.md.
 */
public final class WakeupBudget {
    /** Covers the hops of several commits, so that sparse keystrokes never wait. */
    private static final int BURST_POLL_COUNT = 32;

    private final long intervalNanos;
    private long bucketEmptyNanos;

    public WakeupBudget(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    /** Charges one poll, and returns the least time between the previous poll and this one. */
    public long chargePoll(long nowNanos) {
        long burstNanos = BURST_POLL_COUNT * intervalNanos;
        long debtNanos = Math.min(2 * burstNanos, Math.max(0, bucketEmptyNanos - nowNanos) + intervalNanos);
        bucketEmptyNanos = nowNanos + debtNanos;
        return debtNanos > burstNanos ? intervalNanos : 0;
    }
}
