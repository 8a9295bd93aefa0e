package dev.lattice.log.shard;

import dev.lattice.log.storage.LogPrefix;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Decides when entries that a quorum holds, but one replica lacks, may commit. Two quorums can share just one node, and
 * that node may return to a snapshot. So the coordinators first store the commit. A later takeover reads it, and the
 * record of an earlier one ends this ownership before the write completes. Confirmation rounds follow the same rule.
 */
final class PartialCommits {
    /** A follower that is less late than this costs no write to the coordinators. */
    private static final long FOLLOWER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final ShardServices services;
    private final int shard;
    private final LongFunction<LogPrefix> getPrefix;
    private final Runnable advanceCommitIndex;
    private long witnessedIndex;
    private long overdueIndex;
    private long publicationStartNanos;
    private boolean timerPending;
    private boolean publishing;

    PartialCommits(ShardServices services, int shard, LongFunction<LogPrefix> getPrefix, Runnable advanceCommitIndex) {
        this.services = services;
        this.shard = shard;
        this.getPrefix = getPrefix;
        this.advanceCommitIndex = advanceCommitIndex;
    }

    /**
     * Returns the last index that may commit now, and starts what the rest through {@code quorumIndex} needs.
     *
     * @param followerIndex the last index that every replica holds, the owner's included
     */
    long admitEntries(long quorumIndex, long followerIndex, boolean allFollowersAvailable) {
        long admittedIndex = Math.min(quorumIndex, Math.max(followerIndex, witnessedIndex));
        if (admittedIndex == quorumIndex || publishing) {
            return admittedIndex;
        }
        if (!allFollowersAvailable || followerIndex < overdueIndex) {
            witnessEntries(quorumIndex);
        } else if (!timerPending) {
            timerPending = true;
            services.context().getLoop().schedule(FOLLOWER_TIMEOUT_NANOS, () -> {
                timerPending = false;
                overdueIndex = quorumIndex;
                advanceCommitIndex.run();
            });
        }
        return admittedIndex;
    }

    boolean isPublishing() {
        return publishing;
    }

    /** Returns whether a write has been pending for longer than an election of the coordinators takes. */
    boolean hasPublicationTimedOut() {
        return publishing
                && services.getNanos() - publicationStartNanos
                        > services.context().settings().getLinkTimeoutNanos();
    }

    private void witnessEntries(long index) {
        publishing = true;
        publicationStartNanos = services.getNanos();
        services.network().getWitness().publishCommit(shard, getPrefix.apply(index), () -> {
            publishing = false;
            witnessedIndex = index;
            advanceCommitIndex.run();
        });
    }
}
