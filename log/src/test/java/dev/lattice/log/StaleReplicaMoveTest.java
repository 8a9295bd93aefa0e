package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard moves from nodes 0 to 2, and node 0 owns it. See journal/bugs/move-counts-two-stale-replicas.md. */
class StaleReplicaMoveTest {
    private final LogCluster cluster = LogCluster.startCluster(7, 1, LogCluster.COMPACTING);
    private final List<TestNode> nodes = cluster.getNodes();
    private final TestNode owner = nodes.get(0);

    @BeforeEach
    void commitEntries() {
        cluster.commitEntries(0, 10);
    }

    @Test
    void servesShardAfterPowerLossAtStartOfMove() {
        cutPowerAtStartOfMove();
        nodes.forEach(TestNode::start);

        assertShardIsServed();
    }

    @Test
    @ExpectedToFail(
            value = "JH3: a takeover counts the stale disks of both replica sets together",
            withExceptions = AssertionError.class)
    void servesShardAfterPowerLossAtStartOfMoveAndOneLostDisk() {
        cutPowerAtStartOfMove();
        nodes.get(2).eraseDisk();
        nodes.forEach(TestNode::start);

        assertShardIsServed();
    }

    @Test
    void servesShardIfJointRecordIsStoredAfterMoveWasCancelled() {
        storeJointRecordAfterNewPlan(nodes.subList(0, 3));

        assertShardIsServed();
    }

    @Test
    @ExpectedToFail(
            value =
                    "JH2: the owner aborts only the latest move that it attempted, and a takeover counts two stale disks",
            withExceptions = AssertionError.class)
    void servesShardIfJointRecordIsStoredAfterAnotherMoveWasPlanned() {
        storeJointRecordAfterNewPlan(List.of(owner, nodes.get(5), nodes.get(6)));

        assertShardIsServed();
    }

    /** The owner's write for a move to nodes 3 and 4 times out, and takes effect once those have deleted their copies. */
    private void storeJointRecordAfterNewPlan(List<TestNode> newTargetNodes) {
        List<TestNode> firstTargetNodes = List.of(owner, nodes.get(3), nodes.get(4));
        ShardRecord record = cluster.getRecord(0);
        cluster.getNetwork().blockRoute(owner.getNodeId(), SimulatedCoordinator.HOST);
        cluster.setPlan(0, owner, firstTargetNodes);
        runUntil("the copies", () -> countCopies(3, 4) == 2);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.setPlan(0, owner, newTargetNodes);
        runUntil("the deletions", () -> countCopies(3, 4) == 0);
        cluster.runFor(Duration.ofSeconds(5));
        var jointRecord = new ShardRecord(
                0, record.epoch() + 1, record.owner(), record.replicas(), LogCluster.listNodeIds(firstTargetNodes), 0);
        cluster.getCoordinator().putRecord(MetadataTable.SHARDS, "0", jointRecord);
        cluster.getNetwork().healPartitions();
    }

    private long countCopies(int... nodeIndexes) {
        return IntStream.of(nodeIndexes)
                .filter(index -> nodes.get(index).getLog().getCommitIndex(0) > 0)
                .count();
    }

    /** The owner's write of the joint record takes effect only after the new replica has restarted. */
    private void cutPowerAtStartOfMove() {
        var earlierRecords = Map.copyOf(cluster.getCoordinator().getRecords(MetadataTable.SHARDS));
        cluster.setPlan(0, owner, List.of(owner, nodes.get(1), nodes.get(3)));
        runUntil("the joint record", () -> !cluster.getRecord(0).nextReplicas().isEmpty());
        ShardRecord jointRecord = cluster.getRecord(0);
        nodes.forEach(TestNode::cutPower);
        cluster.getCoordinator().rollBackTable(MetadataTable.SHARDS, earlierRecords);
        nodes.get(3).start();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getCoordinator().putRecord(MetadataTable.SHARDS, "0", jointRecord);
    }

    /** Throws no {@link AssertionError}, so that a failed setup does not count as the expected failure. */
    private void runUntil(String description, BooleanSupplier condition) {
        if (!cluster.getSimulation().runUntil(condition, Duration.ofSeconds(30))) {
            throw new IllegalStateException("Timed out waiting for " + description);
        }
    }

    private void assertShardIsServed() {
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(cluster.findOwner(0))
                .as("the owner of record=%s", cluster.getRecord(0))
                .isPresent();
    }
}
