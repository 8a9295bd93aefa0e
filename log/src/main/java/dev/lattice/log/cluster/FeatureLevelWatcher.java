package dev.lattice.log.cluster;

import dev.lattice.log.LogEnvironment;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;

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
        if (level > FeatureLevel.HIGHEST) {
            throw new IllegalStateException(
                    "The cluster has featureLevel=%d, but this release supports up to %d; upgrade this node"
                            .formatted(level, FeatureLevel.HIGHEST));
        }
        environment.getClusterLevel().raiseTo(level);
    }
}
