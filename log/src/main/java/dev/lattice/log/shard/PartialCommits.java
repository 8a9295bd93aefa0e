package dev.lattice.log.shard;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides when entries that a quorum holds, but one follower lacks, may commit. Two quorums can share just one node, and
 * that node may resume from a snapshot. So the coordinators first store what this node has witnessed. A quorum then
 * confirms the epoch, which shows that no rollback preceded that write; a later one meets it in its first handshake.
 */
final class PartialCommits {
    /** A follower that is less late than this costs no write to the coordinators. */
    private static final long FOLLOWER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final ShardServices services;
    private final Consumer<Consumer<Boolean>> confirmEpoch;
    private final Runnable advanceCommitIndex;
    private long witnessedIndex;
    private long overdueIndex;
    private long publicationStartNanos;
    private boolean timerPending;
    private boolean publishing;
    private boolean confirming;

    PartialCommits(ShardServices services, Consumer<Consumer<Boolean>> confirmEpoch, Runnable advanceCommitIndex) {
        this.services = services;
        this.confirmEpoch = confirmEpoch;
        this.advanceCommitIndex = advanceCommitIndex;
    }

    /**
     * Returns the last index that may commit now, and starts what the rest through {@code quorumIndex} needs.
     *
     * @param followerIndex the last index that every follower holds
     */
    long admitEntries(long quorumIndex, long followerIndex, boolean allFollowersAvailable) {
        long admittedIndex = Math.min(quorumIndex, Math.max(followerIndex, witnessedIndex));
        if (admittedIndex == quorumIndex || publishing || confirming) {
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
        services.network().getWitness().publishObservations(() -> {
            publishing = false;
            confirming = true;
            confirmEpoch.accept(confirmed -> {
                confirming = false;
                if (confirmed) {
                    witnessedIndex = index;
                }
                advanceCommitIndex.run();
            });
        });
    }
}
