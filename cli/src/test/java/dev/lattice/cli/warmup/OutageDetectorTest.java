package dev.lattice.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.cli.TestCluster;
import dev.lattice.cli.local.LocalCluster;
import dev.lattice.coordination.zookeeper.Ensemble;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutageDetectorTest {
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
}
