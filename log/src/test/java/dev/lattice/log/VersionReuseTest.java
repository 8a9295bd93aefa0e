package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ReplicationStatus;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The coordinators lose writes together with their versions, while sequencers keep running and remember them. */
class VersionReuseTest {
    private final LogCluster cluster = LogCluster.startCluster(6, 1, LogCluster.COMPACTING);
    private final SimulatedCoordinator coordinator = cluster.getCoordinator();
    private final List<TestNode> nodes = cluster.getNodes();
    private final List<TestNode> oldNodes = nodes.subList(0, 3);
    private final List<TestNode> newNodes = nodes.subList(3, 6);

    @Test
    void claimUnderLostRecordDoesNotReplaceAbortOfMove() {
        var rollbacks = new ArrayList<Runnable>();
        coordinator.addWriteListener(MetadataTable.SHARDS, record -> {
            rollbacks.add(coordinator.takeSnapshot());
            if (rollbacks.size() == 2) {
                oldNodes.forEach(TestNode::kill);
                cluster.isolateNode(newNodes.get(0));
                newNodes.subList(1, 3).forEach(this::partitionFromCoordinators);
            }
        });
        cluster.setPlan(0, newNodes.get(0), newNodes);
        cluster.waitUntil("the end of the move", () -> rollbacks.size() == 2);
        cluster.runFor(Duration.ofMillis(50));
        newNodes.get(0).getProcess().pause();
        rollbacks.get(0).run();
        cluster.setPlan(0, nodes.get(0), oldNodes);
        oldNodes.forEach(TestNode::start);
        cluster.commitEntries(0, 3);

        cluster.getNetwork().healPartitions();
        newNodes.subList(1, 3).forEach(this::partitionFromCoordinators);
        newNodes.get(0).getProcess().resume();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(newNodes).noneMatch(node -> node.isServing(0));
    }

    @Test
    void runningSequencersServeAfterForcedRecovery() {
        Runnable rollBack = coordinator.takeSnapshot();
        for (TestNode owner : List.of(nodes.get(1), nodes.get(2), nodes.get(1))) {
            cluster.setPlan(0, owner, oldNodes);
            cluster.assertReplicasConverge();
        }
        rollBack.run();
        nodes.get(1).kill();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.isServed(0)).isFalse();

        cluster.forceRecovery(0);

        cluster.commitEntries(0, 1);
    }

    /** Claims that failed before their fences raise the epoch, and nobody has promised it. */
    @Test
    void ownerOfLostRecordDoesNotServeAfterMoveUnderLowerEpochs() {
        Runnable rollBack = coordinator.takeSnapshot();
        TestNode claimant = nodes.get(1);
        TestNode voter = nodes.get(2);
        nodes.stream().filter(node -> node != claimant && node != voter).forEach(this::partitionFromCoordinators);
        coordinator.putRecord(MetadataTable.SHARDS, "0", createClaim(8, "unreachable"));
        cluster.runFor(Duration.ofMillis(20));
        cluster.isolateNode(claimant);
        partitionFromCoordinators(voter);
        coordinator.putRecord(MetadataTable.SHARDS, "0", createClaim(9, claimant.getNodeId()));
        cluster.runFor(Duration.ofMillis(20));
        claimant.getProcess().pause();
        rollBack.run();
        cluster.getNetwork().healPartitions();
        cluster.isolateNode(claimant);

        cluster.setPlan(0, newNodes.get(0), newNodes);
        cluster.startLoad(Duration.ofMillis(100));
        cluster.waitUntil("the move", () -> newNodes.get(0).isServing(0));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getNetwork().healPartitions();
        cluster.getNetwork().partitionHosts(claimant.getNodeId(), nodes.get(0).getNodeId());
        claimant.getProcess().resume();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getHistory(0).getServedEpoch()).isEqualTo(3);
    }

    /** A repeated handover stores an equal record. The owner could write other entries at positions that it has used. */
    @Test
    void restartedOwnerDoesNotResumeEpochOfLostRecord() {
        Runnable rollBack = coordinator.takeSnapshot();
        cluster.setPlan(0, nodes.get(1), oldNodes);
        cluster.assertReplicasConverge();
        ShardRecord lostRecord = cluster.getRecord(0);
        nodes.forEach(TestNode::kill);
        rollBack.run();
        nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));

        coordinator.putRecord(MetadataTable.SHARDS, "0", lostRecord);

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getServedEpoch()).isGreaterThan(lostRecord.epoch());
    }

    @Test
    void restoresLostRegistration() {
        Runnable rollBack = coordinator.takeSnapshot();
        nodes.get(0).kill();
        nodes.get(0).start();
        cluster.assertReplicasConverge();
        NodeRecord registration = cluster.readRecord(MetadataTable.NODES, "node-0");

        rollBack.run();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.readRecord(MetadataTable.NODES, "node-0")).isEqualTo(registration);
    }

    /** A forced recovery must not mistake these replicas for empty ones. */
    @Test
    void replicasReportPendingShardUntilTakeoverOfLostRecordTimesOut() {
        cluster.commitEntries(0, 3);
        cluster.assertReplicasConverge();
        assertThat(nodes).allMatch(node -> getStatus(node).pendingShards().isEmpty());
        Runnable rollBack = coordinator.takeSnapshot();
        TestNode claimant = nodes.get(1);
        cluster.isolateNode(claimant);
        coordinator.putRecord(MetadataTable.SHARDS, "0", createClaim(9, claimant.getNodeId()));
        cluster.runFor(Duration.ofMillis(20));
        rollBack.run();
        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(oldNodes).map(VersionReuseTest::getStatus).allSatisfy(status -> {
            assertThat(status.ownerlessLogs()).isEmpty();
            assertThat(status.pendingShards()).containsExactly(0);
        });

        cluster.runFor(Duration.ofSeconds(15));

        assertThat(oldNodes).map(VersionReuseTest::getStatus).allSatisfy(status -> {
            assertThat(status.ownerlessLogs()).containsOnlyKeys(0);
            assertThat(status.pendingShards()).isEmpty();
        });
    }

    private static ReplicationStatus getStatus(TestNode node) {
        return node.getLog().getHealth().replication();
    }

    private ShardRecord createClaim(long epoch, String owner) {
        return new ShardRecord(0, epoch, owner, LogCluster.listNodeIds(oldNodes), List.of(), 0);
    }

    private void partitionFromCoordinators(TestNode node) {
        cluster.getNetwork().partitionHosts(node.getNodeId(), SimulatedCoordinator.HOST);
    }
}
