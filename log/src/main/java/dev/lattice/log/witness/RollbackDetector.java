package dev.lattice.log.witness;

import dev.lattice.log.NodeContext;
import dev.lattice.protocol.cluster.WitnessRecord.Observation;
import dev.lattice.protocol.cluster.WitnessRecord.Report;
import dev.lattice.runtime.RestartRequiredException;
import dev.lattice.runtime.storage.CrashMarker;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node with what its witnesses have seen of it. A node that was rolled back has also forgotten promises,
 * so it exits, and its next start treats the disk as old.
 */
public final class RollbackDetector {
    /** The write counter of the crash marker after the exit. No disk reaches it. */
    public static final long ROLLED_BACK = Long.MAX_VALUE;

    private final NodeContext context;
    private final long incarnation;
    private final CrashMarker.@Nullable Position trustedPosition;
    private final Map<String, SentReports> sentReportsByWitness = new HashMap<>();

    /** {@code trustedPosition} is the end of the disk at this start, if it matched the shutdown record or the crash marker. */
    public RollbackDetector(NodeContext context, long incarnation, CrashMarker.@Nullable Position trustedPosition) {
        this.context = context;
        this.incarnation = incarnation;
        this.trustedPosition = trustedPosition;
    }

    /** Exits if a later start of this node has registered as {@code registeredIncarnation}. */
    public void checkIncarnation(long registeredIncarnation) {
        if (registeredIncarnation > incarnation) {
            throw markDiskOld("it has also run as incarnation=" + registeredIncarnation);
        }
    }

    /** Returns whether this process has created a report for {@code nodeId}. */
    boolean isWitness(String nodeId) {
        return sentReportsByWitness.containsKey(nodeId);
    }

    Report createReport(String witnessId, long writeCounter) {
        return sentReportsByWitness
                .computeIfAbsent(witnessId, key -> new SentReports())
                .createReport(incarnation, writeCounter, context.getLoop().getNanoTime());
    }

    /** Exits if {@code observation}, which is of this node, shows something that its memory or its disk lacks. */
    void checkObservation(Observation observation) {
        Report report = observation.report();
        checkIncarnation(report.incarnation());
        SentReports sentReports = sentReportsByWitness.get(observation.witnessId());
        boolean memoryBehind =
                report.incarnation() == incarnation && (sentReports == null || !sentReports.mayContain(report));
        boolean diskBehind = trustedPosition != null
                && report.incarnation() == trustedPosition.incarnation()
                && report.writeCounter() > trustedPosition.writeCounter();
        if (memoryBehind || diskBehind) {
            throw markDiskOld("it has no trace of " + observation);
        }
    }

    /** Returns the exception that ends this process. */
    public RestartRequiredException markDiskOld(String evidence) {
        context.environment().crashMarker().writePosition(incarnation, ROLLED_BACK);
        return new RestartRequiredException(
                "nodeId=%s at incarnation=%d was rolled back: %s; the next start catches up with its peers"
                        .formatted(context.getNodeId(), incarnation, evidence),
                null);
    }
}
