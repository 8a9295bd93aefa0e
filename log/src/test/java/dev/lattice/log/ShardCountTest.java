package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.protocol.cluster.ClusterConfig;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ShardCountTest {
    private record Work(double eventsPerShard, double recordAccessesPerShard) {}

    @Test
    void creationAndFailoverCostNoMorePerShardAtMaximumShardCount() {
        Work usual = countWork(256);
        Work maximum = countWork(ClusterConfig.MAX_SHARD_COUNT);

        assertThat(maximum.eventsPerShard()).isLessThan(1.5 * usual.eventsPerShard());
        assertThat(maximum.recordAccessesPerShard()).isLessThan(1.5 * usual.recordAccessesPerShard());
    }

    @Test
    void editedShardFailsOverBeforeMostIdleOnes() {
        var cluster = new LogCluster(1, 3, 3000, LogSettings.DEFAULT);
        int editedShard = 2999;
        cluster.getNodes().forEach(TestNode::start);
        cluster.waitUntil("the first owners", cluster::isSettled);
        cluster.commitEntries(editedShard, 1);

        cluster.getNode(editedShard % 3).kill();
        cluster.waitUntil("the edited shard", () -> cluster.isServed(editedShard));

        assertThat(cluster.streamShards()
                        .filter(shard -> !cluster.isServed(shard))
                        .count())
                .isGreaterThan(500);
        assertThat(cluster.waitUntil(
                        "the idle shards", () -> cluster.streamShards().allMatch(cluster::isServed)))
                .isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void idleShardsFailOverWithoutDelayAtDefaultShardCount() {
        var cluster = new LogCluster(1, 3, 256, LogSettings.DEFAULT);
        cluster.getNodes().forEach(TestNode::start);
        cluster.waitUntil("the first owners", cluster::isSettled);

        cluster.getNode(0).kill();

        assertThat(cluster.waitUntil(
                        "the idle shards", () -> cluster.streamShards().allMatch(cluster::isServed)))
                .isLessThan(Duration.ofMillis(100));
    }

    private static Work countWork(int shardCount) {
        var cluster = new LogCluster(1, 3, shardCount, LogSettings.DEFAULT);
        cluster.getNodes().forEach(TestNode::start);
        cluster.waitUntil("the first owners", () -> cluster.streamShards().allMatch(cluster::isServed));
        cluster.getNode(2).kill();
        cluster.waitUntil("the failover", () -> cluster.streamShards().allMatch(cluster::isServed));
        return new Work(
                (double) cluster.getSimulation().getScheduledEventCount() / shardCount,
                (double) cluster.getCoordinator().getRecordAccessCount() / shardCount);
    }
}
