package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ReplicaLog;
import dev.lattice.protocol.cluster.ReplicationStatus;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardRecoveryPlannerTest {
    private static final ReplicaLog LOG = new ReplicaLog(7, 50, 7, false);
    private static final ReplicaLog LATER_LOG = new ReplicaLog(12, 90, 13, false);

    private final List<Versioned<ShardRecord>> records = new ArrayList<>();
    private final Map<String, Versioned<NodeStatus>> earlierStatuses = new TreeMap<>();
    private final Map<String, Versioned<NodeStatus>> laterStatuses = new TreeMap<>();
    private List<String> leaseOwnerIds = List.of();

    @Test
    void forcesOnlyUnservedShardsThatHaveSurvivor() {
        addShard("a", "b", "x");
        addShard("a", "x", "y");
        addShard("x", "y", "z");
        addLiveNode("a", List.of(0), List.of(), Map.of(1, LOG));
        addLiveNode("b", List.of(), List.of(), Map.of());

        assertThat(planRecords("x", "y", "z"))
                .containsExactly(new ShardRecord(1, 1031, "a", List.of("a"), List.of(), 1031));
        assertThat(planRecords("x")).isEmpty();
        assertThatThrownBy(() -> planRecords("a", "x")).hasMessageContaining("a is running with verified replicas");
    }

    @Test
    void leavesShardWhoseOwnerIsRepairingItsFollowers() {
        addShard("a", "x", "y");
        addLiveNode("a", List.of(), List.of(), Map.of());
        addLiveNode("x", List.of(), List.of(0), Map.of());
        addLiveNode("y", List.of(), List.of(0), Map.of());

        assertThat(planRecords("x", "y")).isEmpty();
    }

    @Test
    void neverContinuesFromEmptyReplica() {
        addShard("empty", "x", "y");
        addShard("empty", "intact", "x");
        addLiveNode("empty", List.of(), List.of(0, 1), Map.of());
        addLiveNode("intact", List.of(), List.of(), Map.of(1, LOG));

        assertThat(planRecords("x", "y"))
                .containsExactly(new ShardRecord(1, 1031, "intact", List.of("intact"), List.of(), 1031));
    }

    @Test
    void refusesToGiveUpNewestLogOfRunningNode() {
        addShard("a", "b", "x");
        addLiveNode("a", List.of(), List.of(0), Map.of(0, LOG));
        addLiveNode("b", List.of(), List.of(0), Map.of(0, LATER_LOG));

        assertThatThrownBy(() -> planRecords("b", "x")).hasMessageContaining("b is running with the newest log");
    }

    @Test
    void continuesFromHighestLogThatRecordDoesNotName() {
        addShard("a", "b", "c");
        addLiveNode("a", List.of(), List.of(0), Map.of());
        addLiveNode("b", List.of(), List.of(0), Map.of());
        addLiveNode("c", List.of(), List.of(0), Map.of(0, LOG));
        addLiveNode("d", List.of(), List.of(), Map.of(0, new ReplicaLog(12, 89, 12, false)));
        addLiveNode("e", List.of(), List.of(), Map.of(0, LATER_LOG));

        assertThat(planRecords()).containsExactly(new ShardRecord(0, 1037, "e", List.of("e", "d"), List.of(), 1037));
    }

    @Test
    void releasesSuspendedShardUnlessItHasMoved() {
        addShard("a", "b", "down");
        addShard("a", "b", "down");
        records.replaceAll(stored -> new Versioned<>(stored.value().suspendClaims(100), 1));
        addLiveNode("a", List.of(), List.of(), Map.of(0, LOG, 1, LOG));
        addLiveNode("b", List.of(), List.of(), Map.of(0, LOG, 1, LOG));
        addLiveNode("new", List.of(), List.of(), Map.of(1, LATER_LOG));

        assertThat(planRecords())
                .containsExactly(new ShardRecord(0, 102, "", List.of("a", "b", "down"), List.of(), 101));
    }

    @Test
    void waitsUntilReportsOfShardAreStable() {
        addShard("a", "x", "y");
        addLiveNode("a", List.of(), List.of(), Map.of());
        Versioned<NodeStatus> statusUnderLease = Objects.requireNonNull(earlierStatuses.get("a"));
        addLiveNode("a", List.of(), List.of(), Map.of(0, LOG));
        earlierStatuses.put("a", statusUnderLease);

        assertThat(planRecords("x", "y")).isEmpty();
    }

    @Test
    void forcesMovingShardWhoseNextReplicasAreLost() {
        addMovingShard();
        List.of("a", "b", "c").forEach(nodeId -> addLiveNode(nodeId, List.of(), List.of(), Map.of(0, LOG)));

        assertThat(planRecords("x", "y", "z"))
                .containsExactly(new ShardRecord(0, 1031, "a", List.of("a", "b", "c"), List.of(), 1031));
    }

    @Test
    void waitsForNextReplicasThatAreDownButNotLost() {
        addMovingShard();
        addLiveNode("c", List.of(), List.of(), Map.of(0, LOG));

        assertThat(planRecords("a", "b")).isEmpty();
        assertThat(planRecords("a", "b", "x", "y", "z")).hasSize(1);
    }

    @Test
    void forcesShardWithRunningMembersOnlyAfterLostWrites() {
        addShard("a", "b", "c");
        var log = new ReplicaLog(8, 60, 8, false);
        List.of("a", "b", "c").forEach(nodeId -> addLiveNode(nodeId, List.of(), List.of(), Map.of(0, log)));
        var planner = new ShardRecoveryPlanner(records, earlierStatuses, laterStatuses);

        assertThat(planner.planRecoveries(List.of(), false)).isEmpty();
        assertThat(planner.planRecoveries(List.of(), true))
                .extracting(ShardRecoveryPlanner.Recovery::record)
                .containsExactly(new ShardRecord(0, 1032, "a", List.of("a", "b", "c"), List.of(), 1032));
    }

    @Test
    void waitsForLogsThatLeaseOfTakeoverOmits() {
        addShard("a", "b", "c");
        List<String> members = List.of("a", "b", "c");
        members.forEach(nodeId -> addLiveNode(nodeId, List.of(), List.of(), Map.of(), List.of(0)));
        addLiveNode("learner", List.of(), List.of(), Map.of(0, LOG));

        assertThat(planRecords()).isEmpty();

        members.forEach(nodeId -> addLiveNode(nodeId, List.of(), List.of(), Map.of(0, LATER_LOG)));

        assertThat(new ShardRecoveryPlanner(records, earlierStatuses, laterStatuses).planRecoveries(List.of(), true))
                .extracting(recovery -> recovery.record().replicas())
                .containsExactly(members);
    }

    @Test
    void waitsForOmittedLogUnlessItsNodeIsLost() {
        addShard("a", "b", "x");
        addLiveNode("a", List.of(), List.of(), Map.of(0, LOG));
        addLiveNode("b", List.of(), List.of(0), Map.of(), List.of(0));

        assertThat(planRecords("x")).isEmpty();
        assertThat(planRecords("b", "x")).hasSize(1);
    }

    @Test
    void refusesWhileOwnerWithoutStatusRenewsLeases() {
        addShard("a", "b", "c");
        addLiveNode("replaced", List.of(), List.of(), Map.of(0, LOG));
        leaseOwnerIds = List.of("a");
        addLiveNode("b", List.of(), List.of(), Map.of());
        addLiveNode("c", List.of(), List.of(), Map.of());

        assertThatThrownBy(() -> planRecords("a")).hasMessageContaining("a publishes no status");
    }

    private void addMovingShard() {
        records.add(new Versioned<>(new ShardRecord(0, 7, "a", List.of("a", "b", "c"), List.of("x", "y", "z"), 0), 0));
    }

    private List<ShardRecord> planRecords(String... lostNodes) {
        return new ShardRecoveryPlanner(records, earlierStatuses, laterStatuses)
                .planRecoveries(List.of(lostNodes), false).stream()
                        .map(ShardRecoveryPlanner.Recovery::record)
                        .toList();
    }

    private void addShard(String... replicas) {
        records.add(
                new Versioned<>(new ShardRecord(records.size(), 7, replicas[0], List.of(replicas), List.of(), 0), 0));
    }

    private void addLiveNode(
            String nodeId,
            List<Integer> servingShards,
            List<Integer> unverifiedShards,
            Map<Integer, ReplicaLog> ownerlessLogs) {
        addLiveNode(nodeId, servingShards, unverifiedShards, ownerlessLogs, List.of());
    }

    private void addLiveNode(
            String nodeId,
            List<Integer> servingShards,
            List<Integer> unverifiedShards,
            Map<Integer, ReplicaLog> ownerlessLogs,
            List<Integer> pendingShards) {
        var status = new NodeStatus(
                nodeId,
                1,
                0,
                false,
                true,
                servingShards,
                unverifiedShards,
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                NodeRelease.CURRENT,
                Map.of(),
                Map.of(),
                List.of(),
                new ReplicationStatus(ownerlessLogs, pendingShards, leaseOwnerIds, Map.of(), 0, 0));
        earlierStatuses.put(nodeId, new Versioned<>(status, 0));
        laterStatuses.put(nodeId, new Versioned<>(status, 1));
    }
}
