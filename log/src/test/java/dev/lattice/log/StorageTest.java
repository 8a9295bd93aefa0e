package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StorageTest {
    private static final int MEBIBYTE = 1 << 20;

    private LogCluster cluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);

    @Test
    void singleNodeKeepsItsEntriesAcrossPowerLoss() {
        cluster = LogCluster.startCluster(1, 1, LogCluster.COMPACTING);
        cluster.commitEntries(0, 5);
        cluster.getNode(0).cutPower();
        cluster.getNode(0).start();

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(6);
    }

    @Test
    void journalAndRetainedEntriesExpire() {
        cluster.startLoad(Duration.ofMillis(5));
        cluster.runFor(Duration.ofSeconds(20));
        cluster.stopLoad();
        cluster.runFor(Duration.ofSeconds(10));

        for (TestNode node : cluster.getNodes()) {
            var recordSizes = new ArrayList<Integer>();
            node.getDisk().getJournal().replayRecords((recordNumber, record) -> recordSizes.add(record.length));
            assertThat(recordSizes.stream().mapToInt(size -> size).sum()).isLessThan(1000);
            assertThat(node.getDisk().getStore().findLast(new byte[] {'e'}, new byte[] {'f'}))
                    .isNull();
        }
    }

    @Test
    void uncommittedEntriesSurviveCompaction() {
        TestNode owner = cluster.getNode(0);
        cluster.getCoordinator().setAvailable(false);
        cluster.isolateNode(owner);
        for (int count = 0; count < 50; count++) {
            assertThat(owner.getUser().tryAppend(0, 20)).isPresent();
            cluster.runFor(Duration.ofMillis(200));
        }

        assertThat(owner.readDisk().replicas().get(0).tail().getLastIndex()).isEqualTo(51);
    }

    @Test
    void shortAbsenceNeedsNoCopyAndLongOneDoes() {
        cluster.startLoad(Duration.ofMillis(10));

        assertThat(countCopiesAfterAbsence(Duration.ofSeconds(2))).isZero();
        assertThat(countCopiesAfterAbsence(Duration.ofSeconds(8))).isEqualTo(1);
        cluster.assertReplicasConverge();
    }

    @Test
    void copyResumesAfterRestartAndOutlastsRetention() {
        cluster.commitEntries(0, 2000);
        cluster.runFor(Duration.ofSeconds(6));
        cluster.getNetwork().setDelayRange(Duration.ofMillis(10), Duration.ofMillis(10));
        cluster.startLoad(Duration.ofMillis(200));
        TestNode follower = cluster.getNode(2);
        follower.eraseDisk();
        follower.start();
        cluster.waitUntil("most of the copy", () -> follower.getCount("copy.bytes") > 180_000);

        follower.kill();
        follower.start();
        cluster.waitUntil("the verification", follower::isVerified);

        assertThat(follower.getCount("copy.bytes")).isLessThan(60_000);
        assertThat(follower.getCount("copies")).isEqualTo(1);
        cluster.assertReplicasConverge();
    }

    @Test
    void copyThatOutlastsRetentionIsNotRepeatedAfterOwnerChange() {
        cluster.commitEntries(0, 2000);
        cluster.runFor(Duration.ofSeconds(6));
        cluster.getNetwork().setDelayRange(Duration.ofMillis(10), Duration.ofMillis(10));
        cluster.startLoad(Duration.ofMillis(200));
        TestNode follower = cluster.getNode(2);
        follower.eraseDisk();
        follower.start();
        cluster.waitUntil("a part of the copy", () -> follower.getCount("copy.bytes") > 20_000);

        cluster.setPlan(0, cluster.getNode(1), cluster.getNodes());
        cluster.waitUntil("the verification", follower::isVerified);

        assertThat(follower.getCount("copies")).isEqualTo(1);
        cluster.assertReplicasConverge();
    }

    @Test
    void copyRestartsAfterSalvageOfItsSource() {
        cluster.commitEntries(0, 2000);
        cluster.runFor(Duration.ofSeconds(6));
        cluster.getNetwork().setDelayRange(Duration.ofMillis(10), Duration.ofMillis(10));
        TestNode follower = cluster.getNode(2);
        follower.eraseDisk();
        follower.start();
        cluster.waitUntil("a part of the copy", () -> follower.getCount("copy.bytes") > 20_000);

        cluster.getNode(0).getDisk().expireSnapshots();

        cluster.waitUntil("the verification", follower::isVerified);
        cluster.assertReplicasConverge();
    }

    @Test
    void copyIsThrottled() {
        for (int count = 0; count < 8; count++) {
            assertThat(cluster.getNode(0).getUser().tryAppend(0, 2 * MEBIBYTE)).isPresent();
            cluster.runFor(Duration.ofMillis(100));
        }
        cluster.runFor(Duration.ofSeconds(6));
        TestNode follower = cluster.getNode(2);
        follower.eraseDisk();
        follower.start();
        cluster.waitUntil("the first chunk", () -> follower.getCount("copy.bytes") > 0);

        Duration copyDuration = cluster.waitUntil("the copy", () -> follower.getCount("copies") == 1);

        // 16 MiB at 64 MiB/s.
        assertThat(copyDuration).isBetween(Duration.ofMillis(240), Duration.ofMillis(400));
    }

    @Test
    void repairsDamagedJournalFromPeers() {
        cluster.commitEntries(0, 5);
        TestNode owner = cluster.getNode(0);
        owner.kill();
        owner.getDisk().corruptJournal();
        owner.start();

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(6);
    }

    @Test
    void keepsDamagedStateUntilPeerCanReplaceIt() {
        cluster.commitEntries(0, 5);
        cluster.runFor(Duration.ofSeconds(1));
        TestNode owner = cluster.getNode(0);
        cluster.isolateNode(owner);
        owner.getLog().reportCorruption(0);
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(owner.isServing(0)).isFalse();
        assertThat(owner.readStoredEntries(0)).hasSize(5);

        cluster.getNetwork().healPartitions();

        cluster.assertReplicasConverge();
        assertThat(owner.getCount("copies")).isEqualTo(1);
    }

    @Test
    void takesOverFromIntactReplicasWhenHighestLogIsDamaged() {
        TestNode intact = cluster.getNode(0);
        TestNode damaged = cluster.getNode(1);
        TestNode lagging = cluster.getNode(2);
        lagging.stopAndWait();
        cluster.commitEntries(0, 5);
        cluster.runFor(Duration.ofMillis(110));
        // The owner dies before it has applied, with an uncommitted suffix, so it can resume only from its old store.
        failOwnerWithUncommittedSuffix(intact, TestNode::cutPower, damaged);
        // The follower writes the only entry of a higher epoch, and fails before its peer has copied the shard.
        lagging.start();
        assertThat(cluster.getSimulation().runUntil(() -> damaged.getCount("takeovers") > 0, Duration.ofSeconds(5)))
                .isTrue();
        damaged.getLog().reportCorruption(0);

        intact.start();

        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isGreaterThan(5);
    }

    @Test
    void survivesLossOfOwnerDiskWhileBothFollowersAreBehindRetainedEntries() {
        TestNode formerOwner = cluster.getNode(0);
        TestNode owner = cluster.getNode(1);
        TestNode lagging = cluster.getNode(2);
        lagging.kill();
        cluster.commitEntries(0, 500);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.commitEntries(0, 1);
        cluster.runFor(Duration.ofMillis(110));
        // After its restart, the former owner has the last entry without knowing that it is committed, and a divergent
        // suffix.
        failOwnerWithUncommittedSuffix(formerOwner, TestNode::kill, owner);
        cluster.getNetwork().setDelayRange(Duration.ofMillis(10), Duration.ofMillis(10));
        lagging.start();
        cluster.waitUntil("the copy to the lagging replica", () -> lagging.getCount("copy.bytes") > 0);
        formerOwner.start();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(lagging.getCount("copies")).as("finished copies").isZero();

        owner.eraseDisk();
        owner.start();

        cluster.assertReplicasConverge();
        assertThat(formerOwner.getCount("copy.bytes")).isZero();
    }

    @Test
    void resumedCopyDoesNotBlameRepairedSourceForEarlierDamage() {
        TestNode source = cluster.getNode(0);
        TestNode receiver = cluster.getNode(2);
        receiver.kill();
        cluster.commitEntries(0, 200);
        cluster.runFor(Duration.ofNanos(2 * LogCluster.COMPACTING.retentionNanos()));
        source.getDisk().corruptStore();
        receiver.start();
        assertThat(cluster.getSimulation().runUntil(() -> receiver.getCount("copy.bytes") > 0, Duration.ofSeconds(5)))
                .isTrue();
        receiver.getProcess().pause();
        source.getLog().reportCorruption(0);
        cluster.waitUntil("the repair of the source", () -> source.getCount("copies") == 1);

        receiver.getProcess().resume();

        cluster.assertReplicasConverge();
        assertThat(source.getCount("copies")).isEqualTo(1);
    }

    @Test
    void repairsDamagedFollowerOfIdleShard() {
        cluster.commitEntries(0, 5);
        cluster.runFor(Duration.ofSeconds(1));
        TestNode follower = cluster.getNode(1);

        follower.getLog().reportCorruption(0);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(follower.getCount("copies")).isEqualTo(1);
        assertThat(follower.isVerified()).isTrue();
    }

    @Test
    void copiedReplicaIsReportedUnverifiedUntilItRegainsDiscardedEntries() {
        cluster = LogCluster.startCluster(3, 1, LogSettings.DEFAULT);
        TestNode owner = cluster.getNode(0);
        TestNode follower = cluster.getNode(1);
        cluster.commitEntries(0, 5);
        cluster.runFor(Duration.ofSeconds(5));
        // The owner has not applied this entry, so the copy ends before it.
        cluster.commitEntries(0, 1);
        cluster.runFor(Duration.ofMillis(10));
        follower.getLog().reportCorruption(0);
        assertThat(cluster.getSimulation().runUntil(() -> follower.getCount("copies") == 1, Duration.ofSeconds(5)))
                .isTrue();
        cluster.getCoordinator().setAvailable(false);
        cluster.isolateNode(follower);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(follower.getLog().getCommitIndex(0))
                .isLessThan(owner.getLog().getCommitIndex(0));
        assertThat(follower.getLog().getHealth().unverifiedShards()).containsExactly(0);

        cluster.getCoordinator().setAvailable(true);
        cluster.getNetwork().healPartitions();
        cluster.waitUntil("the verification", follower::isVerified);
        cluster.assertReplicasConverge();
    }

    @Test
    void shardWaitsForLastCopyOfEntryThatRepairHasDiscarded() {
        cluster = LogCluster.startCluster(3, 1, LogSettings.DEFAULT);
        TestNode owner = cluster.getNode(0);
        TestNode follower = cluster.getNode(1);
        cluster.commitEntries(0, 5);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.isolateNode(cluster.getNode(2));
        cluster.commitEntries(0, 1);
        follower.getLog().reportCorruption(0);
        assertThat(cluster.getSimulation().runUntil(() -> follower.getCount("copies") == 1, Duration.ofSeconds(5)))
                .isTrue();

        owner.kill();
        cluster.getNetwork().resetConnections(owner.getNodeId(), 1);
        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(cluster.isServed(0)).isFalse();

        owner.start();
        cluster.assertReplicasConverge();
        assertThat(cluster.getHistory(0).getEntryCount()).isEqualTo(7);
    }

    @Test
    void idleOwnerNoticesStalledDisk() {
        cluster.getNode(0).getDisk().setStalled(true);

        assertThat(cluster.waitUntil("the handover", () -> !cluster.getNode(0).isServing(0)))
                .isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void recoversWhenFullDiskHasRoomAgain() {
        TestNode owner = cluster.getNode(0);
        cluster.startLoad(Duration.ofMillis(10));
        owner.getDisk().setFull(true);
        assertThat(cluster.measureLongestPause(Duration.ofSeconds(10))).isLessThan(Duration.ofMillis(200));
        assertThat(owner.isServing(0)).isFalse();

        owner.getDisk().setFull(false);

        cluster.assertReplicasConverge();
    }

    @Test
    void stopsAdmittingEntriesWhileBacklogIsFull() {
        TestNode owner = cluster.getNode(0);
        cluster.getCoordinator().setAvailable(false);
        cluster.isolateNode(owner);

        long admittedCount = IntStream.range(0, 40)
                .filter(count -> owner.getUser().tryAppend(0, MEBIBYTE).isPresent())
                .count();

        assertThat(admittedCount).isEqualTo(16);
        cluster.getNetwork().healPartitions();
        cluster.waitUntil("room in the backlog", () -> owner.getLog().canAppend(0));
    }

    @Test
    void reportsLaggingStoreUntilBulkWritesAreApplied() {
        LogCluster wideCluster = LogCluster.startCluster(1, 18, LogSettings.DEFAULT);
        TestNode node = wideCluster.getNode(0);
        assertThat(node.getLog().isStoreLagging()).isFalse();

        wideCluster.streamShards().forEach(shard -> node.getUser().tryAppend(shard, 3 * MEBIBYTE));

        assertThat(wideCluster.getSimulation().runUntil(node.getLog()::isStoreLagging, Duration.ofSeconds(1)))
                .isTrue();
        assertThat(wideCluster.streamShards()).allMatch(node.getLog()::canAppend);
        wideCluster.waitUntil("the applies", () -> !node.getLog().isStoreLagging());
    }

    private long countCopiesAfterAbsence(Duration absence) {
        TestNode follower = cluster.getNode(2);
        follower.kill();
        cluster.runFor(absence);
        follower.start();
        cluster.runFor(Duration.ofSeconds(3));
        return follower.getCount("copies");
    }

    /** Fails {@code owner} after an append that reaches no peer, and waits for longer than entries are retained. */
    private void failOwnerWithUncommittedSuffix(TestNode owner, Consumer<TestNode> fault, TestNode follower) {
        cluster.isolateNode(owner);
        owner.getUser().tryAppend(0, 100);
        cluster.runFor(Duration.ofMillis(10));
        fault.accept(owner);
        cluster.getNetwork().resetConnections(follower.getNodeId(), 1);
        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofNanos(2 * LogCluster.COMPACTING.retentionNanos()));
    }
}
