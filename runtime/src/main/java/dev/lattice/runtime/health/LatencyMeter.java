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

    private record Sample(long timeNanos, long latencyNanos) {}

    /** In ascending order of time and descending order of latency. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>(2);

    private long probeCount;
    private long replyCount;
    private long timedProbeNumber;
    private long timedProbeStartNanos;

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
            long latencyNanos = nowNanos - timedProbeStartNanos + extraNanos;
            while (!samples.isEmpty() && samples.getLast().latencyNanos() <= latencyNanos) {
                samples.removeLast();
            }
            samples.add(new Sample(nowNanos, latencyNanos));
            removeExpiredSamples(nowNanos);
        }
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
