package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the readiness check and the status say about a verified replica that cannot take part in commits. */
class ReplicaLagTest {
    private final LogCluster cluster = LogCluster.startCluster(3, 1, LogSettings.DEFAULT);
    private final TestNode owner = cluster.getNode(0);
    private final TestNode follower = cluster.getNode(2);

    @Test
    void followerThatAloneJudgesOwnerDegradedIsNotLagging() {
        cluster.commitEntries(0, 1);

        follower.getLog().setDegradedNodes(List.of(owner.getNodeId()));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(owner.isServing(0)).isTrue();
        assertThat(follower.getLog().getHealth().laggingReplicaCount()).isZero();
    }

    @Test
    void restartedReplicaLagsUntilItHoldsWhatWasCommittedMeanwhile() {
        follower.stopAndWait();
        for (int count = 0; count < 40; count++) {
            assertThat(owner.getUser().tryAppend(0, 1 << 20)).isPresent();
            cluster.runFor(Duration.ofMillis(100));
        }
        cluster.getNetwork().setDelayRange(Duration.ofMillis(50), Duration.ofMillis(50));

        follower.start();
        cluster.waitUntil(
                "the readiness",
                () -> follower.isVerified()
                        && follower.getLog().getHealth().reachedByPeers()
                        && countLaggingReplicas(follower) == 0);

        assertThat(follower.getLog().getCommitIndex(0)).isEqualTo(owner.getLog().getCommitIndex(0));
    }

    @Test
    void copyOverLongRoundTripEnlargesItsChunks() {
        var slowCluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);
        TestNode empty = slowCluster.getNode(2);
        empty.eraseDisk();
        slowCluster.commitEntries(0, 500);
        slowCluster.runFor(Duration.ofSeconds(10));
        slowCluster.getNetwork().setDelayRange(Duration.ofMillis(30), Duration.ofMillis(30));

        empty.start();
        slowCluster.assertReplicasConverge();

        // The entries have 50,000 bytes, and a batch has 512.
        assertThat(empty.getLog().getHealth().replication().receivedPageCount()).isBetween(10L, 30L);
    }

    /** Each entry fills a page, and they arrive faster than a round trip and a sync in sequence could fetch them. */
    @Test
    void catchUpGainsOnBusyOwnerDespiteSlowLinkAndDisk() {
        var settings = LogSettings.DEFAULT;
        var slowCluster = LogCluster.startCluster(
                3,
                1,
                settings.withCompaction(
                        settings.applyIntervalNanos(),
                        settings.checkpointIntervalNanos(),
                        settings.retentionNanos(),
                        512));
        TestNode source = slowCluster.getNode(0);
        TestNode lagging = slowCluster.getNode(2);
        lagging.stopAndWait();
        slowCluster.getNetwork().setDelayRange(Duration.ofMillis(25), Duration.ofMillis(25));
        lagging.getDisk().setMaxDelay(Duration.ofMillis(50));

        for (int count = 0; count < 1000; count++) {
            if (count == 50) {
                lagging.start();
            }
            assertThat(source.getUser().tryAppend(0, 600)).isPresent();
            slowCluster.runFor(Duration.ofMillis(70));
        }

        assertThat(source.getLog().getCommitIndex(0) - lagging.getLog().getCommitIndex(0))
                .isLessThan(25);
    }

    /** The owner commits more than two pages per round trip. */
    @Test
    void catchUpGainsOnOwnerThatAppendsSeveralPagesPerRoundTrip() {
        var settings = LogSettings.DEFAULT;
        var slowCluster = LogCluster.startCluster(
                3,
                1,
                settings.withCompaction(
                        settings.applyIntervalNanos(),
                        settings.checkpointIntervalNanos(),
                        settings.retentionNanos(),
                        512));
        TestNode source = slowCluster.getNode(0);
        TestNode lagging = slowCluster.getNode(2);
        lagging.stopAndWait();
        slowCluster.getNetwork().setDelayRange(Duration.ofMillis(25), Duration.ofMillis(25));

        for (int count = 0; count < 1000; count++) {
            if (count == 100) {
                lagging.start();
            }
            assertThat(source.getUser().tryAppend(0, 600)).isPresent();
            slowCluster.runFor(Duration.ofMillis(20));
        }

        assertThat(source.getLog().getCommitIndex(0) - lagging.getLog().getCommitIndex(0))
                .isLessThan(25);
    }

    /** The owner applies slower than it commits, so its applied index advances during every probe. */
    @Test
    void catchUpPassesAppliedIndexOfOwnerWithApplyBacklog() {
        var settings = LogSettings.DEFAULT;
        var slowCluster = LogCluster.startCluster(
                3,
                1,
                settings.withCompaction(
                        settings.applyIntervalNanos(),
                        settings.checkpointIntervalNanos(),
                        settings.retentionNanos(),
                        512));
        TestNode source = slowCluster.getNode(0);
        TestNode lagging = slowCluster.getNode(2);
        lagging.stopAndWait();
        slowCluster.getNetwork().setDelayRange(Duration.ofMillis(50), Duration.ofMillis(50));
        source.getDisk().setMaxDelay(Duration.ofMillis(40));

        for (int count = 0; count < 1500; count++) {
            if (count == 200) {
                lagging.start();
            }
            assertThat(source.getUser().tryAppend(0, 600)).isPresent();
            slowCluster.runFor(Duration.ofMillis(25));
        }

        assertThat(source.getLog().getCommitIndex(0) - lagging.getLog().getCommitIndex(0))
                .isLessThan(25);
    }

    /** Eight batches hold eight entries, and the owner appends twenty per round trip. */
    @Test
    void catchUpGainsOnOwnerThatAppendsOverEightSmallBatchesPerRoundTrip() {
        var settings = LogSettings.DEFAULT;
        var slowCluster = LogCluster.startCluster(
                3,
                1,
                settings.withCompaction(
                        settings.applyIntervalNanos(),
                        settings.checkpointIntervalNanos(),
                        settings.retentionNanos(),
                        512));
        TestNode source = slowCluster.getNode(0);
        TestNode lagging = slowCluster.getNode(2);
        lagging.stopAndWait();
        slowCluster.getNetwork().setDelayRange(Duration.ofMillis(10), Duration.ofMillis(10));

        for (int count = 0; count < 8000; count++) {
            if (count == 1000) {
                lagging.start();
            }
            assertThat(source.getUser().tryAppend(0, 600)).isPresent();
            slowCluster.runFor(Duration.ofMillis(1));
        }

        assertThat(countLaggingReplicas(lagging)).isZero();
    }

    /** The owner appends 3 MB/s, which is nearly two batches between the last page and the reply to its next probe. */
    @Test
    void catchUpEndsAlthoughOwnerAppliesBatchInEachRoundTrip() {
        follower.stopAndWait();
        cluster.getNetwork().setDelayRange(Duration.ofMillis(150), Duration.ofMillis(150));

        for (int count = 0; count < 300; count++) {
            if (count == 40) {
                follower.start();
            }
            assertThat(owner.getUser().tryAppend(0, 150_000)).isPresent();
            cluster.runFor(Duration.ofMillis(50));
        }

        assertThat(countLaggingReplicas(follower)).isZero();
    }

    /** Each entry fills a batch, and they arrive faster than the disk applies single batches. */
    @Test
    void replicaWithSlowDiskAppliesBacklogOfSmallBatchesWithinTenSeconds() {
        var settings = LogSettings.DEFAULT;
        var slowCluster = LogCluster.startCluster(
                3,
                1,
                settings.withCompaction(
                        settings.applyIntervalNanos(),
                        settings.checkpointIntervalNanos(),
                        settings.retentionNanos(),
                        512));
        TestNode source = slowCluster.getNode(0);
        TestNode lagging = slowCluster.getNode(2);
        lagging.getDisk().setMaxDelay(Duration.ofMillis(40));
        for (int count = 0; count < 2000; count++) {
            assertThat(source.getUser().tryAppend(0, 600)).isPresent();
            slowCluster.runFor(Duration.ofMillis(5));
        }

        slowCluster.runFor(Duration.ofSeconds(10));

        assertThat(lagging.readStoredEntries(0).size()).isGreaterThanOrEqualTo(2000);
    }

    @Test
    void bothEndsReportCutLinkOfIdleShardUntilItHeals() {
        cluster.partitionNodes(owner, follower);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listLaggingShards()).isEqualTo(Map.of("node-2", List.of(0)));
        assertThat(countLaggingReplicas(follower)).isEqualTo(1);

        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listLaggingShards()).isEmpty();
        assertThat(countLaggingReplicas(follower)).isZero();
    }

    @Test
    void replicaThatIsCutOffFromBothPeersLags() {
        cluster.isolateNode(follower);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(countLaggingReplicas(follower)).isEqualTo(1);
    }

    @Test
    void replicaThatStartsCutOffFromItsOwnerLagsThroughout() {
        follower.stopAndWait();
        cluster.partitionNodes(owner, follower);
        follower.start();
        cluster.waitUntil("the start", follower::isActive);

        for (int step = 0; step < 100; step++) {
            assertThat(countLaggingReplicas(follower)).isEqualTo(1);
            cluster.runFor(Duration.ofMillis(50));
        }
    }

    @Test
    void handoverUnderLoadShowsNoLag() {
        cluster.startLoad(Duration.ofMillis(5));
        cluster.setPlan(0, follower, cluster.getNodes());

        for (int millis = 0; millis < 5000; millis++) {
            cluster.runFor(Duration.ofMillis(1));
            for (TestNode node : cluster.getNodes()) {
                assertThat(countLaggingReplicas(node)).isZero();
                assertThat(node.getLog().getHealth().replication().laggingShardsByFollower())
                        .isEmpty();
            }
        }
        assertThat(follower.isServing(0)).isTrue();
    }

    private Map<String, List<Integer>> listLaggingShards() {
        return owner.getLog().getHealth().replication().laggingShardsByFollower();
    }

    private static long countLaggingReplicas(TestNode node) {
        return node.getLog().getHealth().laggingReplicaCount();
    }
}
