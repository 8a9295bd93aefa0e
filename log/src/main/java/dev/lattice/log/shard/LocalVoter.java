package dev.lattice.log.shard;

import dev.lattice.log.storage.Replica;

/** The owner's own replica. Its write runs in parallel with the followers', and counts like any of theirs. */
final class LocalVoter extends Voter {
    private final Replica replica;
    private long syncedIndex;

    LocalVoter(Replica replica) {
        this.replica = replica;
    }

    /** Records an fsync. It includes the epoch-start entry, so the replica holds the adopted log and is verified. */
    void recordSync(long index) {
        syncedIndex = index;
        if (!isVerified()) {
            replica.markVerified();
        }
    }

    @Override
    boolean isVerified() {
        return replica.getState().isVerified();
    }

    @Override
    boolean isReachable() {
        return true;
    }

    @Override
    long getMatchIndex() {
        return syncedIndex;
    }

    @Override
    long getConfirmedRound() {
        // Ownership ends in the same event in which this node promises a higher epoch.
        return Long.MAX_VALUE;
    }
}
