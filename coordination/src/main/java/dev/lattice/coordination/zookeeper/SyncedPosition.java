package dev.lattice.coordination.zookeeper;

/** What a coordinator has fsynced: its promise to a leader, and its last transaction. */
public record SyncedPosition(long acceptedEpoch, long lastZxid) {
    static final SyncedPosition START = new SyncedPosition(0, 0);

    boolean covers(SyncedPosition other) {
        return acceptedEpoch >= other.acceptedEpoch && lastZxid >= other.lastZxid;
    }

    /** Returns the lowest position that covers both. */
    SyncedPosition merge(SyncedPosition other) {
        return new SyncedPosition(Math.max(acceptedEpoch, other.acceptedEpoch), Math.max(lastZxid, other.lastZxid));
    }
}
