package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.zookeeper.MemberReport.State;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a restarted member may vote with its own disk although some members do not answer. As for a sequencer,
 * a crash marker or a clean shutdown says where the disk must end, and witnesses expose a marker that was rolled back
 * with it. The witnesses must complete a majority, so that the others cannot have formed one unnoticed.
 */
final class DiskProof {
    private DiskProof() {}

    /** {@code peerReports} are those of the other members that answered. */
    static boolean isDiskCurrent(
            Ensemble ensemble,
            MemberAddress self,
            SyncedPosition disk,
            @Nullable SyncedPosition marker,
            Collection<MemberReport> peerReports) {
        List<MemberReport> runningPeers = peerReports.stream()
                .filter(report -> report.state() != State.WAITING)
                .toList();
        // If all answer, the cold start's bare majority must stay one. A running peer that is no witness may be old.
        if (peerReports.size() + 1 == ensemble.members().size()
                || runningPeers.size() + 1 < ensemble.getMajoritySize()
                || !runningPeers.stream().allMatch(report -> isElectingWitness(ensemble, report))) {
            return false;
        }
        List<WitnessedPosition> witnessed = runningPeers.stream()
                .flatMap(report -> Objects.requireNonNull(report.witnessedPositions()).stream())
                .filter(position -> position.member().equals(self))
                .toList();
        boolean stoppedCleanly = !witnessed.isEmpty() && witnessed.stream().allMatch(WitnessedPosition::stopped);
        return (marker == null ? stoppedCleanly : disk.covers(marker))
                && witnessed.stream().allMatch(position -> disk.covers(position.position()));
    }

    private static boolean isElectingWitness(Ensemble ensemble, MemberReport report) {
        return report.state() == State.ELECTING
                && report.witnessedPositions() != null
                && report.members().equals(ensemble.members());
    }
}
