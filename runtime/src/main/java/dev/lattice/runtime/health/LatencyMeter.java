package dev.lattice.runtime.health;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The worst recent latency of probes that are answered in order. It times one probe at a time, so probes need no ID and
 * memory is constant while nothing answers.
 */
public final class LatencyMeter {
    /** A node that stalls at least this often is continuously slow. One stall is forgotten after this time. */
    static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The shortest round trip rises this much per probe, so that a longer route stops counting as queueing. */
    private static final long MIN_DRIFT_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

    private record Sample(long timeNanos, long latencyNanos) {}

    /** In ascending order of time and descending order of latency. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>(2);

    private long probeCount;
    private long replyCount;
    private long timedProbeNumber;
    private long timedProbeStartNanos;
    private long lastRoundTripNanos;
    private long minRoundTripNanos = Long.MAX_VALUE;

    public void recordProbe(long nowNanos) {
        probeCount++;
        if (!isTimedProbePending()) {
            timedProbeNumber = probeCount;
            timedProbeStartNanos = nowNanos;
        }
    }

    /** Records the reply to the oldest unanswered probe. {@code extraNanos} is added to its round trip. */
    public void recordReply(long nowNanos, long extraNanos) {
        if (replyCount < probeCount && ++replyCount == timedProbeNumber) {
            lastRoundTripNanos = nowNanos - timedProbeStartNanos;
            minRoundTripNanos = Math.min(minRoundTripNanos, lastRoundTripNanos - MIN_DRIFT_NANOS) + MIN_DRIFT_NANOS;
            long latencyNanos = lastRoundTripNanos + extraNanos;
            while (!samples.isEmpty() && samples.getLast().latencyNanos() <= latencyNanos) {
                samples.removeLast();
            }
            samples.add(new Sample(nowNanos, latencyNanos));
            removeExpiredSamples(nowNanos);
        }
    }

    /** Returns by how much the latest round trip exceeded the shortest one. */
    public long getQueueingNanos() {
        return Math.max(0, lastRoundTripNanos - minRoundTripNanos);
    }

    public boolean hasReply() {
        return replyCount > 0;
    }

    /** Returns the highest latency of the last second, counting an unanswered probe by its age. */
    public long getLatencyNanos(long nowNanos) {
        removeExpiredSamples(nowNanos);
        return Math.max(
                samples.isEmpty() ? 0 : samples.getFirst().latencyNanos(),
                isTimedProbePending() ? nowNanos - timedProbeStartNanos : 0);
    }

    private boolean isTimedProbePending() {
        return replyCount < timedProbeNumber;
    }

    private void removeExpiredSamples(long nowNanos) {
        while (!samples.isEmpty() && nowNanos - samples.getFirst().timeNanos() > WINDOW_NANOS) {
            samples.removeFirst();
        }
    }
}
