package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.WitnessRecord;
import dev.lattice.testkit.SimulatedCoordinator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 owns shard 0, node 1 is in sync, and node 2 is absent. Nodes 3 and 4 are no replicas, so they are the delegates. */
class DelegationTest {
    private static final Duration STEP = Duration.ofSeconds(3);

    private final LogCluster cluster = LogCluster.startCluster(5, 1, LogCluster.COMPACTING);
    private final TestNode owner = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(1);
    private final TestNode absent = cluster.getNode(2);
    private final List<TestNode> delegates = cluster.getNodes().subList(3, 5);

    @Test
    void absentReplicaCostsConstantNumberOfWritesAndNoEpoch() {
        List<Long> epochs = cluster.listEpochs();
        long publicationCount = countPublications();
        cluster.startLoad(Duration.ofMillis(2));

        absent.kill();
        cluster.runFor(Duration.ofSeconds(10));
        absent.start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(countPublications() - publicationCount).isBetween(2L, 4L);
        assertThat(hasStoredDelegation()).isFalse();
        assertThat(cluster.listEpochs()).isEqualTo(epochs);
        cluster.assertReplicasConverge();
    }

    @Test
    void lateReplicaCostsConstantNumberOfWrites() {
        long publicationCount = countPublications();
        cluster.startLoad(Duration.ofMillis(2));

        cluster.getNetwork().impairHost(absent.getNodeId(), Duration.ofMillis(150), 0);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(countPublications() - publicationCount).isLessThan(20);
        assertThat(cluster.measureLongestPause(STEP)).isLessThan(Duration.ofMillis(40));
    }

    @Test
    void commitDoesNotWaitForReplicaThatStallsJustAfterItsReturn() {
        removeReplica();
        cluster.commitEntries(0, 1);
        absent.start();
        cluster.waitUntil(
                "the return",
                () -> absent.isVerified()
                        && absent.getLog().getCommitIndex(0) == owner.getLog().getCommitIndex(0));
        cluster.runFor(Duration.ofMillis(200));
        absent.getProcess().pause();

        assertThat(owner.getUser().tryAppend(0, 20)).isPresent();
        cluster.runFor(Duration.ofMillis(20));

        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(2);
    }

    @Test
    void commitDoesNotWaitForDegradedReplica() {
        owner.getLog().setDegradedNodes(List.of(absent.getNodeId()));
        absent.getProcess().pause();

        assertThat(owner.getUser().tryAppend(0, 20)).isPresent();
        cluster.runFor(Duration.ofMillis(20));

        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(1);
    }

    @Test
    void distantReplicaThatIsLateByOneRoundTripNeedsNoWitness() {
        cluster.getNetwork().impairHost(absent.getNodeId(), Duration.ofMillis(20), 0);
        cluster.getNetwork().resetConnections(absent.getNodeId(), 1);
        cluster.runFor(Duration.ofSeconds(10));
        long publicationCount = countPublications();

        cluster.getNetwork().impairHost(absent.getNodeId(), Duration.ofMillis(40), 0);
        cluster.commitEntries(0, 20);

        assertThat(countPublications()).isEqualTo(publicationCount);
    }

    /** Only the in-sync follower exposes a resumed owner, so the returned replica and the delegates cannot replace it. */
    @Test
    void readNeedsInSyncFollowerWhileDelegationIsOpen() {
        removeReplica();
        absent.start();
        cluster.waitUntil(
                "the return", () -> absent.isVerified() && absent.getLog().getCommitIndex(0) > 0);
        cluster.getNetwork().impairHost(absent.getNodeId(), Duration.ofMillis(100), 0);
        cluster.startLoad(Duration.ofMillis(5));
        cluster.runFor(STEP);
        cluster.stopLoad();
        cluster.getNetwork().impairHost(absent.getNodeId(), Duration.ZERO, 0);
        cluster.runFor(Duration.ofMillis(200));
        assertThat(hasStoredDelegation()).isTrue();
        follower.getProcess().pause();

        var confirmations = new ArrayList<Boolean>();
        owner.getUser().confirmEpoch(0, confirmations::add);
        cluster.runFor(Duration.ofMillis(20));

        assertThat(confirmations).isEmpty();
        cluster.waitUntil("the confirmation after the delegation", () -> confirmations.contains(true));
    }

    @Test
    void idleShardCommitsAndReadsWithoutCoordinators() {
        removeReplica();
        cluster.getCoordinator().setAvailable(false);
        cluster.runFor(Duration.ofSeconds(20));

        cluster.commitEntries(0, 3);

        assertThat(confirmEpoch(owner)).containsExactly(true);
        cluster.startLoad(Duration.ofMillis(2));
        assertThat(cluster.measureLongestPause(Duration.ofSeconds(10))).isLessThan(Duration.ofMillis(40));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void editingContinuesWhenDelegatesFail(int failedCount, boolean paused) {
        removeReplica();
        cluster.startLoad(Duration.ofMillis(5));

        for (TestNode delegate : delegates.subList(0, failedCount)) {
            if (paused) {
                delegate.getProcess().pause();
            } else {
                delegate.kill();
            }
        }

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(10))).isLessThan(Duration.ofMillis(250));
        assertThat(hasStoredDelegation()).isEqualTo(failedCount == 1);
        owner.kill();
        absent.start();
        cluster.commitEntries(0, 1);
    }

    @ParameterizedTest
    @CsvSource({"0, 3", "0, 4", "1, 3", "1, 4"})
    void absentReplicaReplacesInSyncOneThatFailsWithDelegate(int failedIndex, int delegateIndex) {
        removeReplica();
        cluster.commitEntries(0, 3);

        cluster.getNode(failedIndex).kill();
        cluster.getNode(delegateIndex).kill();
        absent.start();

        cluster.commitEntries(0, 1);
    }

    /** The survivors cannot tell this from a rollback of the follower. journal/delegates.md proves that every rule waits here. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 4})
    void shardThatLosesOwnerAndAllDelegatesContinuesOnceAnyReturns(int returningIndex) {
        removeReplica();
        cluster.commitEntries(0, 1);
        owner.kill();
        delegates.forEach(TestNode::kill);
        absent.start();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.isServed(0)).isFalse();

        cluster.getNode(returningIndex).start();

        cluster.commitEntries(0, 1);
    }

    @Test
    void inSyncSetTakesOverWithoutDelegates() {
        removeReplica();
        cluster.commitEntries(0, 3);
        cluster.getNodes().forEach(TestNode::kill);

        owner.start();
        follower.start();

        cluster.commitEntries(0, 1);
    }

    /** With {@code entryCount} 0, the delegates have never heard of the delegation. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void restartedDelegatesPermitTakeoverWithoutOwner(int entryCount) {
        removeReplica();
        cluster.commitEntries(0, entryCount);
        cluster.runFor(STEP);
        cluster.getNodes().forEach(TestNode::kill);
        delegates.forEach(TestNode::cutPower);

        cluster.getNodes().subList(1, 5).forEach(TestNode::start);

        cluster.commitEntries(0, 1);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void delegateExposesCommitThatRestoredReplicaLacks(int restoredIndex, boolean delegatesErased) {
        TestNode restored = cluster.getNode(restoredIndex);
        removeReplica();
        Runnable restoreSnapshot = restored.saveDiskAndMarker();
        cluster.commitEntries(0, 1);
        // The checkpoints replace the journal record of the commit.
        cluster.getCoordinator().setAvailable(false);
        cluster.runFor(STEP);
        cluster.getNodes().forEach(TestNode::kill);
        cluster.getCoordinator().setAvailable(true);
        if (delegatesErased) {
            delegates.forEach(TestNode::eraseDisk);
        }

        restoreSnapshot.run();
        restored.start();
        absent.start();
        delegates.forEach(TestNode::start);

        assertShardWaitsFor(cluster.getNode(1 - restoredIndex));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedRecoveryContinuesShardWhoseOwnerAndDelegatesAreLost(boolean delegatesErased) {
        removeReplica();
        cluster.commitEntries(0, 3);
        owner.kill();
        delegates.forEach(TestNode::eraseDisk);
        if (delegatesErased) {
            delegates.forEach(TestNode::start);
        }
        absent.start();
        cluster.runFor(Duration.ofSeconds(20));
        List<Long> epochs = cluster.listEpochs();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.listEpochs()).isEqualTo(epochs);
        assertThat(cluster.isServed(0)).isFalse();

        cluster.forceRecovery(0);

        cluster.commitEntries(0, 1);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(4);
    }

    @Test
    void withdrawnDelegationLeavesItsLastCommitWithCoordinators() {
        removeReplica();
        cluster.commitEntries(0, 1);
        assertThat(readWitnessRecord().commits()).isEmpty();

        owner.getLog().setDegradedNodes(LogCluster.listNodeIds(delegates));
        cluster.runFor(STEP);

        assertThat(hasStoredDelegation()).isFalse();
        assertThat(readWitnessRecord().commits()).isNotEmpty();
    }

    @Test
    void restartedOwnerKeepsItsDelegationInItsRecord() {
        removeReplica();
        cluster.commitEntries(0, 1);
        cluster.getNodes().forEach(TestNode::kill);
        owner.start();
        absent.start();
        cluster.runFor(STEP);

        absent.kill();
        cluster.runFor(STEP);

        assertThat(countPublications()).isPositive();
        assertThat(hasStoredDelegation()).isTrue();
    }

    /** The delegates restart, so they have no report of the owner that a handshake could compare. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 50})
    void resumedOwnerCommitsNothingWithAbsentReplica(int appendCount) {
        removeReplica();
        Runnable restoreSnapshot = owner.saveMachine();
        cluster.commitEntries(0, 1);
        cluster.getNodes().forEach(TestNode::kill);
        absent.start();
        delegates.forEach(TestNode::start);

        restoreSnapshot.run();
        owner.enableSupervisor();
        IntStream.range(0, appendCount).forEach(index -> owner.getUser().tryAppend(0, 20));

        assertShardWaitsFor(follower);
    }

    /** The snapshot has the entry only in memory, and the resumed owner closes the delegation before it syncs that entry. */
    @Test
    void resumedOwnerWithdrawsDelegationWithCommitOfDelegate() {
        removeReplica();
        assertThat(owner.getUser().tryAppend(0, 20)).isPresent();
        Runnable restoreSnapshot = owner.saveMachine();
        cluster.waitUntil("the commit", () -> cluster.getHistory(0).getEntryCount() == 1);
        cluster.getNodes().forEach(TestNode::kill);
        delegates.forEach(TestNode::start);
        cluster.runFor(STEP);

        restoreSnapshot.run();
        owner.enableSupervisor();
        owner.getDisk().setStalled(true);
        cluster.runFor(STEP);
        owner.kill();
        owner.getDisk().setStalled(false);
        owner.start();
        absent.start();

        assertShardWaitsFor(follower);
    }

    /** Only one delegate has the position of a lost entry. The resumed owner fences the other, and later delegates to the first. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "5, 0", "5, 1"})
    void delegateWithPositionOfLostEntryWitnessesNoFork(int lostCount, int earlierForkCount) {
        TestNode unawareDelegate = delegates.get(0);
        TestNode staleDelegate = delegates.get(1);
        removeReplica();
        Runnable restoreSnapshot = owner.saveMachine();
        unawareDelegate.getProcess().pause();
        for (int index = 0; index < lostCount; index++) {
            assertThat(owner.getUser().tryAppend(0, 20)).isPresent();
        }
        cluster.runFor(Duration.ofMillis(20));
        assertThat(cluster.getHistory(0).getEntryCount()).isZero();
        cluster.getNodes().forEach(TestNode::kill);
        absent.start();
        unawareDelegate.start();

        restoreSnapshot.run();
        owner.enableSupervisor();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.commitEntries(0, earlierForkCount);
        staleDelegate.start();
        cluster.runFor(Duration.ofSeconds(10));
        owner.getLog().setDegradedNodes(List.of(unawareDelegate.getNodeId()));
        cluster.runFor(STEP);
        owner.getUser().tryAppend(0, 20);
        cluster.runFor(Duration.ofMillis(20));
        cluster.getNodes().forEach(TestNode::kill);
        List.of(follower, absent, staleDelegate).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(20));

        cluster.getNodes().forEach(TestNode::start);
        cluster.assertReplicasConverge();
    }

    @Test
    void delegatesFenceOwnerThatFollowerWithForgottenPromiseAccepts() {
        cluster.isolateNode(absent);
        cluster.runFor(STEP);
        assertThat(hasStoredDelegation()).isTrue();
        cluster.getNetwork().healPartitions();
        cluster.partitionNodes(owner, follower);
        cluster.partitionNodes(owner, absent);
        cluster.getNetwork().partitionHosts(owner.getNodeId(), SimulatedCoordinator.HOST);
        owner.getProcess().pause();
        cluster.getNodes().stream()
                .filter(node -> node != owner && node != absent)
                .forEach(node -> cluster.getNetwork().suspendConnections(owner.getNodeId(), node.getNodeId()));
        Runnable restoreSnapshot = follower.saveMachine();
        cluster.commitEntries(0, 1);
        absent.kill();

        cluster.getNetwork().partitionHosts(follower.getNodeId(), SimulatedCoordinator.HOST);
        delegates.forEach(delegate -> cluster.partitionNodes(follower, delegate));
        restoreSnapshot.run();
        owner.getProcess().resume();
        for (TestNode node : List.of(follower, delegates.get(0), delegates.get(1))) {
            cluster.getNetwork().unblockRoute(owner.getNodeId(), node.getNodeId());
            cluster.getNetwork().unblockRoute(node.getNodeId(), owner.getNodeId());
        }
        assertThat(owner.getUser().tryAppend(0, 20)).isPresent();

        assertThat(confirmEpoch(owner)).containsExactly(false);
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void secondZoneFailsBeforeFirstHasCaughtUp(int failedZone) {
        var zonedCluster = new LogCluster(1, 9, 1, LogCluster.COMPACTING);
        IntStream.range(0, 9).forEach(index -> zonedCluster.getNode(index).setZone("zone-" + index % 3));
        zonedCluster.getNodes().forEach(TestNode::start);
        zonedCluster.waitUntil("the first owner", zonedCluster::isSettled);
        listZone(zonedCluster, 2).forEach(TestNode::kill);
        zonedCluster.runFor(STEP);
        zonedCluster.commitEntries(0, 3);
        assertThat(zonedCluster.getNode(0).getCount("witness.delegations")).isEqualTo(1);

        listZone(zonedCluster, failedZone).forEach(TestNode::kill);
        listZone(zonedCluster, 2).forEach(TestNode::start);

        zonedCluster.commitEntries(0, 1);
    }

    private static List<TestNode> listZone(LogCluster zonedCluster, int zone) {
        return IntStream.of(zone, zone + 3, zone + 6)
                .mapToObj(zonedCluster::getNode)
                .toList();
    }

    private void removeReplica() {
        absent.kill();
        cluster.runFor(STEP);
        assertThat(hasStoredDelegation()).isTrue();
    }

    private boolean hasStoredDelegation() {
        return !readWitnessRecord().delegations().isEmpty();
    }

    private WitnessRecord readWitnessRecord() {
        return cluster.readRecord(MetadataTable.WITNESSES, owner.getNodeId());
    }

    private List<Boolean> confirmEpoch(TestNode node) {
        var confirmations = new ArrayList<Boolean>();
        node.getUser().confirmEpoch(0, confirmations::add);
        cluster.runFor(STEP);
        return confirmations;
    }

    private long countPublications() {
        return owner.getCount("witness.publications");
    }

    private void assertShardWaitsFor(TestNode dead) {
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.isServed(0)).isFalse();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(1);
        dead.start();
        cluster.assertReplicasConverge();
    }
}
