package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinators hold an obsolete record. The harness fails any owner that serves without a committed entry. */
class MetadataRollbackTest {
    /** What {@code admin force-recover} of release 0.3.0 left in the coordinators. */
    record RecoveryPermission(int shard, long epoch, List<String> lostNodes) {}

    private final LogCluster cluster = LogCluster.startCluster(6, 1, LogCluster.COMPACTING);
    private final List<TestNode> nodes = cluster.getNodes();
    private final List<TestNode> oldNodes = nodes.subList(0, 3);
    private final List<TestNode> newNodes = nodes.subList(3, 6);
    private final ShardRecord oldRecord = cluster.getRecord(0);

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 10", "true, 1", "true, 10"})
    void keepsReplicasOfUndoneMoveAndServesThemAgain(boolean newGeneration, int secondsAfterMove) {
        cluster.commitEntries(0, 3);
        moveShard(newNodes);
        cluster.runFor(Duration.ofSeconds(secondsAfterMove));

        restartWithRecord(newGeneration ? oldRecord.withNewGeneration(1000) : oldRecord);

        assertThat(cluster.isServed(0)).isFalse();
        newNodes.forEach(node -> assertThat(node.readStoredEntries(0)).hasSize(5));
        cluster.forceRecovery(0);
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(6);
    }

    @Test
    @ExpectedToFail(
            value = "Replicas cannot tell a lost handover from a lost move, so they wait for a forced recovery",
            withExceptions = AssertionError.class)
    void servesShardAfterCoordinatorsHaveLostHandover() {
        cluster.setPlan(0, nodes.get(1), oldNodes);
        cluster.assertReplicasConverge();

        restartWithRecord(oldRecord);

        assertThat(cluster.isServed(0)).isTrue();
    }

    @Test
    void replicaThatMissedItsRemovalDoesNotCompleteQuorum() {
        nodes.get(0).stopAndWait();
        moveShard(nodes.subList(1, 4));
        nodes.get(2).stopAndWait();
        cluster.commitEntries(0, 1);
        cluster.isolateNode(nodes.get(1));

        restartWithRecord(oldRecord);

        assertThat(cluster.isServed(0)).isFalse();
        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.isServed(0)).isFalse();
        cluster.forceRecovery(0);
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(4);
    }

    /** Two replicas last hear of the joint record, so they still count. The coordinators return to it, or to the one before. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void quorumThatMissedEndOfUndoneMoveDoesNotServeItsOldLog(boolean joint) {
        var records = new ArrayList<ShardRecord>();
        cluster.getCoordinator().addWriteListener(MetadataTable.SHARDS, record -> {
            records.add(record);
            if (records.size() == 2) {
                oldNodes.subList(1, 3).forEach(TestNode::kill);
            }
        });
        moveShard(newNodes);

        restartWithRecord(joint ? records.get(0) : oldRecord);
        assertThat(cluster.isServed(0)).isFalse();

        cluster.forceRecovery(0);
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(3);
    }

    /** Its new owner learns of the record that finishes the move, but fences its peers only after that record is lost. */
    @Test
    void abortedMoveIsNotFinishedUnderLostRecord() {
        var records = new ArrayList<ShardRecord>();
        cluster.getCoordinator().addWriteListener(MetadataTable.SHARDS, record -> {
            records.add(record);
            if (records.size() == 2) {
                oldNodes.forEach(TestNode::kill);
                cluster.isolateNode(newNodes.get(0));
                newNodes.subList(1, 3)
                        .forEach(node ->
                                cluster.getNetwork().partitionHosts(node.getNodeId(), SimulatedCoordinator.HOST));
            }
        });
        cluster.setPlan(0, newNodes.get(0), newNodes);
        cluster.waitUntil("the end of the move", () -> records.size() == 2);
        cluster.runFor(Duration.ofMillis(50));
        newNodes.get(0).getProcess().pause();

        cluster.getCoordinator().putRecord(MetadataTable.SHARDS, "0", records.get(0));
        cluster.setPlan(0, nodes.get(0), oldNodes);
        oldNodes.forEach(TestNode::start);
        cluster.commitEntries(0, 1);

        cluster.getNetwork().healPartitions();
        cluster.getCoordinator().setAvailable(false);
        newNodes.get(0).getProcess().resume();
        assertThat(cluster.getSimulation().runUntil(() -> newNodes.get(0).isServing(0), Duration.ofSeconds(5)))
                .isFalse();
    }

    @Test
    void ownerDoesNotAbortMoveWhoseFinalRecordMayHaveBeenStored() {
        cluster.setPlan(0, newNodes.get(0), newNodes);
        assertThat(cluster.getSimulation()
                        .runUntil(() -> cluster.getHistory(0).getServedEpoch() == 2, Duration.ofSeconds(30)))
                .isTrue();
        cluster.getCoordinator().setAvailable(false);
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(cluster.getRecord(0).nextReplicas()).isNotEmpty();

        newNodes.forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getCoordinator().setAvailable(true);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getRecord(0).replicas()).isEqualTo(LogCluster.listNodeIds(newNodes));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerOwnerDoesNotAbortMoveWhoseFinalRecordMayHaveBeenStored(boolean restarted) {
        cluster.setPlan(0, newNodes.get(0), newNodes);
        assertThat(cluster.getSimulation()
                        .runUntil(() -> cluster.getHistory(0).getServedEpoch() == 2, Duration.ofSeconds(30)))
                .isTrue();
        cluster.getCoordinator().setAvailable(false);
        cluster.runFor(Duration.ofSeconds(2));
        ShardRecord jointRecord = cluster.getRecord(0);
        assertThat(jointRecord.nextReplicas()).isNotEmpty();

        newNodes.forEach(TestNode::kill);
        if (restarted) {
            nodes.get(0).kill();
            nodes.get(0).start();
        } else {
            nodes.get(0).getLog().reportCorruption(0);
        }
        cluster.runFor(Duration.ofSeconds(20));
        cluster.getCoordinator().setAvailable(true);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.getRecord(0)).isEqualTo(jointRecord);
    }

    @Test
    void suspendedRecordIsNotClaimedByQuorumThatMissedItsRemoval() {
        nodes.get(0).stopAndWait();
        moveShard(nodes.subList(1, 4));
        nodes.get(1).stopAndWait();
        moveShard(newNodes);

        restartWithRecord(oldRecord.suspendClaims(1000));

        assertThat(cluster.isServed(0)).isFalse();
        cluster.forceRecovery(0);
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(5);
    }

    @Test
    void keepsReplicaUntilItsSuccessorsAnswer() {
        cluster.commitEntries(0, 3);
        cluster.runFor(Duration.ofSeconds(1));
        moveShard(newNodes);
        cluster.isolateNode(nodes.get(0));

        cluster.runFor(Duration.ofSeconds(20));

        assertThat(nodes.get(0).readStoredEntries(0)).hasSize(3);
        cluster.getNetwork().healPartitions();
        cluster.waitUntil(
                "the deletion", () -> nodes.get(0).readStoredEntries(0).isEmpty());
    }

    @Test
    void keepsReplicaWhoseEntriesForcedRecoveryDropped() {
        cluster.isolateNode(nodes.get(2));
        cluster.commitEntries(0, 3);
        cluster.runFor(Duration.ofSeconds(7));
        nodes.subList(0, 2).forEach(TestNode::kill);
        cluster.getNetwork().healPartitions();
        cluster.getHistory(0).clear();
        cluster.forceRecovery(0);
        moveShard(nodes.subList(2, 5));
        cluster.commitEntries(0, 10);

        nodes.get(0).start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(nodes.get(0).readStoredEntries(0)).hasSize(3);
    }

    @Test
    void ignoresUnusedRecoveryPermissionWhenSurvivorReturnsEmpty() {
        cluster.getCoordinator()
                .putRecord(
                        new MetadataTable<>("recoveries", RecoveryPermission.class),
                        "0",
                        new RecoveryPermission(0, 1, List.of("node-1", "node-2")));
        cluster.commitEntries(0, 3);
        nodes.forEach(TestNode::kill);
        nodes.get(0).eraseDisk();
        nodes.get(0).start();
        cluster.runFor(Duration.ofSeconds(10));

        nodes.forEach(TestNode::start);

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(4);
        assertThat(cluster.getRecord(0).recoveryEpoch()).isZero();
    }

    private void moveShard(List<TestNode> replicas) {
        cluster.setPlan(0, replicas.get(0), replicas);
        cluster.waitUntil("the move", cluster::isSettled);
        cluster.commitEntries(0, 2);
    }

    private void restartWithRecord(ShardRecord record) {
        nodes.forEach(TestNode::kill);
        cluster.getCoordinator().putRecord(MetadataTable.SHARDS, "0", record);
        cluster.setPlan(0, nodes.get(0), oldNodes);
        nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(20));
    }
}
