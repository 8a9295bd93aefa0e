package dev.lattice.log.shard;

/** What an owner knows about one replica, its own included. Only a verified replica's progress counts. */
abstract class Voter {
    abstract boolean isVerified();

    abstract boolean isReachable();

    /** Returns the index through which the replica has fsynced the owner's log. */
    abstract long getMatchIndex();

    /** Returns the last confirmation round that the replica has answered. */
    abstract long getConfirmedRound();

    /** Returns 1 if a commit should wait a moment for the replica before it asks a witness, otherwise 0. */
    long getTimeliness() {
        return getAvailability();
    }

    long getMinRoundTripNanos() {
        return 0;
    }

    final long getCountedIndex() {
        return isVerified() ? getMatchIndex() : 0;
    }

    final long getCountedRound() {
        return isVerified() ? getConfirmedRound() : 0;
    }

    /** Returns 1 if the replica could take part in a commit now, otherwise 0. */
    final long getAvailability() {
        return isVerified() && isReachable() ? 1 : 0;
    }
}
