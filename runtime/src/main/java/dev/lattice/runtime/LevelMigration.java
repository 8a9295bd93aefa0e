package dev.lattice.runtime;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeStatus;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises a stopped cluster to {@link FeatureLevel#LOWEST}, and stops a node that would join a running one below it. A
 * sequencer of this release writes no status below that level, so a status that changes is from an earlier release.
 *
 * <p>Safety does not depend on this check. After the rise, a node that does not support the level gets no link, and exits.
 */
public final class LevelMigration {
    private static final Logger LOGGER = LoggerFactory.getLogger(LevelMigration.class);

    /** A running sequencer writes its status every two seconds. */
    private static final long OBSERVATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final MetadataStore metadata;

    public LevelMigration(EventLoop loop, MetadataStore metadata) {
        this.loop = loop;
        this.metadata = metadata;
    }

    /** Throws unless this release supports {@code level}. */
    public static void requireSupportedLevel(int level) {
        if (level > FeatureLevel.HIGHEST) {
            throw new IllegalStateException(
                    "The cluster has featureLevel=%d, but this release supports up to %d; upgrade this node"
                            .formatted(level, FeatureLevel.HIGHEST));
        }
    }

    /** Tries once to raise the level of a stopped cluster. {@code onDone} must read the level again. */
    public void raiseLevel(Runnable onDone) {
        requireStoppedCluster(
                config -> metadata.compareAndSet(
                        MetadataTable.CLUSTER,
                        ClusterConfig.KEY,
                        config,
                        config.withFeatureLevel(FeatureLevel.LOWEST),
                        outcome -> {
                            if (outcome == MetadataStore.Outcome.APPLIED) {
                                LOGGER.info(
                                        "Raised the stopped cluster from featureLevel={} to {}",
                                        config.featureLevel(),
                                        FeatureLevel.LOWEST);
                            }
                            onDone.run();
                        }),
                onDone);
    }

    /** Throws on the event loop if the level is too high, or sequencers run below the lowest one, and otherwise runs {@code onPassed}. It changes nothing. */
    public void checkLevel(Runnable onPassed) {
        readOutdatedConfig(config -> requireStoppedCluster(stoppedConfig -> onPassed.run(), onPassed), onPassed);
    }

    private void requireStoppedCluster(Consumer<ClusterConfig> onStopped, Runnable onSupported) {
        readTable(
                MetadataTable.STATUSES,
                earlier -> loop.schedule(
                        OBSERVATION_NANOS,
                        () -> readTable(
                                MetadataTable.STATUSES,
                                later -> readOutdatedConfig(
                                        config -> {
                                            requireUnchangedStatuses(config, earlier, later);
                                            onStopped.accept(config);
                                        },
                                        onSupported))));
    }

    private static void requireUnchangedStatuses(
            ClusterConfig config,
            Map<String, Versioned<NodeStatus>> earlier,
            Map<String, Versioned<NodeStatus>> later) {
        List<String> runningIds = later.keySet().stream()
                .filter(nodeId -> !Objects.equals(later.get(nodeId), earlier.get(nodeId)))
                .toList();
        if (!runningIds.isEmpty()) {
            throw new IllegalStateException(
                    ("The sequencers %s run at featureLevel=%d, but a rolling upgrade to this release needs level %d."
                                    + " Stop every node and start them all on this release, or first upgrade to"
                                    + " release 0.4.0 and run 'lattice admin raise-level %3$d'.")
                            .formatted(runningIds, config.featureLevel(), FeatureLevel.LOWEST));
        }
    }

    private void readOutdatedConfig(Consumer<ClusterConfig> onOutdated, Runnable onSupported) {
        readTable(MetadataTable.CLUSTER, records -> {
            Versioned<ClusterConfig> stored = records.get(ClusterConfig.KEY);
            if (stored != null) {
                requireSupportedLevel(stored.value().featureLevel());
            }
            if (stored != null && stored.value().featureLevel() < FeatureLevel.LOWEST) {
                onOutdated.accept(stored.value());
            } else {
                onSupported.run();
            }
        });
    }

    private <T> void readTable(MetadataTable<T> table, Consumer<Map<String, Versioned<T>>> callback) {
        metadata.readTable(
                table,
                result -> result.ifPresentOrElse(
                        callback, () -> loop.schedule(RETRY_NANOS, () -> readTable(table, callback))));
    }
}
