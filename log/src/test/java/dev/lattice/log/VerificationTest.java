package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.Verification;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old and empty disks. {@code owner} and {@code follower} commit entries that {@code lagging} may lack. */
class VerificationTest {
    private final LogCluster cluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);
    private final TestNode owner = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(1);
    private final TestNode lagging = cluster.getNode(2);

    @Test
    void emptyDiskDoesNotVote() {
        commitWithoutLaggingReplica();
        follower.eraseDisk();

        assertShardWaitsForOwner();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDiskDoesNotVote(boolean powerLost) {
        SimulatedDisk backup = follower.createBackup();
        commitWithoutLaggingReplica();
        if (powerLost) {
            follower.cutPower();
        }
        follower.restoreDisk(backup);

        assertShardWaitsForOwner();
    }

    @Test
    void provenDiskDoesNotClearEarlierMark() {
        commitWithoutLaggingReplica();
        follower.cutPower();
        follower.start();
        cluster.waitUntil("the restart", follower::isActive);
        follower.stopAndWait();

        assertShardWaitsForOwner();
    }

    @Test
    void crashMarkerLetsReplicaCount() {
        commitWithoutLaggingReplica();
        follower.kill();

        assertShardRecoversWithoutOwner();
    }

    @Test
    void cleanShutdownProvesDiskCurrentAfterReboot() {
        commitWithoutLaggingReplica();
        follower.stop();
        cluster.waitUntil("the shutdown", () -> !follower.isRunning());
        assertThat(follower.getCrashMarker().readPosition()).isEmpty();
        follower.cutPower();

        assertShardRecoversWithoutOwner();
    }

    @Test
    void marksReplicasBeforeRaisingIncarnation() {
        follower.cutPower();
        follower.getDisk().setMaxDelay(Duration.ofMillis(500));
        follower.start();

        cluster.waitUntil(
                "the registration",
                () -> cluster.readRecord(MetadataTable.NODES, "node-1").incarnation() == 2);

        assertThat(follower.readDisk().replicas().get(0).state().verification()).isEqualTo(Verification.UNVERIFIED);
    }

    @Test
    void oldDiskDoesNotAcceptOwnerThatItHadFenced() {
        SimulatedDisk backup = follower.createBackup();
        cluster.isolateNode(owner);
        cluster.getNetwork().partitionHosts("node-0", SimulatedCoordinator.HOST);
        cluster.setPlan(0, lagging, cluster.getNodes());
        cluster.waitUntil("the failover", () -> lagging.isServing(0));
        cluster.commitEntries(0, 3);

        follower.restoreDisk(backup);
        follower.start();
        cluster.getNetwork().healPartitions();
        cluster.getNetwork().partitionHosts("node-0", SimulatedCoordinator.HOST);
        cluster.isolateNode(lagging);
        var staleEntry = owner.getUser().tryAppend(0, 20).orElseThrow();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(owner.isServing(0)).isFalse();
        assertThat(cluster.getHistory(0).getEntries()).doesNotContain(staleEntry);
    }

    @Test
    void acknowledgementsOfUnverifiedReplicaDoNotCount() {
        restartFollowerBehindUncommittedEntries();

        cluster.waitUntil("the first commit", () -> cluster.getHistory(0).getEntryCount() > 0);

        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(100);
    }

    @Test
    void replicaIsVerifiedOnlyOnceItHoldsUncommittedEntriesToo() {
        restartFollowerBehindUncommittedEntries();
        cluster.waitUntil("the verification", follower::isVerified);

        owner.kill();
        cluster.getNetwork().healPartitions();
        cluster.waitUntil("the failover", () -> cluster.isServed(0));

        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(100);
    }

    @Test
    void entriesOfEarlierEpochCommitOnlyWithEpochStartEntry() {
        lagging.kill();
        cluster.isolateNode(owner);
        assertThat(owner.getUser().tryAppend(0, 1 << 20)).isPresent();
        cluster.waitUntil("the loss of the quorum", () -> !owner.getLog().hasQuorum(0));
        owner.stopAndWait();
        cluster.getNetwork().resetConnections(owner.getNodeId(), 1);
        cluster.getNetwork().healPartitions();
        // The large entry fills the link, so it is acknowledged before the epoch-start entry is sent.
        cluster.getNetwork().setSendBufferBytes(500);
        cluster.getNetwork().setDelayRange(Duration.ofMillis(10), Duration.ofMillis(10));
        cluster.getNetwork().partitionHosts(follower.getNodeId(), SimulatedCoordinator.HOST);
        owner.start();
        Supplier<LogPosition> readFollowerPosition =
                () -> follower.readDisk().replicas().get(0).tail().getLastPosition();
        assertThat(cluster.getSimulation()
                        .runUntil(() -> readFollowerPosition.get().index() > 1, Duration.ofSeconds(5)))
                .isTrue();
        follower.getDisk().setStalled(true);
        cluster.runFor(Duration.ofMillis(500));

        assertThat(readFollowerPosition.get()).isEqualTo(new LogPosition(1, 2));
        assertThat(owner.isServing(0)).isFalse();

        follower.getDisk().setStalled(false);
        cluster.waitUntil("the takeover", () -> owner.isServing(0));
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(1);
    }

    /** Erases the source at each moment of a takeover, including between its answer and the fetch of its log. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10, 15, 20, 25, 30, 35, 40, 50, 60})
    void takeoverDoesNotProceedWithoutReportedLog(int eraseDelayMillis) {
        cluster.getNetwork().blockRoute("node-0", "node-2");
        cluster.commitEntries(0, 3);
        cluster.getNetwork().setDelayRange(Duration.ofMillis(10), Duration.ofMillis(10));
        cluster.getNetwork().partitionHosts("node-1", SimulatedCoordinator.HOST);
        owner.getProcess().pause();
        cluster.waitUntil("the catch-up and claim", () -> cluster.getRecord(0).epoch() == 2);
        cluster.runFor(Duration.ofMillis(eraseDelayMillis));

        follower.eraseDisk();
        owner.kill();
        follower.start();
        cluster.getNetwork().healPartitions();
        cluster.getNetwork().blockRoute("node-0", "node-2");
        cluster.runFor(Duration.ofSeconds(5));
        owner.start();
        cluster.getNetwork().healPartitions();

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(4);
    }

    @Test
    void startsAfterTotalPowerLossOnlyWithEveryReplica() {
        commitWithoutLaggingReplica();
        cluster.getNodes().forEach(TestNode::cutPower);
        follower.eraseDisk();
        lagging.start();

        assertShardWaitsForOwner();
    }

    @Test
    void twoEmptyDisksNeedForcedRecovery() {
        cluster.commitEntries(0, 3);
        cluster.getNodes().forEach(TestNode::cutPower);
        owner.eraseDisk();
        follower.eraseDisk();
        cluster.getNodes().forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.isServed(0)).isFalse();

        cluster.forceRecovery(0);

        cluster.assertReplicasConverge();
    }

    @Test
    void recoveryEpochSurvivesFailoverAndHandover() {
        commitWithoutLaggingReplica();
        follower.kill();
        cluster.getNetwork().healPartitions();
        cluster.getHistory(0).clear();
        cluster.forceRecovery(0);
        cluster.waitUntil("the forced recovery", () -> lagging.isServing(0));
        assertThat(cluster.getHistory(0).getEntryCount()).isZero();
        assertThat(lagging.getLog().getRecoveryEpoch(0)).isEqualTo(1025);

        owner.start();
        follower.start();
        cluster.assertReplicasConverge();
        owner.kill();
        cluster.commitEntries(0, 1);

        assertThat(cluster.findOwner(0).orElseThrow().getLog().getRecoveryEpoch(0))
                .isEqualTo(1025);
    }

    @Test
    void forcedRecoveryLosesNothingWhenEveryReplicaReportsCorruption() {
        cluster.commitEntries(0, 3);
        cluster.getNodes()
                .forEach(node -> node.getProcess().execute(() -> node.getLog().reportCorruption(0)));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.isServed(0)).isFalse();

        cluster.forceRecovery(0);

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(4);
    }

    @Test
    void keepsLastCopyOfEntriesThatTwoOldDisksHaveLost() {
        createDivergedReplica();

        assertThat(owner.readStoredEntries(0)).hasSize(3);
        assertThat(owner.isVerified()).isFalse();
    }

    @Test
    void divergedReplicaCatchesUpAgainAfterForcedRecoveryFromIt() {
        createDivergedReplica();
        follower.eraseDisk();
        lagging.eraseDisk();
        cluster.getHistory(0).clear();
        cluster.forceRecovery(0);
        cluster.getNodes().forEach(TestNode::start);
        cluster.assertReplicasConverge();

        cluster.isolateNode(owner);
        cluster.runFor(Duration.ofSeconds(10));
        cluster.commitEntries(0, 5);
        cluster.runFor(Duration.ofSeconds(15));
        cluster.getNetwork().healPartitions();

        cluster.assertReplicasConverge();
    }

    private void createDivergedReplica() {
        SimulatedDisk followerBackup = follower.createBackup();
        SimulatedDisk laggingBackup = lagging.createBackup();
        cluster.commitEntries(0, 3);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getNodes().forEach(TestNode::cutPower);
        follower.restoreDisk(followerBackup);
        lagging.restoreDisk(laggingBackup);
        SimulatedDisk lastCopy = owner.createBackup();
        owner.eraseDisk();
        cluster.getHistory(0).clear();
        cluster.setPlan(0, follower, cluster.getNodes());
        cluster.getNodes().forEach(TestNode::start);
        cluster.waitUntil("the takeover", cluster::isSettled);

        owner.restoreDisk(lastCopy);
        owner.start();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.commitEntries(0, 5);
        cluster.runFor(Duration.ofSeconds(15));
    }

    @Test
    void oldDiskWhoseFirstStartWasInterruptedCatchesUpWithoutExit() {
        SimulatedDisk backup = follower.createBackup();
        cluster.commitEntries(0, 30);
        cluster.getNetwork().partitionHosts("node-0", SimulatedCoordinator.HOST);
        follower.restoreDisk(backup);
        follower.start();
        assertThat(cluster.getSimulation()
                        .runUntil(
                                () -> cluster.readRecord(MetadataTable.NODES, "node-1")
                                                .incarnation()
                                        == 2,
                                Duration.ofSeconds(5)))
                .isTrue();
        follower.kill();

        follower.start();

        cluster.waitUntil("the verification", follower::isVerified);
    }

    @Test
    void refusesDiskOfAnotherNode() {
        follower.restoreDisk(owner.createBackup());
        follower.start();

        assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(1)))
                .hasMessageContaining("belongs to nodeId=node-0");
    }

    /** Leaves the owner with 100 uncommitted entries, which reach the restarted follower a few at a time. */
    private void restartFollowerBehindUncommittedEntries() {
        cluster.isolateNode(lagging);
        follower.cutPower();
        for (int count = 0; count < 100; count++) {
            assertThat(owner.getUser().tryAppend(0, 20_000)).isPresent();
        }
        cluster.getNetwork().setSendBufferBytes(500);
        cluster.getNetwork().setDelayRange(Duration.ofMillis(10), Duration.ofMillis(10));
        follower.start();
    }

    private void commitWithoutLaggingReplica() {
        cluster.isolateNode(lagging);
        cluster.commitEntries(0, 3);
        cluster.runFor(Duration.ofSeconds(7));
        owner.kill();
    }

    private void assertShardWaitsForOwner() {
        follower.start();
        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(cluster.getRecord(0).epoch()).isEqualTo(1);
        assertThat(follower.getLog().getHealth().unverifiedShards()).containsExactly(0);

        owner.start();
        cluster.assertReplicasConverge();
    }

    private void assertShardRecoversWithoutOwner() {
        follower.start();
        cluster.getNetwork().healPartitions();
        cluster.commitEntries(0, 1);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(4);
    }
}
