package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.ArrayList;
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

    /** Its idle writes pass the witnessed counter, and its crash marker agrees with its disk. */
    @Test
    void followerThatCrashesAfterUnnoticedRollbackDoesNotCount() {
        TestNode restored = cluster.getNode(1);
        lagging.stopAndWait();
        Runnable restoreSnapshot = restored.saveMachine();
        cluster.commitEntries(0, 1);
        cluster.getNodes().forEach(TestNode::kill);
        cluster.getCoordinator().setAvailable(false);
        restoreSnapshot.run();
        cluster.runFor(Duration.ofSeconds(10));
        restored.kill();
        cluster.getCoordinator().setAvailable(true);

        restored.start();
        lagging.start();

        assertShardWaitsFor(cluster.getNode(0));
    }

    /** The owner appends before it can notice anything, so its counters pass the witnessed ones again. */
    @ParameterizedTest
    @CsvSource({
        "0, 0, true",
        "0, 1, true",
        "0, 50, true",
        "1, 0, true",
        "0, 0, false",
        "0, 1, false",
        "0, 50, false",
        "1, 0, false"
    })
    void resumedProcessExitsAndKeepsNothingThatItWroteMeanwhile(
            int restoredIndex, int appendCount, boolean laggingKilled) {
        TestNode restored = cluster.getNode(restoredIndex);
        TestNode dead = cluster.getNode(1 - restoredIndex);
        Runnable restoreSnapshot = restored.saveMachine();
        if (laggingKilled) {
            lagging.kill();
        } else {
            lagging.stopAndWait();
        }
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

    /** The other holder of the entry dies in the event that commits it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void resumedProcessIsExposedAlthoughItsWitnessDiesAtTheCommit(int restoredIndex) {
        TestNode restored = cluster.getNode(restoredIndex);
        TestNode dead = cluster.getNode(1 - restoredIndex);
        cluster.isolateNode(lagging);
        Runnable restoreSnapshot = restored.saveMachine();
        assertThat(cluster.getNode(0).getUser().tryAppend(0, 20)).isPresent();
        assertThat(cluster.getSimulation()
                        .runUntil(() -> cluster.getHistory(0).getEntryCount() == 1, Duration.ofSeconds(1)))
                .isTrue();
        restored.kill();
        dead.kill();
        cluster.runFor(Duration.ofSeconds(10));

        restoreSnapshot.run();
        restored.enableSupervisor();
        cluster.getNetwork().healPartitions();

        assertShardWaitsFor(dead);
    }

    /** The owner could lose the entry in a crash, and then form a quorum with a follower that was rolled back. */
    @Test
    void commitThatOwnersDiskLacksWaitsForCoordinators() {
        cluster.getCoordinator().setAvailable(false);
        cluster.getNode(0).getDisk().setStalled(true);
        appendEntries(cluster.getNode(0), 1);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getHistory(0).getEntryCount()).isZero();

        cluster.getCoordinator().setAvailable(true);
        cluster.waitUntil("the commit", () -> cluster.getHistory(0).getEntryCount() == 1);
    }

    @Test
    void twoSidesOfForkWaitForThirdReplica() {
        TestNode owner = cluster.getNode(0);
        Runnable restoreSnapshot = owner.saveMachine();
        cluster.commitEntries(0, 1);
        cluster.getNodes().forEach(TestNode::kill);
        restoreSnapshot.run();
        appendEntries(owner, 50);
        owner.kill();

        owner.start();
        cluster.getNode(1).start();
        assertShardWaitsFor(lagging);
    }

    @Test
    void commitWaitsWhileOneReplicaAndCoordinatorsAreDown() {
        lagging.stopAndWait();
        cluster.getCoordinator().setAvailable(false);

        appendEntries(cluster.getNode(0), 1);
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(cluster.getHistory(0).getEntryCount()).isZero();
        cluster.getCoordinator().setAvailable(true);
        cluster.waitUntil("the commit", () -> cluster.getHistory(0).getEntryCount() == 1);
    }

    @Test
    void ownerThatIsCutOffFromOneReplicaAndCoordinatorsIsReplaced() {
        cluster.startLoad(Duration.ofMillis(20));

        cluster.partitionNodes(cluster.getNode(0), lagging);
        cluster.getNetwork().partitionHosts("node-0", SimulatedCoordinator.HOST);

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(20))).isLessThan(Duration.ofSeconds(8));
    }

    @Test
    void resumedOwnerSendsNothingWhileCoordinatorsAndItsWitnessAreDown() {
        TestNode owner = cluster.getNode(0);
        cluster.isolateNode(lagging);
        Runnable restoreSnapshot = owner.saveMachine();
        cluster.commitEntries(0, 1);
        owner.kill();
        cluster.getNode(1).kill();
        cluster.getCoordinator().setAvailable(false);
        cluster.runFor(Duration.ofSeconds(10));

        restoreSnapshot.run();
        owner.enableSupervisor();
        appendEntries(owner, 1);
        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(lagging.readDisk().replicas().get(0).tail().getLastIndex()).isEqualTo(1);
        cluster.getCoordinator().setAvailable(true);
        assertShardWaitsFor(cluster.getNode(1));
    }

    /** With {@code applied}, the committed entries have left every replica's memory. */
    @ParameterizedTest
    @CsvSource({
        "1, false, false", "2, false, false", "50, false, false", "2, false, true", "50, false, true",
        "1, true, false", "2, true, false", "50, true, false", "2, true, true", "50, true, true"
    })
    void resumedOwnerThatCrashesBeforeItReachesAnyNodeKeepsNothingThatItWroteMeanwhile(
            int appendCount, boolean partial, boolean applied) {
        TestNode owner = cluster.getNode(0);
        Runnable restoreSnapshot = owner.saveMachine();
        if (partial) {
            lagging.kill();
        }
        cluster.commitEntries(0, 2);
        cluster.runFor(Duration.ofSeconds(applied ? 3 : 0));
        cluster.getCoordinator().setAvailable(false);
        cluster.getNodes().forEach(TestNode::kill);
        restoreSnapshot.run();
        appendEntries(owner, appendCount);
        cluster.runFor(Duration.ofSeconds(10));
        owner.kill();

        cluster.getCoordinator().setAvailable(true);
        owner.enableSupervisor();
        cluster.getNodes().forEach(TestNode::start);
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(3);
    }

    /** The followers have crashed before they could publish what they had witnessed, so no handshake exposes the owner. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 50})
    void resumedOwnerExitsWhenFollowerHasOtherEntriesOfItsEpoch(int appendCount) {
        TestNode owner = cluster.getNode(0);
        Runnable restoreSnapshot = owner.saveMachine();
        cluster.commitEntries(0, 1);
        cluster.getNodes().forEach(TestNode::cutPower);
        restoreSnapshot.run();
        owner.enableSupervisor();
        appendEntries(owner, appendCount);

        cluster.getNodes().forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(2);
    }

    /** Their link has no new handshake. A restored owner replicates other entries to the lagging replica through it. */
    @ParameterizedTest
    @CsvSource({"1, 0", "0, 1", "0, 50"})
    void resumedProcessAndSuspendedPeerDoNotReplaceCommit(int restoredIndex, int appendCount) {
        TestNode restored = cluster.getNode(restoredIndex);
        TestNode dead = cluster.getNode(1 - restoredIndex);
        cluster.isolateNode(lagging);
        Runnable restoreSnapshot = saveMachineWhileSuspended(restored, lagging);
        cluster.commitEntries(0, 1);
        dead.kill();

        restoreSnapshot.run();
        appendEntries(restored, appendCount);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.findOwner(0)).isEmpty();

        restored.enableSupervisor();
        cluster.getNetwork().healPartitions();
        assertShardWaitsFor(dead);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(2);
    }

    @Test
    void suspendedOwnerNeitherCommitsNorReadsThroughFollowerThatForgotItsPromise() {
        TestNode owner = cluster.getNode(0);
        cluster.getNetwork().partitionHosts(owner.getNodeId(), SimulatedCoordinator.HOST);
        cluster.isolateNode(owner);
        Runnable restoreSnapshot = saveMachineWhileSuspended(cluster.getNode(1), owner);
        cluster.commitEntries(0, 1);
        lagging.kill();

        restoreSnapshot.run();
        var confirmations = new ArrayList<Boolean>();
        owner.getUser().confirmEpoch(0, confirmations::add);
        cluster.getNetwork().unblockRoute(owner.getNodeId(), SimulatedCoordinator.HOST);
        cluster.getNetwork().unblockRoute(SimulatedCoordinator.HOST, owner.getNodeId());
        appendEntries(owner, 1);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(confirmations).containsExactly(false);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(1);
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
        assertThat(countPublications() - publicationCount).isBetween(249L, 251L);
    }

    @Test
    void linksReopenWithoutCoordinators() {
        cluster.getCoordinator().setAvailable(false);
        cluster.getNetwork().resetConnections("node-0", 1);
        cluster.runFor(Duration.ofMillis(100));
        cluster.commitEntries(0, 3);
    }

    /** Returns an action that resumes both machines, which then reach only each other, and {@link #lagging} the coordinators. */
    private Runnable saveMachineWhileSuspended(TestNode restored, TestNode suspended) {
        suspended.getProcess().pause();
        cluster.getNetwork().suspendConnections(restored.getNodeId(), suspended.getNodeId());
        Runnable restoreSnapshot = restored.saveMachine();
        return () -> {
            cluster.getNodes().stream()
                    .filter(node -> !node.isRunning())
                    .forEach(node -> cluster.getNetwork().resetConnections(node.getNodeId(), 1));
            cluster.getNetwork().partitionHosts(restored.getNodeId(), SimulatedCoordinator.HOST);
            restoreSnapshot.run();
            suspended.getProcess().resume();
            cluster.getNetwork().unblockRoute(restored.getNodeId(), suspended.getNodeId());
            cluster.getNetwork().unblockRoute(suspended.getNodeId(), restored.getNodeId());
        };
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
