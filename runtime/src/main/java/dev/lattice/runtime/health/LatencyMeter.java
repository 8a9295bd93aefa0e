package dev.lattice.runtime.health;

import java.util.concurrent.TimeUnit;

/**
 * The latency of probes that are answered in order. It times one probe at a time, so probes need no ID and memory is
 * constant while nothing answers.
 */
public final class LatencyMeter {
    /** The shortest round trip rises this much per probe, so that a longer route stops counting as queueing. */
    private static final long MIN_DRIFT_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

    private long probeCount;
    private long replyCount;
    private long timedProbeNumber;
    private long timedProbeStartNanos;
    private long lastStartNanos;
    private long lastRoundTripNanos;
    private long minRoundTripNanos = Long.MAX_VALUE;

    public void recordProbe(long nowNanos) {
        probeCount++;
        if (!isTimedProbePending()) {
            timedProbeNumber = probeCount;
            timedProbeStartNanos = nowNanos;
        }
    }

    /** Records the reply to the oldest unanswered probe. */
    public void recordReply(long nowNanos) {
        if (replyCount < probeCount && ++replyCount == timedProbeNumber) {
            lastStartNanos = timedProbeStartNanos;
            lastRoundTripNanos = nowNanos - timedProbeStartNanos;
            minRoundTripNanos = Math.min(minRoundTripNanos, lastRoundTripNanos - MIN_DRIFT_NANOS) + MIN_DRIFT_NANOS;
        }
    }

    /** Returns by how much the latest round trip exceeded the shortest one. */
    public long getQueueingNanos() {
        return Math.max(0, lastRoundTripNanos - minRoundTripNanos);
    }

    /** Returns the shortest round trip, which measures distance, or 0 before the first reply. */
    public long getMinRoundTripNanos() {
        return hasReply() ? minRoundTripNanos : 0;
    }

    public boolean hasReply() {
        return replyCount > 0;
    }

    /** Returns the latest round trip, or the age of an unanswered probe if that is higher. */
    public long getLatencyNanos(long nowNanos) {
        return getLatencyNanos(nowNanos, Long.MIN_VALUE);
    }

    /** As {@link #getLatencyNanos(long)}, without the probes that were sent before {@code sinceNanos}. */
    long getLatencyNanos(long nowNanos, long sinceNanos) {
        return Math.max(
                lastStartNanos >= sinceNanos ? lastRoundTripNanos : 0,
                isTimedProbePending() && timedProbeStartNanos >= sinceNanos ? nowNanos - timedProbeStartNanos : 0);
    }

    /** Returns whether a probe has been unanswered for {@code marginNanos} longer than the latest round trip. */
    boolean isReplyOverdue(long nowNanos, long marginNanos) {
        return getLatencyNanos(nowNanos) > lastRoundTripNanos + marginNanos;
    }

    private boolean isTimedProbePending() {
        return replyCount < timedProbeNumber;
    }
}
