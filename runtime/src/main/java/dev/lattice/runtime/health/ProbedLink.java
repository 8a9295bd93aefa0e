package dev.lattice.runtime.health;

import dev.lattice.protocol.link.HealthReport;
import dev.lattice.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One connection to a node of the other role, as a {@link HealthMonitor} measures it. */
public abstract class ProbedLink {
    /** A link is lossy while it loses more than one in this many segments, and at least two in close succession. */
    private static final int LOSS_PERIOD_SEGMENTS = 40;

    /** The least retransmission timeout of Linux, which a quiet client connection waits after each loss. */
    private static final long LOSS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    final String nodeId;
    final String cell;
    final LatencyMeter meter = new LatencyMeter();

    /** The node's latest probe. Until the first, it has no vote. */
    HealthReport report = new HealthReport(Map.of(), List.of(), List.of(), false);

    private final List<Long> editLatencies = new ArrayList<>();
    private long reportedNanos;
    private Link.@Nullable SegmentCounts lastCounts;

    /** How many more segments must arrive before the recent losses are one in {@link #LOSS_PERIOD_SEGMENTS}. */
    private long lossDeficit;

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

    protected abstract Link.SegmentCounts countSegments();

    /** Returns the content of a reply to a probe: the delay that this node causes and a round trip does not show. */
    public final long computeReplyMicros(long commitLatencyNanos) {
        return TimeUnit.NANOSECONDS.toMicros(Math.max(commitLatencyNanos, getLossDelayNanos()));
    }

    /** Records the reply to the oldest unanswered probe. */
    public final void recordReply(long nowNanos, long replyMicros) {
        meter.recordReply(nowNanos);
        reportedNanos = TimeUnit.MICROSECONDS.toNanos(replyMicros);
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
        lastCounts = null;
        lossDeficit = 0;
        editLatencies.clear();
    }

    /**
     * Returns the latency of the probes or, if {@code includesEdits}, that of most documents if it is higher. The probes
     * count as one more document, so that a single document cannot make its owner slow.
     */
    final long takeSample(long nowNanos, boolean includesEdits) {
        countLosses();
        long probeNanos = Math.max(
                meter.getLatencyNanos(nowNanos, validSinceNanos), Math.max(reportedNanos, getLossDelayNanos()));
        if (!includesEdits) {
            return probeNanos;
        }
        long editNanos = Medians.findLowerMedian(LongStream.concat(
                LongStream.of(probeNanos), editLatencies.stream().mapToLong(Long::longValue)));
        editLatencies.clear();
        return Math.max(probeNanos, editNanos);
    }

    /** A busy link repairs most losses within milliseconds, so its round trips show them too late. */
    private void countLosses() {
        Link.SegmentCounts counts = countSegments();
        if (lastCounts != null) {
            // The casts undo a wraparound of the 32-bit counters.
            lossDeficit += (long) LOSS_PERIOD_SEGMENTS * (int) (counts.lostCount() - lastCounts.lostCount())
                    - (int) (counts.sentCount() - lastCounts.sentCount());
            lossDeficit = Math.max(0, Math.min(lossDeficit, 2 * LOSS_PERIOD_SEGMENTS));
        }
        lastCounts = counts;
    }

    private long getLossDelayNanos() {
        return lossDeficit > LOSS_PERIOD_SEGMENTS ? LOSS_DELAY_NANOS : 0;
    }
}
