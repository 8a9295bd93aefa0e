package dev.lattice.protocol.cluster;

import java.util.Comparator;

/** The end of a replica's log, the highest epoch that it has promised or seen, and whether it has reported corruption. */
public record ReplicaLog(long lastEpoch, long lastIndex, long promisedEpoch, boolean damaged) {
    /** Orders logs as a takeover does. */
    public static final Comparator<ReplicaLog> POSITION_ORDER =
            Comparator.comparingLong(ReplicaLog::lastEpoch).thenComparingLong(ReplicaLog::lastIndex);
}
