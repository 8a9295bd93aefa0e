package dev.lattice.gateway.stream;

/**
 * Adapts the batch delay to one document, by the share of its recent commits that followed the previous one within that
 * delay. That share is about the share of writes that waiting saves. See journal/gateway-writes.md.
 */
final class EntryDensity {
    private static final double MIN_WAITING_SHARE = 0.1;

    /** Above this, waits are spread evenly up to the delay instead of reaching it, so a longer one has the same p99. */
    private static final double MIN_DENSE_SHARE = 0.9;

    private static final int DENSE_EXTENSION_DIVISOR = 8;
    private static final int SAMPLE_COUNT = 16;

    /** A document waits until a few commits have shown that it gains nothing. */
    private double closeShare = 0.125;

    private long lastCommitNanos = Long.MIN_VALUE / 2;

    /** Records a commit, and returns how long its entries should wait if the loop's delay is {@code delayNanos}. */
    long recordCommit(long nowNanos, long delayNanos) {
        closeShare += ((nowNanos - lastCommitNanos < delayNanos ? 1 : 0) - closeShare) / SAMPLE_COUNT;
        lastCommitNanos = nowNanos;
        if (closeShare < MIN_WAITING_SHARE) {
            return 0;
        }
        return closeShare > MIN_DENSE_SHARE ? delayNanos + delayNanos / DENSE_EXTENSION_DIVISOR : delayNanos;
    }
}
