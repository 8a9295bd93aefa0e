package dev.lattice.archive.write;

import dev.lattice.archive.cluster.ClusterSource;
import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.cluster.ArchiveStatus;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one cluster's archive current. One thread calls {@link #archiveLog}, and another {@link #maintainBases}.
 *
 * <p>An archiver is on standby while another has lately written the {@link ArchiveHead}. That only saves work: all other
 * objects have unique keys and hold committed data, so concurrent archivers cannot damage the archive.
 */
public final class Archiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(5);

    /** The lag from which the status names the shards that cause it. */
    private static final Duration EXPLAINED_LAG = Duration.ofSeconds(10);

    private final String writerId = UUID.randomUUID().toString();
    private final ClusterSource cluster;
    private final ObjectStore store;
    private final InstantSource clock;
    private final SegmentWriter segments;
    private final BaseWriter bases;

    /** For each shard, the time before which a restore has every entry. */
    private final long[] restorableMillis;

    /** A segment after each base copy shows that the archive is complete beyond that copy. */
    private final AtomicBoolean isSegmentRequired = new AtomicBoolean();

    private volatile boolean isActive;
    private volatile boolean isStandby;
    private volatile long completeMillis;
    private volatile String logProblem = "";
    private volatile String baseProblem = "";
    private volatile String shardProblem = "";

    /** Writes to the cluster's own archive in {@code destination}. {@code pollExecutor} needs a thread per sequencer. */
    public Archiver(
            ClusterSource cluster,
            ObjectStore destination,
            ArchiveSettings settings,
            InstantSource clock,
            ShardTaskRunner tasks,
            Executor pollExecutor) {
        this.cluster = cluster;
        this.store =
                destination.openChild(Catalog.getArchiveName(cluster.getConfig().clusterId()));
        this.clock = clock;
        this.segments = new SegmentWriter(cluster, store, clock, pollExecutor);
        this.bases = new BaseWriter(cluster, store, settings, clock, tasks);
        this.restorableMillis = new long[cluster.getConfig().shardCount()];
        this.completeMillis = clock.millis();
    }

    /** Runs one round, and returns the time from its start to the next one. */
    public Duration archiveLog() throws InterruptedException {
        try {
            Duration interval = runRound();
            logProblem = reportProblem(logProblem, "");
            return interval;
        } catch (IOException failure) {
            logProblem = reportProblem(logProblem, "The destination fails: " + describeFailure(failure));
            return IDLE_INTERVAL;
        }
    }

    /** Writes the base copies that are due, and returns the time from its start to the next call. */
    public Duration maintainBases() throws InterruptedException {
        try {
            // This also runs while segments cannot be written, because expiry may free the space for them.
            if (isActive && bases.renewBases(segments.getPosition())) {
                isSegmentRequired.set(true);
            }
            baseProblem = reportProblem(baseProblem, "");
            return IDLE_INTERVAL;
        } catch (IOException | IllegalStateException failure) {
            baseProblem = reportProblem(baseProblem, "A base copy fails: " + describeFailure(failure));
            return TAKEOVER_TIMEOUT;
        }
    }

    public boolean isStandby() {
        return isStandby;
    }

    /** Until a first base copy of every shard exists, {@code completeMillis} is when archiving began. */
    public ArchiveStatus getStatus() {
        String problem = Stream.of(logProblem, baseProblem, shardProblem)
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
        return new ArchiveStatus(store.getLocation(""), completeMillis, clock.millis(), problem);
    }

    private Duration runRound() throws IOException, InterruptedException {
        ArchiveHead head = ArchiveHead.readHead(store).orElse(null);
        isStandby = head != null
                && !head.writerId().equals(writerId)
                && Math.abs(clock.millis() - head.writtenMillis()) < TAKEOVER_TIMEOUT.toMillis();
        if (head != null && (isStandby || !isActive)) {
            completeMillis = head.completeMillis();
        }
        if (isStandby) {
            isActive = false;
            return IDLE_INTERVAL;
        }
        if (!isActive) {
            Arrays.fill(restorableMillis, completeMillis);
        }
        segments.loadPosition(head);
        isActive = true;
        // A restore's entries would be copied twice, since a base copy follows it.
        boolean hasBacklog =
                !cluster.isRestoreIncomplete() && segments.archiveEntries(isSegmentRequired.getAndSet(false));
        SegmentWriter.Position position = segments.getPosition();
        updateCompleteTime(position);
        new ArchiveHead(writerId, clock.millis(), position.lastSequence(), completeMillis).writeHead(store);
        return hasBacklog ? Duration.ZERO : ROUND_INTERVAL;
    }

    private void updateCompleteTime(SegmentWriter.Position position) {
        int missingBaseCount = 0;
        int lateCount = 0;
        for (int shard = 0; shard < restorableMillis.length; shard++) {
            ShardCursor cursor = position.cursors().get(shard);
            if (bases.hasBase(shard, position)) {
                restorableMillis[shard] = cursor.completeMillis();
            } else {
                missingBaseCount++;
            }
            lateCount += clock.millis() - cursor.completeMillis() > EXPLAINED_LAG.toMillis() ? 1 : 0;
        }
        completeMillis = Arrays.stream(restorableMillis).min().orElseThrow();
        if (cluster.isRestoreIncomplete()) {
            shardProblem = "It waits for the end of the restore";
        } else if (lateCount > 0) {
            shardProblem = lateCount + " shards have no reachable owner, or a backlog";
        } else {
            shardProblem = missingBaseCount > 0 ? missingBaseCount + " shards wait for a base copy" : "";
        }
    }

    private static String describeFailure(Exception failure) {
        return failure instanceof FileSystemException ? failure.toString() : String.valueOf(failure.getMessage());
    }

    /** Logs only the start and the end of a series of failures, and returns {@code problem}. */
    private static String reportProblem(String previousProblem, String problem) {
        if (previousProblem.isEmpty() && !problem.isEmpty()) {
            LOGGER.warn("{}", problem);
        } else if (!previousProblem.isEmpty() && problem.isEmpty()) {
            LOGGER.info("Recovered from: {}", previousProblem);
        }
        return problem;
    }
}
