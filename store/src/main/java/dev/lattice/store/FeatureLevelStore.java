package dev.lattice.store;

import dev.lattice.log.LogEnvironment;
import dev.lattice.log.storage.StorageFailures;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.MetadataStore.Versioned;
import dev.lattice.runtime.RecordRestorer;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A sequencer's durable copy of the feature level, to which it raises coordinators that have lost that write. */
public final class FeatureLevelStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeatureLevelStore.class);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final byte[] key = {'l'};
    private final LogEnvironment environment;
    private int savedLevel;

    public FeatureLevelStore(LogEnvironment environment) {
        this.environment = environment;
    }

    public void start() {
        environment
                .readExecutor()
                .submit(
                        () -> {
                            byte[] value = environment.store().get(key);
                            return value == null
                                    ? 0
                                    : StoredFormat.openValue(value).readVarint32();
                        },
                        this::startWatching,
                        failure -> {
                            LOGGER.error(
                                    "Cannot read this sequencer's copy of the feature level",
                                    StorageFailures.requireStorageFailure(failure));
                            startWatching(0);
                        });
    }

    private void startWatching(int loadedLevel) {
        savedLevel = loadedLevel;
        saveLevel();
        environment.getClusterLevel().addListener(this::saveLevel);
        var restorer = new RecordRestorer<>(
                environment.loop(), environment.metadata(), MetadataTable.CLUSTER, ClusterConfig.KEY, this::raiseLevel);
        environment.metadata().watchTable(MetadataTable.CLUSTER, restorer::handleReport);
    }

    private void saveLevel() {
        int level = environment.getClusterLevel().getLevel();
        if (level <= savedLevel) {
            return;
        }
        environment
                .applyExecutor()
                .submit(
                        () -> {
                            environment
                                    .store()
                                    .write(
                                            new WriteBatch()
                                                    .put(
                                                            key,
                                                            StoredFormat.encodeValue(
                                                                    writer -> writer.writeVarint(level))),
                                            true);
                            return level;
                        },
                        writtenLevel -> savedLevel = writtenLevel,
                        failure -> {
                            LOGGER.error(
                                    "Cannot write this sequencer's copy of featureLevel={}",
                                    level,
                                    StorageFailures.requireStorageFailure(failure));
                            environment.loop().schedule(RETRY_NANOS, this::saveLevel);
                        });
    }

    private Optional<ClusterConfig> raiseLevel(@Nullable Versioned<ClusterConfig> stored) {
        int level = Math.max(savedLevel, environment.getClusterLevel().getLevel());
        return Optional.ofNullable(stored)
                .map(Versioned::value)
                .filter(config -> config.featureLevel() < level)
                .map(config -> config.withFeatureLevel(level));
    }
}
