package dev.lattice.log.cluster;

import dev.lattice.log.storage.DiskIdentity;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.WitnessRecord;
import dev.lattice.runtime.storage.CrashMarker;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a starting node can establish about its disk. */
enum DiskAge {
    /** The disk holds every group commit that the node has acknowledged. */
    CURRENT,
    /** There is no evidence either way, as after a crash or a power loss. */
    UNKNOWN,
    /** The disk is empty, or lacks a group commit of the node. */
    OLD;

    /** Compares the disk with the evidence kept elsewhere. Only evidence of the latest incarnation counts. */
    static DiskAge assessDisk(
            @Nullable DiskIdentity identity,
            long writeCounter,
            @Nullable NodeRecord registration,
            CrashMarker.@Nullable Position marker,
            List<WitnessRecord.Report> witnessedReports) {
        if (identity == null) {
            return OLD;
        }
        // A witness can expose an old disk but never prove one current, because it may have missed later writes.
        if (witnessedReports.stream()
                .anyMatch(report -> report.incarnation() == identity.confirmedIncarnation()
                        && report.writeCounter() > writeCounter)) {
            return OLD;
        }
        if (registration == null) {
            return UNKNOWN;
        }
        boolean isLatestIncarnation = identity.confirmedIncarnation() == registration.incarnation();
        // Nor can the marker prove a disk current, because a snapshot of the machine rolls both back together.
        if (marker != null
                && marker.incarnation() == registration.incarnation()
                && (!isLatestIncarnation || writeCounter < marker.writeCounter())) {
            return OLD;
        }
        if (registration.shutdownWriteCounter() < 0) {
            return identity.requestedIncarnation() < registration.incarnation() ? OLD : UNKNOWN;
        }
        return isLatestIncarnation && writeCounter >= registration.shutdownWriteCounter() ? CURRENT : OLD;
    }
}
