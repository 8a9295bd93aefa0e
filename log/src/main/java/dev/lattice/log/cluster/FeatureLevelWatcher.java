package dev.lattice.log.cluster;

import dev.lattice.log.LogEnvironment;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.LevelMigration;

/** Keeps a sequencer's {@link dev.lattice.runtime.ClusterLevel} equal to the level in the coordinators. */
final class FeatureLevelWatcher {
    private final LogEnvironment environment;

    FeatureLevelWatcher(LogEnvironment environment) {
        this.environment = environment;
    }

    /** Adopts the level of {@code config} at once, and each higher one that the coordinators report. */
    void start(ClusterConfig config) {
        adoptLevel(config.featureLevel());
        environment
                .metadata()
                .watchTable(
                        MetadataTable.CLUSTER,
                        (key, stored) -> adoptLevel(stored.value().featureLevel()));
    }

    private void adoptLevel(int level) {
        LevelMigration.requireSupportedLevel(level);
        environment.getClusterLevel().raiseTo(level);
    }
}
