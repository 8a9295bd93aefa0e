package dev.lattice.cli.node;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.cluster.TransferSettings;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.archive.write.ArchiveSettings;
import dev.lattice.archive.write.Archiver;
import dev.lattice.archive.write.ArchiverEnvironment;
import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.protocol.cluster.ArchiveStatus;
import dev.lattice.protocol.cluster.MetadataTable;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "archiver",
        description = "Runs one archiver: it copies every committed edit to a directory or to S3, seconds behind.")
public final class ArchiverCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiverCommand.class);
    private static final Duration JOIN_INTERVAL = Duration.ofMillis(500);
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(2);
    private static final Duration COPY_RETRY_TIMEOUT = Duration.ofSeconds(20);

    /** Each thread waits one round trip per page of 256 KiB, so 4 reached only 30 MB/s across sites. */
    private static final int COPY_THREAD_COUNT = 16;

    @Mixin
    private NodeOptions options;

    @Option(names = "--coordinators", required = true, paramLabel = "HOST:PORT,...", description = "Every coordinator.")
    private String coordinators;

    @Option(
            names = "--destination",
            required = true,
            paramLabel = "DIR_OR_S3_URL",
            description = "A directory, or s3://BUCKET/PREFIX with the optional parameters region and endpoint.")
    private String destination;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            defaultValue = "7d",
            description = "How far back a restore can go.")
    private Duration retention;

    @Option(
            names = "--base-interval",
            paramLabel = "DURATION",
            description =
                    "The age at which a shard's base copy is renewed. Default: a seventh of --retention, up to 1d.")
    private @Nullable Duration baseInterval;

    @Option(
            names = "--max-rate",
            defaultValue = "64",
            paramLabel = "MIB_PER_SECOND",
            description = "Limits the traffic of base copies.")
    private double maxMebibytesPerSecond;

    /** One iteration of a thread, which returns the time from its start to the next one. */
    private interface PeriodicTask {
        Duration runOnce() throws InterruptedException;
    }

    private volatile @Nullable Archiver archiver;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var settings = new ArchiveSettings(
                retention,
                Objects.requireNonNullElse(
                        baseInterval,
                        Duration.ofSeconds(Math.min(
                                retention.toSeconds() / 7 + 1,
                                Duration.ofDays(1).toSeconds()))));
        var transferSettings =
                new TransferSettings(maxMebibytesPerSecond, COPY_THREAD_COUNT, COPY_RETRY_TIMEOUT, false);
        ObjectStore store = ObjectStore.open(destination);
        var cluster = new ClusterAccess(Ensemble.parse(coordinators, options.loadCredentials()), transferSettings);
        var process = new NodeProcess(options);
        long startNanos = System.nanoTime();
        Gauge.builder("lattice.archive.lag", () -> {
                    Archiver current = archiver;
                    if (current == null) {
                        return (System.nanoTime() - startNanos) / 1e9;
                    }
                    ArchiveStatus status = current.getStatus();
                    return Math.max(0, status.reportedAtMillis() - status.completeMillis()) / 1000.0;
                })
                .baseUnit("seconds")
                .description("The age of the oldest edit that a restore from the archive may lack")
                .register(process.getMetrics());
        Gauge.builder("lattice.archive.expiry.healthy", () -> {
                    Archiver current = archiver;
                    return current != null && current.hasExpiryProblem() ? 0 : 1;
                })
                .description("0 while the archive has a damaged object, or an expired one that cannot be deleted")
                .register(process.getMetrics());
        LOGGER.info("Waiting for the cluster of coordinators={}", coordinators);
        startThread("archive-log", () -> {
            Archiver current = archiver;
            return current == null ? joinCluster(cluster, store, settings) : current.archiveLog();
        });
        process.runUntilSignal(
                () -> archiver == null ? Optional.of("it has not joined the cluster") : Optional.empty(), () -> {});
        return 0;
    }

    private Duration joinCluster(ClusterAccess cluster, ObjectStore store, ArchiveSettings settings) {
        try {
            cluster.joinCluster();
        } catch (AdminException failure) {
            LOGGER.debug("Cannot join the cluster", failure);
            return JOIN_INTERVAL;
        }
        var created = new Archiver(
                cluster, store, settings, ArchiverEnvironment.createSystemEnvironment(), cluster.getTasks());
        startThread("archive-bases", created::maintainBases);
        startThread("archive-expiry", created::expireObjects);
        startThread("archive-status", () -> publishStatus(cluster.getAdmin(), created));
        archiver = created;
        return Duration.ZERO;
    }

    private static Duration publishStatus(ClusterAdmin admin, Archiver archiver) {
        try {
            if (archiver.isStandby()) {
                admin.readConfig();
            } else {
                ArchiveStatus status = archiver.getStatus();
                UUID key = UUID.nameUUIDFromBytes(status.destination().getBytes(StandardCharsets.UTF_8));
                admin.putRecord(MetadataTable.ARCHIVES, key.toString(), status);
            }
            archiver.setCoordinatorsReachable(true);
        } catch (AdminException failure) {
            archiver.setCoordinatorsReachable(false);
            LOGGER.debug("Cannot publish the status", failure);
        }
        return STATUS_INTERVAL;
    }

    private static void startThread(String name, PeriodicTask task) {
        Runnable loop = () -> {
            try {
                while (true) {
                    long startNanos = System.nanoTime();
                    TimeUnit.NANOSECONDS.sleep(task.runOnce().toNanos() - (System.nanoTime() - startNanos));
                }
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
            }
        };
        new Thread(loop, name).start();
    }
}
