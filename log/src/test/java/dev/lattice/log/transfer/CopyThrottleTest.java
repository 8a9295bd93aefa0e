package dev.lattice.log.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.LeaseClock;
import dev.lattice.log.LogEnvironment;
import dev.lattice.log.LogSettings;
import dev.lattice.log.NodeContext;
import dev.lattice.log.harness.LogCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CopyThrottleTest {
    private static final int CHUNK_BYTES = 1 << 20;

    private final LogCluster cluster = LogCluster.startCluster(1, 1, LogSettings.DEFAULT);
    private final LogEnvironment environment = cluster.getNode(0).getEnvironment();
    private Duration queueingDelay = Duration.ZERO;
    private final CopyThrottle throttle = new CopyThrottle(
            new NodeContext(environment, LogSettings.DEFAULT, new LeaseClock(environment.loop(), LogSettings.DEFAULT)),
            () -> queueingDelay.toNanos());
    private int chunkCount;

    @Test
    void yieldsWhileHeartbeatsQueue() {
        receiveChunks();

        assertThat(countChunksInSecond()).isBetween(63, 65);
        queueingDelay = Duration.ofMillis(10);
        assertThat(countChunksInSecond()).isBetween(31, 33);
        queueingDelay = Duration.ofSeconds(1);
        assertThat(countChunksInSecond()).isBetween(15, 17);
    }

    private void receiveChunks() {
        chunkCount++;
        throttle.recordBytes(CHUNK_BYTES);
        throttle.runWhenAllowed(this::receiveChunks);
    }

    private int countChunksInSecond() {
        chunkCount = 0;
        cluster.runFor(Duration.ofSeconds(1));
        return chunkCount;
    }
}
