package dev.lattice.log.cluster;

import dev.lattice.log.LogEnvironment;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;

/** Keeps a sequencer's {@link dev.lattice.runtime.ClusterLevel} equal to the level in the coordinators. */
public final class FeatureLevelWatcher {
    private final LogEnvironment environment;

    public FeatureLevelWatcher(LogEnvironment environment) {
        this.environment = environment;
    }

    /** Adopts the level of {@code config} at once, and each higher one that the coordinators report. */
    public void start(ClusterConfig config) {
        adoptLevel(config.featureLevel());
        environment
                .metadata()
                .watchTable(
                        MetadataTable.CLUSTER,
                        (key, stored) -> adoptLevel(stored.value().featureLevel()));
    }

    private void adoptLevel(int level) {
        environment.getClusterLevel().raiseTo(level);
    }
}
