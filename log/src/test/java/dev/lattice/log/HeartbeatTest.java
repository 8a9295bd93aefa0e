package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 replicate the only shard. Node 3 is in the cell of node 0, and every other node has its own. */
class HeartbeatTest {
    private final LogCluster cluster = new LogCluster(1, 5, 1, LogSettings.DEFAULT);

    @BeforeEach
    void startNodes() {
        for (int index = 0; index < 5; index++) {
            cluster.getNode(index).setCell("cell-" + (index == 3 ? 0 : index));
            cluster.getNode(index).start();
        }
        cluster.runFor(Duration.ofSeconds(10));
    }

    @Test
    void onlyPeerOfAnotherCellWithoutSharedShardGetsFewerHeartbeats() {
        assertThat(countFramesPerSecond(1)).isBetween(38L, 45L);
        assertThat(countFramesPerSecond(3)).isBetween(38L, 45L);
        assertThat(countFramesPerSecond(4)).isBetween(6L, 9L);
        assertThat(cluster.getNode(0).getLog().listLiveNodes()).hasSize(5);
    }

    @Test
    void newReplicaGetsEveryHeartbeat() {
        cluster.setPlan(0, cluster.getNode(0), List.of(cluster.getNode(0), cluster.getNode(1), cluster.getNode(4)));
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(countFramesPerSecond(4)).isBetween(38L, 45L);
        assertThat(countFramesPerSecond(2)).isBetween(6L, 9L);
    }

    /** Counts the requests and replies between node 0 and node {@code peerIndex}, in both directions. */
    private long countFramesPerSecond(int peerIndex) {
        long startCount = cluster.getNetwork().countFrames("node-0", "node-" + peerIndex);
        cluster.runFor(Duration.ofSeconds(10));
        return (cluster.getNetwork().countFrames("node-0", "node-" + peerIndex) - startCount) / 10;
    }
}
