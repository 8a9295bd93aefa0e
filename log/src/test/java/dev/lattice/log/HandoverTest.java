package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HandoverTest {
    @Test
    void keepsBusyShardsOffNodeThatHasJustRestarted() {
        LogCluster cluster = LogCluster.startCluster(3, 12, LogSettings.DEFAULT);
        TestNode restartedNode = cluster.getNode(1);
        cluster.streamShards().forEach(shard -> cluster.setPlan(shard, cluster.getNode(0), cluster.getNodes()));
        cluster.runFor(Duration.ofSeconds(20));
        restartedNode.kill();
        restartedNode.start();
        cluster.startLoad(Duration.ofMillis(1));
        cluster.runFor(Duration.ofSeconds(2));

        cluster.getNode(0).stop();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.streamShards()).allMatch(cluster.getNode(2)::isServing);
    }
}
