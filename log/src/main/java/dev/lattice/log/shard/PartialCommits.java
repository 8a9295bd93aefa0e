package dev.lattice.log.shard;

import dev.lattice.log.storage.LogPrefix;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * Decides when entries that a quorum holds, but one replica lacks, may commit. Two quorums can share just one node, and
 * that node may return to a snapshot. So a witness first stores the commit: the coordinators, or the delegates of an open
 * delegation. A later takeover reads it, and an earlier one ends this ownership or fences the delegates. Confirmation
 * rounds follow the same rule.
 */
final class PartialCommits {
    /** A follower that is less late than this, plus twice the round trip by which it exceeds the quorum's, needs no witness. */
    private static final long FOLLOWER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A longer round trip is a fault of the link, and not distance. */
    private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** After this long without progress, the coordinators are asked in addition to the delegates. */
    private static final long DELEGATE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** What an index counts. */
    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    enum Kind {
        ENTRIES(Voter::getMatchIndex, Voter::getCountedIndex),
        ROUNDS(Voter::getCountedRound, Voter::getCountedRound);

        private final ToLongFunction<Voter> getHeldIndex;
        private final ToLongFunction<Voter> getCountedIndex;

        Kind(ToLongFunction<Voter> getHeldIndex, ToLongFunction<Voter> getCountedIndex) {
            this.getHeldIndex = getHeldIndex;
            this.getCountedIndex = getCountedIndex;
        }
    }

    private final ShardServices services;
    private final int shard;
    private final Kind kind;
    private final List<Voter> members;
    private final Delegator delegator;
    private final LongFunction<LogPrefix> getPrefix;
    private final Runnable advanceCommitIndex;
    private long witnessedIndex;
    private long admittedIndex;
    private long overdueIndex;
    private long progressNanos;
    private boolean waiting;
    private boolean timerPending;
    private boolean publishing;

    PartialCommits(
            ShardServices services,
            int shard,
            Kind kind,
            List<Voter> members,
            Delegator delegator,
            LongFunction<LogPrefix> getPrefix,
            Runnable advanceCommitIndex) {
        this.services = services;
        this.shard = shard;
        this.kind = kind;
        this.members = members;
        this.delegator = delegator;
        this.getPrefix = getPrefix;
        this.advanceCommitIndex = advanceCommitIndex;
    }

    /**
     * Returns the last index that may commit now, and starts what the rest through {@code quorumIndex} needs.
     *
     * @param firstIndex the lowest index whose commit would be of use
     */
    long admitEntries(long firstIndex, long quorumIndex) {
        if (quorumIndex < firstIndex) {
            waiting = false;
            return quorumIndex;
        }
        long heldIndex = Quorum.getLowestValue(members, kind.getHeldIndex);
        witnessedIndex = Math.max(witnessedIndex, delegator.getWitnessedValue(kind.getCountedIndex));
        long index = Math.min(quorumIndex, Math.max(heldIndex, witnessedIndex));
        if (index < quorumIndex && (!waiting || index > admittedIndex)) {
            progressNanos = services.getNanos();
        }
        if (index > Math.max(admittedIndex, witnessedIndex)) {
            delegator.resetPublicationCount();
        }
        admittedIndex = index;
        waiting = index < quorumIndex;
        if (waiting) {
            // The delegates race a returning member, which is the coldest and busiest node.
            if (delegator.isOpen() || hasLateMember()) {
                witnessEntries(Math.max(firstIndex, index + 1), quorumIndex);
            }
            if (overdueIndex < quorumIndex || delegator.isOpen()) {
                startTimer(quorumIndex);
            }
        }
        return index;
    }

    /** Returns whether a quorum holds an index that may not commit yet. */
    boolean isWaiting() {
        return waiting;
    }

    /** Returns whether no witness has answered for longer than an election of the coordinators takes. */
    boolean hasTimedOut() {
        return waiting
                && services.getNanos() - progressNanos
                        > services.context().settings().getLinkTimeoutNanos();
    }

    private boolean hasLateMember() {
        return Quorum.getLowestValue(members, kind.getHeldIndex) < overdueIndex
                || Quorum.getLowestValue(members, Voter::getTimeliness) == 0;
    }

    private void witnessEntries(long firstIndex, long quorumIndex) {
        long index = Math.min(quorumIndex, delegator.getInSyncValue(kind.getCountedIndex));
        if (index < quorumIndex && (index < overdueIndex || delegator.getInSyncValue(Voter::getAvailability) == 0)) {
            delegator.closeDelegation();
        }
        if (index < firstIndex) {
            return;
        }
        if (delegator.isOpen()) {
            delegator.sendCommit(getPrefix.apply(index), kind == Kind.ROUNDS ? index : 0);
        }
        if (!publishing && (!delegator.isOpen() || services.getNanos() - progressNanos >= DELEGATE_TIMEOUT_NANOS)) {
            publishEntries(index);
        }
    }

    private void publishEntries(long index) {
        publishing = true;
        delegator.countPublication(Collections.min(members, Comparator.comparingLong(kind.getHeldIndex)));
        services.network().getWitness().publishCommit(shard, getPrefix.apply(index), () -> {
            publishing = false;
            witnessedIndex = Math.max(witnessedIndex, index);
            advanceCommitIndex.run();
        });
    }

    private void startTimer(long quorumIndex) {
        if (timerPending) {
            return;
        }
        timerPending = true;
        long roundTripNanos = 0;
        for (int index = 0; index < members.size(); index++) {
            roundTripNanos = Math.max(roundTripNanos, members.get(index).getMinRoundTripNanos());
        }
        long extraNanos = roundTripNanos - Quorum.getMajorityValue(members, Voter::getMinRoundTripNanos);
        long timeoutNanos = FOLLOWER_TIMEOUT_NANOS + 2 * Math.min(extraNanos, MAX_ROUND_TRIP_NANOS);
        services.context().getLoop().schedule(timeoutNanos, () -> {
            timerPending = false;
            overdueIndex = quorumIndex;
            if (delegator.isOpen() && hasLateMember()) {
                delegator.recordLateMember();
            }
            advanceCommitIndex.run();
        });
    }
}
