package dev.lattice.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.NodeView.Liveness;
import dev.lattice.coordination.zookeeper.MemberAddress;
import dev.lattice.coordination.zookeeper.MemberReport;
import dev.lattice.coordination.zookeeper.MemberReport.State;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeIntent.Action;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.protocol.cluster.ReplicationStatus;
import dev.lattice.protocol.cluster.ShardPlan;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AdminDecisionsTest {
    private static final MemberAddress COORDINATOR = MemberAddress.parse("coordinator:7000");

    private final List<NodeView> nodes = new ArrayList<>();
    private final Map<String, Versioned<ShardRecord>> shards = new TreeMap<>();
    private final Map<String, Versioned<ShardPlan>> plans = new TreeMap<>();
    private final Map<String, String> zonesByNode = new TreeMap<>();

    @Test
    void reportsHealthyClusterWithoutItsRemovedNode() {
        addShard("a", "b", "c");
        addLiveNode("a", List.of(0), List.of());
        addLiveNode("b", List.of(), List.of());
        addLiveNode("c", List.of(), List.of());
        addSilentNode("d", Action.REMOVE);

        ClusterStatus status = summarizeCluster();

        assertThat(status.healthy()).isTrue();
        assertThat(status.sequencers()).extracting(ClusterStatus.Sequencer::id).containsExactly("a", "b", "c");
    }

    @Test
    void reportsShardAsUnservedIfNoMajorityOfItsDisksWorks() {
        addShard("a", "b", "c");
        addShard("a", "b", "d");
        addShard("a", "b", "e");
        addLiveNode("a", List.of(0, 1, 2), List.of());
        addLiveNode("b", List.of(), List.of(), ReplicationStatus.EMPTY, false);
        addLiveNode("c", List.of(), List.of(), ReplicationStatus.EMPTY, false);
        addLiveNode("d", List.of(), List.of());
        addSilentNode("e", Action.ACTIVE);

        assertThat(summarizeCluster().unservedShards()).containsExactly(0, 2);
    }

    @Test
    void reportsReplicasInOneZoneOnlyIfAnotherZoneIsActive() {
        addShard("a", "b", "c");
        zonesByNode.put("b", "a");
        addLiveNode("a", List.of(0, 1), List.of());
        addLiveNode("b", List.of(), List.of());
        addLiveNode("c", List.of(), List.of());
        addSilentNode("removed", Action.REMOVE);
        assertThat(summarizeCluster().healthy()).isTrue();

        addShard("a", "c", "d");
        addLiveNode("d", List.of(), List.of());

        assertThat(summarizeCluster().healthy()).isFalse();
        assertThat(summarizeCluster().problems())
                .containsExactly("1 shards have several replicas in one zone (0), and stop if that zone is lost");
    }

    @Test
    void servingCoordinatorWithStalledDiskIsNotHealthy() {
        var report = new MemberReport(List.of(COORDINATOR), State.LEADING, null, "").withDiskFailing(true);

        ClusterStatus status = ClusterStatus.summarize(
                List.of(COORDINATOR),
                Map.of(COORDINATOR, report),
                new ClusterView(new TreeMap<>(), List.of()),
                4,
                null);

        assertThat(status.healthy()).isFalse();
        assertThat(status.problems())
                .singleElement()
                .asString()
                .contains(COORDINATOR + " has a stalled or failing disk");
    }

    @Test
    void coordinatorBelowFeatureLevelIsNotHealthy() {
        var report = new MemberReport(List.of(COORDINATOR), State.LEADING, null, "", new NodeRelease("0.5.0", 5), 1);

        ClusterStatus status = ClusterStatus.summarize(
                List.of(COORDINATOR),
                Map.of(COORDINATOR, report),
                new ClusterView(new TreeMap<>(), List.of()),
                6,
                null);

        assertThat(status.problems()).singleElement().asString().contains("does not support featureLevel=6");
    }

    @Test
    void namesNodesThatUnservedShardWaitsFor() {
        addShard("a", "b", "c");
        addLiveNode("a", List.of(), List.of());
        addLiveNode("b", List.of(), List.of(0));
        addSilentNode("c", Action.ACTIVE);

        ClusterStatus status = summarizeCluster();

        assertThat(status.healthy()).isFalse();
        assertThat(status.problems())
                .contains(
                        "Sequencer c is missing",
                        "1 shards are unserved (0); replicas on b, c are unavailable or unverified");
    }

    @Test
    void namesUnavailableNextReplicaOfUnservedShard() {
        addShard("a", "b", "c");
        shards.put(
                "0", new Versioned<>(new ShardRecord(0, 8, "a", List.of("a", "b", "c"), List.of("a", "d", "e"), 0), 0));
        addSilentNode("a", Action.ACTIVE);
        List.of("b", "c", "e").forEach(nodeId -> addLiveNode(nodeId, List.of(), List.of()));
        addSilentNode("d", Action.ACTIVE);

        assertThat(summarizeCluster().problems())
                .contains("1 shards are unserved (0); replicas on a, d are unavailable or unverified");
    }

    @Test
    void countsFollowerThatItsOwnerCannotReachAsUnavailable() {
        addShard("a", "b", "c");
        addLiveNode(
                "a",
                List.of(0),
                List.of(),
                new ReplicationStatus(Map.of(), List.of(), List.of(), Map.of("c", List.of(0)), 0, 0));
        addLiveNode("b", List.of(), List.of());
        addLiveNode("c", List.of(), List.of());

        assertThat(summarizeCluster().problems())
                .containsExactly("1 shards are under-replicated (0); replicas on c are unavailable or unverified");
    }

    @Test
    void namesDegradedNodesThatOnlyTheirPeersReport() {
        addShard("a", "b", "c");
        addLiveNode("a", List.of(0), List.of());
        addLiveNode("b", List.of(), List.of());
        var report = new NodeStatus(
                "c",
                1,
                0,
                false,
                true,
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                List.of("b"),
                List.of("g"),
                NodeRelease.CURRENT,
                Map.of(),
                Map.of(),
                List.of(),
                ReplicationStatus.EMPTY);
        nodes.add(new NodeView(new NodeRecord("c", "c", "c", 1, -1), report, Action.ACTIVE, Liveness.STABLE));

        ClusterStatus status = summarizeCluster();

        assertThat(status.sequencers())
                .extracting(ClusterStatus.Sequencer::state)
                .containsExactly("up", "degraded", "up");
        assertThat(status.degradedGateways()).containsExactly("g");
        assertThat(status.problems()).hasSize(2).allMatch(problem -> problem.contains(" is degraded: "));
    }

    @Test
    void showsClockSkewAndOnlyTheGatewaysThatNoSequencerHears() {
        addShard("a", "b", "c");
        addLiveNode("a", List.of(0), List.of());
        addLiveNode("b", List.of(), List.of());
        var report = new NodeStatus(
                "c",
                1,
                0,
                false,
                true,
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                NodeRelease.CURRENT,
                Map.of("late", NodeRelease.CURRENT),
                Map.of("late", -90_000L),
                List.of("late", "lost"),
                ReplicationStatus.EMPTY);
        nodes.add(new NodeView(new NodeRecord("c", "c", "c", 1, -1), report, Action.ACTIVE, Liveness.STABLE));

        ClusterStatus status = summarizeCluster();

        assertThat(status.gatewayClockSkewsMillis()).isEqualTo(Map.of("late", -90_000L));
        assertThat(status.problems()).singleElement().asString().startsWith("Gateway lost has vanished");
    }

    @Test
    void refusesToDrainUntilAnotherNodeIsRunning() {
        addShard("a", "b", "c");
        List.of("a", "b", "c").forEach(nodeId -> addLiveNode(nodeId, List.of(), List.of()));
        addSilentNode("d", Action.ACTIVE);
        assertThatThrownBy(() -> NodeEvacuation.requireEnoughNodes(createView(), "a"))
                .hasMessageContaining("Start another sequencer");
        assertThatThrownBy(() -> NodeEvacuation.requireEnoughNodes(createView(), "x"))
                .hasMessageContaining("nodeId=x");

        addLiveNode("e", List.of(), List.of());

        assertThatNoException().isThrownBy(() -> NodeEvacuation.requireEnoughNodes(createView(), "a"));
    }

    @Test
    void plansOnlyTheMovesOfTheDrainedNode() {
        addShard("a", "b", "c");
        addShard("d", "a", "b");
        addShard("b", "c", "d");
        addLiveNode("a", List.of(0), List.of());
        addLiveNode("b", List.of(2), List.of());
        addLiveNode("c", List.of(), List.of());
        addLiveNode("d", List.of(1), List.of());

        assertThat(NodeEvacuation.formatPlan(createView(), new NodeIntent("a", Action.DRAIN)))
                .isEqualTo("Plan: move 2 replicas\n  1 from a to c\n  1 from a to d");
    }

    private void addShard(String... replicas) {
        int shard = shards.size();
        String key = Integer.toString(shard);
        shards.put(key, new Versioned<>(new ShardRecord(shard, 7, replicas[0], List.of(replicas), List.of(), 0), 0));
        plans.put(key, new Versioned<>(new ShardPlan(shard, replicas[0], List.of(replicas)), 0));
    }

    private void addLiveNode(String nodeId, List<Integer> servingShards, List<Integer> unverifiedShards) {
        addLiveNode(nodeId, servingShards, unverifiedShards, ReplicationStatus.EMPTY);
    }

    private void addLiveNode(
            String nodeId, List<Integer> servingShards, List<Integer> unverifiedShards, ReplicationStatus replication) {
        addLiveNode(nodeId, servingShards, unverifiedShards, replication, true);
    }

    private void addLiveNode(
            String nodeId,
            List<Integer> servingShards,
            List<Integer> unverifiedShards,
            ReplicationStatus replication,
            boolean isDiskHealthy) {
        var status = new NodeStatus(
                nodeId,
                1,
                0,
                false,
                isDiskHealthy,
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
                replication);
        String zone = zonesByNode.getOrDefault(nodeId, nodeId);
        nodes.add(new NodeView(new NodeRecord(nodeId, nodeId, zone, 1, -1), status, Action.ACTIVE, Liveness.STABLE));
    }

    private void addSilentNode(String nodeId, Action action) {
        nodes.add(new NodeView(new NodeRecord(nodeId, nodeId, nodeId, 1, -1), null, action, Liveness.SILENT));
    }

    private ClusterView createView() {
        return ClusterView.fromRecords(nodes, shards, plans);
    }

    private ClusterStatus summarizeCluster() {
        var report = new MemberReport(List.of(COORDINATOR), State.LEADING, null, "");
        return ClusterStatus.summarize(
                List.of(COORDINATOR), Map.of(COORDINATOR, report), createView(), FeatureLevel.HIGHEST, null);
    }
}
