package dev.lattice.simulation.check;

import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.ReplicaState;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what one replica has fsynced, whatever happens to its disk later, and checks that it never vouches for less.
 * A violation here becomes a lost edit only after further faults, which a random schedule rarely supplies.
 */
public final class ReplicaCheck {
    private final String name;
    private @Nullable ReplicaState state;
    private LogPosition last = LogPosition.START;
    private LogPosition highestVerified = LogPosition.START;
    private LogPosition highestAcknowledged = LogPosition.START;
    private LogPosition highestCommitted = LogPosition.START;
    private LogPosition required = LogPosition.START;
    private LogPosition delegatedAtRollback = LogPosition.START;
    private long highestPromise;
    private long acknowledgedPromise;

    ReplicaCheck(String nodeId, int shard) {
        name = "The replica of shard=" + shard + " on nodeId=" + nodeId;
    }

    public @Nullable ReplicaState getState() {
        return state;
    }

    public LogPosition getLastPosition() {
        return last;
    }

    public void recordState(ReplicaState newState) {
        state = newState;
        if (!newState.isVerified()) {
            delegatedAtRollback = LogPosition.START;
        }
        highestPromise = Math.max(highestPromise, newState.promisedEpoch());
    }

    public void recordLastPosition(LogPosition position) {
        last = position;
    }

    /** Records that the node has learned of its latest fsync, and may have acknowledged it. */
    public void recordAcknowledgement() {
        highestAcknowledged = findLater(highestAcknowledged, last);
        acknowledgedPromise = Math.max(acknowledgedPromise, getPromisedEpoch());
    }

    /** Checks, after each journal record, that a verified replica holds the committed entries that it acknowledged. */
    public void checkVerification() {
        if (!highestCommitted.isAfter(highestAcknowledged)) {
            required = highestCommitted;
        }
        if (state != null && state.isVerified()) {
            highestVerified = findLater(highestVerified, last);
            if (required.isAfter(findLater(findLater(last, delegatedAtRollback), state.discardedPosition()))) {
                throw new AssertionError("%s is verified at %s, but acknowledged %s".formatted(name, last, required));
            }
        }
    }

    /** Checks, before a started node answers anything, that it keeps the promises of its earlier starts. */
    public void checkPromise() {
        if (getPromisedEpoch() < acknowledgedPromise) {
            throw new AssertionError("%s starts with promisedEpoch=%d, but promised epoch=%d"
                    .formatted(name, getPromisedEpoch(), acknowledgedPromise));
        }
    }

    /** Records a return to a snapshot. It need not be noticed if every takeover learns {@code delegatedCommit} instead. */
    void recordRollback(LogPosition delegatedCommit) {
        delegatedAtRollback = delegatedCommit;
    }

    /** Records that {@code position}, which this replica has fsynced, is committed. */
    void recordCommit(LogPosition position) {
        highestCommitted = findLater(highestCommitted, position);
    }

    boolean hasPromised(long epoch) {
        return highestPromise >= epoch;
    }

    boolean wasVerifiedAt(LogPosition position) {
        return !position.isAfter(highestVerified);
    }

    private long getPromisedEpoch() {
        return state == null ? 0 : state.promisedEpoch();
    }

    private static LogPosition findLater(LogPosition first, LogPosition second) {
        return first.isAfter(second) ? first : second;
    }
}
