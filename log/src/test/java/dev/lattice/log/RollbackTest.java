package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine returns to a snapshot that includes its crash marker. Node 0 owns the shard, and node 2 lacks the entries. */
class RollbackTest {
    private final LogCluster cluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);
    private final TestNode lagging = cluster.getNode(2);

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void coordinatorsExposeRollbackThatOnlyDeadNodeHasSeen(int restoredIndex, boolean laggingPaused) {
        TestNode restored = cluster.getNode(restoredIndex);
        TestNode dead = cluster.getNode(1 - restoredIndex);
        Runnable restoreSnapshot = restored.saveDiskAndMarker();
        if (laggingPaused) {
            lagging.getProcess().pause();
        } else {
            lagging.kill();
        }
        cluster.runFor(Duration.ofMillis(100));
        cluster.commitEntries(0, 1);
        // A silent replica is noticed within two ticks, and a dead one at the commit.
        cluster.runFor(Duration.ofMillis(laggingPaused ? 200 : 0));
        cluster.getNodes().forEach(TestNode::kill);
        cluster.runFor(Duration.ofMillis(100));
        restoreSnapshot.run();
        restored.start();
        lagging.start();
        assertShardWaitsFor(dead);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void peerExposesRollbackThatCoordinatorsHaveNotSeen(int restoredIndex) {
        TestNode restored = cluster.getNode(restoredIndex);
        TestNode witness = cluster.getNode(1 - restoredIndex);
        cluster.getNetwork().partitionHosts(witness.getNodeId(), SimulatedCoordinator.HOST);
        cluster.getNetwork().partitionHosts(lagging.getNodeId(), SimulatedCoordinator.HOST);
        Runnable restoreSnapshot = restored.saveDiskAndMarker();
        cluster.commitEntries(0, 3);
        cluster.runFor(Duration.ofMillis(200));
        restoreSnapshot.run();
        restored.enableSupervisor();
        restored.start();
        cluster.waitUntil("the exit", () -> restored.getRestartCount() == 1);
        cluster.getNetwork().healPartitions();
        cluster.assertReplicasConverge();
        assertThat(restored.getRestartCount()).isEqualTo(1);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(4);
    }

    /** No witness is left: the coordinators were down during the commit, and its other replica is dead. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void restartFromSnapshotLosesNothingWithoutAnyWitness(int restoredIndex) {
        TestNode restored = cluster.getNode(restoredIndex);
        lagging.stopAndWait();
        cluster.getCoordinator().setAvailable(false);
        Runnable restoreSnapshot = restored.saveDiskAndMarker();
        cluster.commitEntries(0, 1);
        cluster.getNodes().forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(10));
        cluster.getCoordinator().setAvailable(true);

        restoreSnapshot.run();
        restored.start();
        lagging.start();

        assertShardWaitsFor(cluster.getNode(1 - restoredIndex));
    }

    /** The owner appends before it can notice anything, so its counters pass the witnessed ones again. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 50", "1, 0"})
    void resumedProcessExitsAndKeepsNothingThatItWroteMeanwhile(int restoredIndex, int appendCount) {
        TestNode restored = cluster.getNode(restoredIndex);
        TestNode dead = cluster.getNode(1 - restoredIndex);
        Runnable restoreSnapshot = restored.saveMachine();
        lagging.stopAndWait();
        cluster.runFor(Duration.ofMillis(100));
        cluster.commitEntries(0, 1);
        cluster.getNodes().forEach(TestNode::kill);
        cluster.runFor(Duration.ofMillis(100));

        cluster.getNetwork().partitionHosts(restored.getNodeId(), SimulatedCoordinator.HOST);
        restoreSnapshot.run();
        restored.enableSupervisor();
        appendEntries(restored, appendCount);
        lagging.start();
        cluster.waitUntil("the exit", () -> restored.getRestartCount() == 1);
        cluster.getNetwork().healPartitions();
        assertShardWaitsFor(dead);
    }

    /** Every replica has the entry, so nobody has told the coordinators. A second entry at its index would look equal. */
    @Test
    void resumedOwnerDoesNotReuseIndexOfItsEpoch() {
        TestNode owner = cluster.getNode(0);
        cluster.getCoordinator().setAvailable(false);
        Runnable restoreSnapshot = owner.saveMachine();
        cluster.commitEntries(0, 1);
        cluster.runFor(Duration.ofMillis(5));
        cluster.isolateNode(owner);
        restoreSnapshot.run();
        owner.enableSupervisor();
        appendEntries(owner, 50);
        cluster.getNetwork().healPartitions();
        cluster.waitUntil("the exit", () -> owner.getRestartCount() == 1);
        cluster.getCoordinator().setAvailable(true);
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(2);
    }

    /** The lagging replica has kept running, so it knows nothing until it reads the coordinators for its new link. */
    @Test
    void newLinkWaitsForSlowCoordinators() {
        TestNode owner = cluster.getNode(0);
        cluster.isolateNode(lagging);
        cluster.runFor(Duration.ofSeconds(10));
        Runnable restoreSnapshot = owner.saveMachine();
        cluster.commitEntries(0, 1);
        owner.kill();
        cluster.getNode(1).kill();
        cluster.runFor(Duration.ofMillis(100));

        cluster.getNetwork().impairHost(SimulatedCoordinator.HOST, Duration.ofSeconds(3), 0);
        restoreSnapshot.run();
        owner.enableSupervisor();
        appendEntries(owner, 1);
        cluster.getNetwork().healPartitions();
        cluster.waitUntil("the exit", () -> owner.getRestartCount() == 1);
        cluster.getNetwork().impairHost(SimulatedCoordinator.HOST, Duration.ZERO, 0);
        assertShardWaitsFor(cluster.getNode(1));
    }

    @Test
    void publishesNothingWhileAllReplicasKeepUp() {
        long publicationCount = countPublications();
        cluster.startLoad(Duration.ofMillis(2));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(countPublications()).isEqualTo(publicationCount);
    }

    @Test
    void limitsPublicationsWhileReplicaIsDown() {
        lagging.kill();
        cluster.startLoad(Duration.ofMillis(2));
        cluster.runFor(Duration.ofSeconds(2));
        long publicationCount = countPublications();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(countPublications() - publicationCount).isBetween(49L, 51L);
    }

    @Test
    void linksReopenWithoutCoordinators() {
        cluster.getCoordinator().setAvailable(false);
        cluster.getNetwork().resetConnections("node-0", 1);
        cluster.runFor(Duration.ofMillis(100));
        cluster.commitEntries(0, 3);
    }

    private void appendEntries(TestNode node, int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            assertThat(node.getUser().tryAppend(0, 20)).isPresent();
            cluster.runFor(Duration.ofMillis(3));
        }
    }

    private long countPublications() {
        return cluster.getNode(0).getCount("witness.publications");
    }

    private void assertShardWaitsFor(TestNode dead) {
        cluster.startLoad(Duration.ofMillis(100));
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(cluster.isServed(0)).isFalse();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(1);
        dead.start();
        cluster.assertReplicasConverge();
    }
}
