package dev.lattice.runtime.health;

import dev.lattice.protocol.link.HealthReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** One connection to a node of the other role, as a {@link HealthMonitor} measures it. */
public abstract class ProbedLink {
    final String nodeId;
    final String cell;
    final LatencyMeter meter = new LatencyMeter();

    /** The node's latest probe. Until the first, it has no vote. */
    HealthReport report = new HealthReport(Map.of(), List.of(), List.of(), false);

    private final List<Long> editLatencies = new ArrayList<>();
    private long commitLatencyNanos;
    private long validSinceNanos = Long.MIN_VALUE;

    protected ProbedLink(String nodeId, String cell) {
        this.nodeId = nodeId;
        this.cell = cell;
    }

    /** Returns whether the two ends observe each other. */
    protected abstract boolean isObserved();

    /** Returns whether the node observes this node's whole cell, provided that it observes this node. */
    protected abstract boolean isVoter();

    /** Returns whether nothing has arrived for {@link OutlierDetector#SILENCE_NANOS}. */
    protected abstract boolean isSilent();

    protected abstract void sendProbe(HealthReport ownReport);

    /** Records the reply to the oldest unanswered probe, which states the node's share of a commit. */
    public final void recordReply(long nowNanos, long commitMicros) {
        meter.recordReply(nowNanos);
        commitLatencyNanos = TimeUnit.MICROSECONDS.toNanos(commitMicros);
    }

    /** Records an edit that has taken from {@code startNanos} until now. Callers time one per document and second. */
    public final void recordEdit(long startNanos, long nowNanos) {
        if (startNanos >= validSinceNanos) {
            editLatencies.add(nowNanos - startNanos);
        }
    }

    public final long getQueueingNanos() {
        return meter.getQueueingNanos();
    }

    /** Discards the probes and edits so far, which an outage of the link or a stall of this process has delayed. */
    final void discardSamples(long nowNanos) {
        validSinceNanos = nowNanos;
        editLatencies.clear();
    }

    /**
     * Returns the latency of the probes or, if {@code includesEdits}, that of most documents if it is higher. The probes
     * count as one more document, so that a single document cannot make its owner slow.
     */
    final long takeSample(long nowNanos, boolean includesEdits) {
        long probeNanos = Math.max(meter.getLatencyNanos(nowNanos, validSinceNanos), commitLatencyNanos);
        if (!includesEdits) {
            return probeNanos;
        }
        long editNanos = Medians.findLowerMedian(LongStream.concat(
                LongStream.of(probeNanos), editLatencies.stream().mapToLong(Long::longValue)));
        editLatencies.clear();
        return Math.max(probeNanos, editNanos);
    }
}
