package dev.lattice.coordination.zookeeper;

import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.runtime.ClusterIdentity;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator tells its peers and operators about itself.
 *
 * @param members its list of coordinators
 * @param position the end of the data on its disk; null if it has none, and while its ZooKeeper server runs
 * @param detail what it is waiting for, if anything
 * @param clusterId of its database; {@link ClusterIdentity#UNKNOWN_ID} if that has no cluster, or its release predates the field
 * @param slowMembers the members that answer it much later than the others do
 * @param diskFailing whether an fsync of its disk stalls or fails
 */
public record MemberReport(
        List<MemberAddress> members,
        State state,
        @Nullable Position position,
        String detail,
        NodeRelease release,
        long clusterId,
        List<MemberAddress> slowMembers,
        boolean diskFailing) {
    /** A coordinator of feature level 1 reports no release, and one below level 4 no slow members. */
    public MemberReport {
        release = Objects.requireNonNullElse(release, NodeRelease.INITIAL);
        slowMembers = Objects.requireNonNullElse(slowMembers, List.of());
    }

    /** A report without slow members. */
    public MemberReport(
            List<MemberAddress> members,
            State state,
            @Nullable Position position,
            String detail,
            NodeRelease release,
            long clusterId) {
        this(members, state, position, detail, release, clusterId, List.of(), false);
    }

    /** The report of this process, for a database without a cluster. */
    public MemberReport(List<MemberAddress> members, State state, @Nullable Position position, String detail) {
        this(members, state, position, detail, NodeRelease.CURRENT, ClusterIdentity.UNKNOWN_ID);
    }

    /** The member's part in the ensemble. */
    public enum State {
        /** Its server is stopped, so its disk does not change. */
        WAITING,
        /** Its server has an empty database and cannot vote until it has copied a leader's. */
        JOINING,
        /** Its server votes, but is not part of a quorum. */
        ELECTING,
        FOLLOWING,
        LEADING;

        public boolean isServing() {
            return this == FOLLOWING || this == LEADING;
        }
    }

    /** A position in ZooKeeper's history, ordered as its leader election orders them. */
    public record Position(long currentEpoch, long lastZxid) implements Comparable<Position> {
        /** The position of a member that was initialized and has never been part of a quorum. */
        static final Position INITIAL = new Position(0, 0);

        @Override
        public int compareTo(Position other) {
            int comparison = Long.compare(currentEpoch, other.currentEpoch);
            return comparison != 0 ? comparison : Long.compare(lastZxid, other.lastZxid);
        }
    }

    public MemberReport withDiskFailing(boolean isFailing) {
        return new MemberReport(members, state, position, detail, release, clusterId, slowMembers, isFailing);
    }

    /** Returns whether the member is waiting with no data. */
    boolean hasEmptyDisk() {
        return state == State.WAITING && position == null;
    }

    /** Returns whether the member may hold a write. */
    boolean hasHistory() {
        return state != State.WAITING || (position != null && !position.equals(Position.INITIAL));
    }
}
