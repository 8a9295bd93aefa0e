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
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * The coordinators lose a step of a move, and store a write that was decided before it. A test delays such a write by
 * storing it early, undoing it, and later returning to its snapshot. The harness fails if two histories are served.
 */
class LostMoveTest {
    private final LogCluster cluster = LogCluster.startCluster(6, 1, LogCluster.COMPACTING);
    private final SimulatedCoordinator coordinator = cluster.getCoordinator();
    private final List<TestNode> nodes = cluster.getNodes();
    private final List<TestNode> oldNodes = nodes.subList(0, 3);
    private final List<TestNode> newNodes = nodes.subList(3, 6);
    private final TestNode owner = nodes.get(0);
    private final TestNode claimant = nodes.get(1);
    private final TestNode voter = nodes.get(2);

    @Test
    void claimOfJointRecordNeedsNextReplicasAlthoughTheyHaveVoted() {
        List<TestNode> nextNodes = nodes.subList(2, 5);
        cluster.setPlan(0, nodes.get(4), nextNodes);
        Runnable restoreJointRecord =
                waitForWrite(record -> !record.nextReplicas().isEmpty(), () -> {});
        Runnable restoreFinalRecord =
                waitForWrite(record -> record.nextReplicas().isEmpty(), () -> {
                    List.of(owner, nodes.get(4)).forEach(TestNode::kill);
                    nodes.subList(2, 4).forEach(this::partitionFromCoordinators);
                });
        restoreJointRecord.run();
        Runnable storeClaim = waitForWrite(record -> true, claimant.getProcess()::pause);
        restoreFinalRecord.run();
        cluster.getNetwork().healPartitions();
        cluster.commitEntries(0, 3);

        nextNodes.forEach(TestNode::kill);
        storeClaim.run();
        owner.start();
        cluster.runFor(Duration.ofSeconds(1));
        claimant.getProcess().resume();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.isServed(0)).isFalse();
    }

    @Test
    void replicaThatPromisedEpochToAnotherOwnerSupportsNoClaim() {
        Runnable restoreFirstRecord = coordinator.takeSnapshot();
        cluster.isolateNode(owner);
        nodes.stream().filter(node -> node != claimant).forEach(this::partitionFromCoordinators);
        Runnable storeClaim = waitForWrite(record -> true, claimant.getProcess()::pause);
        restoreFirstRecord.run();
        cluster.getNetwork().healPartitions();
        partitionFromCoordinators(voter);
        cluster.setPlan(0, newNodes.get(0), newNodes);
        waitForWrite(record -> !record.replicas().contains(owner.getNodeId()), () -> {
            owner.kill();
            voter.kill();
        });
        cluster.commitEntries(0, 3);

        newNodes.forEach(TestNode::kill);
        storeClaim.run();
        cluster.getNetwork().healPartitions();
        cluster.getNetwork().resetConnections(claimant.getNodeId(), 1);
        voter.start();
        claimant.getProcess().resume();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.isServed(0)).isFalse();
    }

    @Test
    void ownerThatTriedToCancelMoveNeverFinishesIt() {
        // The joint epoch then serves before the write that cancels it arrives.
        cluster.getNetwork().impairHost(SimulatedCoordinator.HOST, Duration.ofMillis(200), 0);
        cluster.setPlan(0, newNodes.get(0), newNodes);
        Runnable restoreJointRecord = waitForWrite(record -> true, () -> cluster.setPlan(0, owner, oldNodes));
        waitForWrite(record -> true, () -> {
            owner.getProcess().pause();
            partitionFromCoordinators(owner);
            cluster.isolateNode(owner);
        });
        assertThat(cluster.getHistory(0).getServedEpoch()).isEqualTo(2);
        cluster.setPlan(0, claimant, oldNodes);
        cluster.waitUntil("the failover", () -> claimant.isServing(0));
        cluster.getNetwork().impairHost(SimulatedCoordinator.HOST, Duration.ZERO, 0);

        cluster.getNetwork().healPartitions();
        List.of(claimant, voter).forEach(node -> cluster.partitionNodes(owner, node));
        restoreJointRecord.run();
        cluster.setPlan(0, newNodes.get(0), newNodes);
        owner.getProcess().resume();
        waitForWrite(record -> true, () -> {});

        assertThat(cluster.getRecord(0).replicas()).isEqualTo(LogCluster.listNodeIds(oldNodes));
    }

    @Test
    void abortWithoutVotesSkipsNoEpoch() {
        cluster.setPlan(0, newNodes.get(0), newNodes);
        waitForWrite(record -> true, () -> newNodes.forEach(TestNode::kill));
        long jointEpoch = cluster.getRecord(0).epoch();

        waitForWrite(record -> true, () -> {});

        assertThat(cluster.getRecord(0))
                .isEqualTo(new ShardRecord(
                        0, jointEpoch + 1, owner.getNodeId(), LogCluster.listNodeIds(oldNodes), List.of(), 0));
    }

    /** Runs {@code action} at the next matching write, and returns an action that restores the coordinators to just before it ran. */
    private Runnable waitForWrite(Predicate<ShardRecord> isExpected, Runnable action) {
        var snapshots = new ArrayList<Runnable>();
        coordinator.addWriteListener(MetadataTable.SHARDS, record -> {
            if (snapshots.isEmpty() && isExpected.test(record)) {
                snapshots.add(coordinator.takeSnapshot());
                action.run();
            }
        });
        assertThat(cluster.getSimulation().runUntil(() -> !snapshots.isEmpty(), Duration.ofSeconds(60)))
                .as("the write")
                .isTrue();
        return snapshots.get(0);
    }

    private void partitionFromCoordinators(TestNode node) {
        cluster.getNetwork().partitionHosts(node.getNodeId(), SimulatedCoordinator.HOST);
    }
}
