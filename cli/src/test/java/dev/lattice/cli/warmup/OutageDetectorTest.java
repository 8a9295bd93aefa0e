package dev.lattice.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.coordination.zookeeper.Ensemble;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutageDetectorTest {
    @Test
    void sequencerIsAwaitedIfItsPeersAreUnverified(@TempDir Path directory) throws IOException, InterruptedException {
        try (var testCluster = new TestCluster(directory, 1, 4)) {
            LocalCluster cluster = testCluster.getCluster();
            int basePort = cluster.getSpec().basePort();
            cluster.killNode("sequencer-1");
            cluster.killNode("sequencer-2");
            // Like a power loss, an empty disk leaves the replicas unverified.
            Files.move(Path.of(cluster.getNode("sequencer-2").dataDir()), directory.resolve("removed-disk"));
            cluster.startNode("sequencer-2");

            var ensemble = Ensemble.parse("127.0.0.1:" + (basePort + 80), null);
            try (var detector = OutageDetector.createForSequencer("sequencer-1", true, ensemble)) {
                List<String> peerAddresses = List.of("127.0.0.1:" + (basePort + 41), "127.0.0.1:" + (basePort + 42));
                waitUntil(
                        "both peers answer",
                        () -> !detector.countGateways(peerAddresses).contains(OptionalInt.empty()));
                waitUntil("sequencer-1 is awaited", detector::isNodeAwaited);
            }
        }
    }

    @Test
    void nodeIsAwaitedOnlyIfClusterCannotServeWithoutIt(@TempDir Path directory)
            throws IOException, InterruptedException {
        try (var testCluster = new TestCluster(directory, 1, 16)) {
            LocalCluster cluster = testCluster.getCluster();
            int basePort = cluster.getSpec().basePort();
            var ensemble = Ensemble.parse("127.0.0.1:" + (basePort + 80), null);
            try (var sequencer = OutageDetector.createForSequencer("sequencer-1", true, ensemble);
                    var newSequencer = OutageDetector.createForSequencer("sequencer-4", false, ensemble);
                    var gateway = OutageDetector.createForGateway(List.of("127.0.0.1:" + (basePort + 42)), null)) {
                cluster.killNode("sequencer-1");
                cluster.killNode("gateway-1");
                assertThat(sequencer.isNodeAwaited()).isFalse();
                assertThat(gateway.isNodeAwaited()).isFalse();

                cluster.killNode("gateway-2");
                cluster.killNode("sequencer-2");
                assertThat(sequencer.isNodeAwaited()).isTrue();
                assertThat(newSequencer.isNodeAwaited()).isFalse();
                assertThat(gateway.isNodeAwaited()).isTrue();

                cluster.killAllNodes();
                assertThat(sequencer.isNodeAwaited()).isTrue();
                assertThat(newSequencer.isNodeAwaited()).isFalse();
                assertThat(gateway.isNodeAwaited()).isFalse();
            }
        }
    }

    private static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("timeout until %s", description)
                    .isNegative();
            Thread.sleep(200);
        }
    }
}
