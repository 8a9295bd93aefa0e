package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pauses are in simulated time, so they measure the protocol's timeouts and round trips, not this machine. */
class FailoverTest {
    private final LogCluster cluster = LogCluster.startCluster(3, 256, LogSettings.DEFAULT);
    private final TestNode owner = cluster.getNode(0);

    @BeforeEach
    void startLoad() {
        cluster.startLoad(Duration.ofMillis(40));
        cluster.runFor(Duration.ofSeconds(1));
    }

    @Test
    void replacesKilledOwnerWithinOneSecondAndSpreadsItsShards() {
        owner.kill();

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(2))).isLessThan(Duration.ofSeconds(1));
        assertThat(cluster.streamShards().filter(cluster.getNode(1)::isServing).count())
                .isBetween(115L, 141L);
    }

    @Test
    void completesEarlyClaimAsSoonAsSecondReplicaNoticesFailure() {
        cluster.stopLoad();
        cluster.runFor(Duration.ofMillis(200));
        cluster.partitionNodes(owner, cluster.getNode(1));
        cluster.runFor(Duration.ofSeconds(3));

        owner.kill();
        cluster.runFor(Duration.ofMillis(60));

        assertThat(cluster.streamShards()).allMatch(cluster::isServed);
    }

    @Test
    void replacesPausedOwnerWhichCommitsNothingAfterWaking() {
        owner.getProcess().pause();
        assertThat(cluster.measureLongestPause(Duration.ofSeconds(8))).isLessThan(Duration.ofSeconds(3));
        List<Long> epochs = cluster.listEpochs();

        var staleEntry = owner.getUser().tryAppend(0, 20).orElseThrow();
        owner.getProcess().resume();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(cluster.getHistory(0).getEntries()).doesNotContain(staleEntry);
        assertThat(cluster.listEpochs()).isEqualTo(epochs);
        cluster.assertReplicasConverge();
    }

    @Test
    void replacesOwnerThatIsCutOffFromBothReplicas() {
        cluster.isolateNode(owner);

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(4))).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void replacesOwnerThatIsHeardButHearsNothing() {
        cluster.getNetwork().blockRoute("node-1", "node-0");
        cluster.getNetwork().blockRoute("node-2", "node-0");

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(4))).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void spreadsPlannedHandoversOverOneSecond() {
        List<Integer> shards = cluster.streamShards()
                .filter(owner::isServing)
                .limit(16)
                .boxed()
                .toList();
        cluster.runFor(Duration.ofSeconds(3));

        shards.forEach(shard -> cluster.setPlan(shard, cluster.getNode(1), cluster.getNodes()));
        cluster.runFor(Duration.ofMillis(400));
        assertThat(shards).filteredOn(owner::isServing).hasSizeGreaterThan(4);
        cluster.runFor(Duration.ofMillis(900));

        assertThat(shards).allMatch(cluster.getNode(1)::isServing);
    }

    @Test
    void handsOverWhenDiskStalls() {
        owner.getDisk().setStalled(true);

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(3))).isLessThan(Duration.ofMillis(500));
        assertThat(owner.getLog().getHealth().diskHealthy()).isFalse();
        assertThat(cluster.streamShards().filter(owner::isServing)).isEmpty();
    }

    @Test
    void handsOverEveryShardBeforeStopping() {
        owner.stop();

        assertThat(cluster.measureLongestPause(Duration.ofSeconds(2))).isLessThan(Duration.ofMillis(200));
        assertThat(owner.isRunning()).isFalse();
        assertThat(cluster.listEpochs()).filteredOn(epoch -> epoch == 2).hasSize(86);
    }
}
