package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LevelReadinessTest {
    @Test
    void memberBelowLowestLevelIsUnreadyWhileItWatchesForRunningSequencers(@TempDir Path directory) {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            try (var admin = new ClusterAdmin(ensemble.getEnsemble())) {
                admin.putRecord(
                        MetadataTable.CLUSTER, ClusterConfig.KEY, new ClusterConfig(1, 1, FeatureLevel.LOWEST - 1));
            }
            ensemble.stopMembers(0);
            long startNanos = System.nanoTime();

            ensemble.startMembers(0);
            ensemble.waitUntilReady();

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(5));
        }
    }
}
