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
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one cluster's archive current. {@link #archiveLog}, {@link #maintainBases} and {@link #expireObjects} have a thread each.
 *
 * <p>An archiver is on standby while another writes the {@link ArchiveHead}; see {@link TakeoverPolicy}. That only saves work:
 * all other objects have unique keys and hold committed data, so concurrent archivers cannot damage the archive. The active
 * one reads the head just before it writes it, so of two active ones, at least one sees the other in its next round.
 */
public final class Archiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
    private static final Duration IMPORT_ROUND_INTERVAL = Duration.ofMillis(250);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    /** The lag from which the status names the shards that cause it. */
    private static final Duration EXPLAINED_LAG = Duration.ofSeconds(10);

    private final String writerId;
    private final ClusterSource cluster;
    private final ObjectStore store;
    private final ArchiveSettings settings;
    private final ArchiverEnvironment environment;
    private final long startNanos;
    private final ClusterTime time;
    private final TakeoverPolicy takeoverPolicy;
    private final SegmentWriter segments;
    private final BaseWriter bases;
    private final Expiry expiry;

    /** For each shard, the time before which a restore has every entry, or 0. */
    private final long[] restorableMillis;

    /** A segment after each base copy shows that the archive is complete beyond that copy. */
    private final AtomicBoolean isSegmentRequired = new AtomicBoolean();

    // Confined to the thread of archiveLog.
    private long headSequence;
    private int answeredShardCount;
    private BitSet backlogShards = new BitSet();

    // Confined to the thread of expireObjects.
    private long nextExpiryNanos;
    private long expiryRetryNanos = RETRY_INTERVAL.toNanos();

    private volatile boolean isActive;
    private volatile boolean isStandby;
    private volatile boolean areCoordinatorsReachable = true;
    private volatile long completeMillis;
    private volatile String logProblem = "";
    private volatile String baseProblem = "";
    private volatile String shardProblem = "";
    private volatile String expiryProblem = "";

    /** Writes to the cluster's own archive in {@code destination}. */
    public Archiver(
            ClusterSource cluster,
            ObjectStore destination,
            ArchiveSettings settings,
            ArchiverEnvironment environment,
            ShardTaskRunner tasks) {
        this.writerId = environment.idGenerator().get().toString();
        this.cluster = cluster;
        this.store =
                destination.openChild(Catalog.getArchiveName(cluster.getConfig().clusterId()));
        this.settings = settings;
        this.environment = environment;
        this.startNanos = environment.getNanoTime();
        this.nextExpiryNanos = startNanos;
        this.time = new ClusterTime(environment, settings.retention());
        this.takeoverPolicy = new TakeoverPolicy(environment, time);
        this.segments = new SegmentWriter(cluster, store, environment, time);
        this.bases = new BaseWriter(cluster, store, settings, environment, time, tasks);
        this.expiry = new Expiry(store, settings, cluster.getConfig().shardCount());
        this.restorableMillis = new long[cluster.getConfig().shardCount()];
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
            if (isActive && time.isKnown() && bases.renewBases(segments.getPosition(), expiry.getDamage())) {
                isSegmentRequired.set(true);
            }
            baseProblem = reportProblem(baseProblem, "");
            return IDLE_INTERVAL;
        } catch (IOException | IllegalStateException failure) {
            baseProblem = reportProblem(baseProblem, "A base copy fails: " + describeFailure(failure));
            return RETRY_INTERVAL;
        }
    }

    /**
     * Runs a pass of expiry if one is due, and returns the time from its start to the next call. This also runs while segments
     * cannot be written, because it may free the space for them. A problem is reported until a pass has none.
     */
    public Duration expireObjects() {
        OptionalLong nowMillis = time.findConfirmedMillis();
        if (!isActive) {
            expiryProblem = "";
            nextExpiryNanos = environment.getNanoTime();
        } else if (nowMillis.isPresent() && environment.getNanoTime() - nextExpiryNanos >= 0) {
            long intervalNanos = settings.getExpiryInterval().toNanos();
            if (runExpiry(nowMillis.getAsLong())) {
                expiryProblem = reportProblem(expiryProblem, "");
                expiryRetryNanos = RETRY_INTERVAL.toNanos();
            } else {
                intervalNanos = Math.min(intervalNanos, expiryRetryNanos);
                expiryRetryNanos = 2 * intervalNanos;
            }
            nextExpiryNanos = environment.getNanoTime() + intervalNanos;
        }
        return IDLE_INTERVAL;
    }

    public boolean isStandby() {
        return isStandby;
    }

    /** Returns whether the archive has a damaged object, or one that should have been deleted. */
    public boolean hasExpiryProblem() {
        return !expiryProblem.isEmpty();
    }

    /** Without the coordinators, an archiver learns of no revocation and writes no base copy. */
    public void setCoordinatorsReachable(boolean areReachable) {
        areCoordinatorsReachable = areReachable;
    }

    /** Its times are the cluster's. Until a first base copy of every shard exists, {@code completeMillis} is when archiving began. */
    public ArchiveStatus getStatus() {
        String problem = Stream.concat(
                        Stream.of(logProblem, baseProblem, shardProblem)
                                .filter(text -> !text.isEmpty())
                                .limit(1),
                        Stream.of(expiryProblem).filter(text -> !text.isEmpty()))
                .collect(Collectors.joining(". "));
        long knownMillis = completeMillis;
        long nowMillis = time.getTimeMillis();
        long startMillis = nowMillis - TimeUnit.NANOSECONDS.toMillis(environment.getNanoTime() - startNanos);
        return new ArchiveStatus(
                store.getLocation(""),
                knownMillis == 0 ? startMillis : knownMillis,
                nowMillis,
                problem,
                store.getUrl());
    }

    private Duration runRound() throws IOException, InterruptedException {
        if (!isActive) {
            answeredShardCount = segments.probeOwners();
        }
        // A round that fails does not reach the head, so another archiver may have taken over.
        if ((!isActive || !logProblem.isEmpty()) && !acquireRole()) {
            return IDLE_INTERVAL;
        }
        segments.loadPosition(headSequence);
        isActive = true;
        Duration interval = ROUND_INTERVAL;
        if (cluster.isRestoreIncomplete()) {
            // A restore's entries would be copied twice, since a base copy follows it.
            answeredShardCount = segments.probeOwners();
        } else {
            interval = archiveEntries();
        }
        if (!acquireRole()) {
            return IDLE_INTERVAL;
        }
        SegmentWriter.Position position = segments.getPosition();
        updateCompleteTime(position);
        writeHead(position.lastSequence(), completeMillis, position.lastChangeSequence());
        return interval;
    }

    private Duration archiveEntries() throws IOException, InterruptedException {
        SegmentWriter.Round round = segments.archiveEntries(isSegmentRequired.getAndSet(false));
        // A large answer can take two rounds.
        backlogShards.or(round.answeredShards());
        answeredShardCount = backlogShards.cardinality();
        backlogShards = round.hasBacklog() || round.isImporting() ? round.answeredShards() : new BitSet();
        if (round.hasBacklog()) {
            return Duration.ZERO;
        }
        return round.isImporting() ? IMPORT_ROUND_INTERVAL : ROUND_INTERVAL;
    }

    /** Reads the head, and returns whether this archiver has the active role or has now taken it. */
    private boolean acquireRole() throws IOException {
        long readStartNanos = environment.getNanoTime();
        ArchiveHead head = ArchiveHead.readHead(store).orElse(null);
        boolean isForeign = head != null && !head.writerId().equals(writerId);
        if (head != null) {
            headSequence = head.lastSequence();
            isStandby = isForeign
                    && !takeoverPolicy.isTakeoverDue(head, environment.getNanoTime() - readStartNanos, countReach());
            if (isStandby || !isActive) {
                completeMillis = head.completeMillis();
                Arrays.fill(restorableMillis, completeMillis);
            }
            if (isStandby) {
                isActive = false;
                return false;
            }
            if (isForeign && !isActive) {
                // The previous archiver may only be slow, and must not continue.
                writeHead(head.lastSequence(), head.completeMillis(), head.lastChangeSequence());
            }
        }
        isStandby = false;
        takeoverPolicy.clearObservations();
        return true;
    }

    private void writeHead(long lastSequence, long headCompleteMillis, long lastChangeSequence) throws IOException {
        new ArchiveHead(
                        writerId,
                        time.getTimeMillis(),
                        lastSequence,
                        headCompleteMillis,
                        lastChangeSequence,
                        countReach())
                .writeHead(store);
    }

    private int countReach() {
        return answeredShardCount + (areCoordinatorsReachable ? 1 : 0);
    }

    /** Returns whether the pass had no problem. */
    private boolean runExpiry(long nowMillis) {
        var hasProblem = new AtomicBoolean();
        Consumer<String> onProblem = problem -> {
            if (!hasProblem.getAndSet(true)) {
                expiryProblem = reportProblem(expiryProblem, "Expiry is incomplete: " + problem);
            }
        };
        try {
            expiry.deleteExpiredObjects(nowMillis, time.isConfirmed(), onProblem);
        } catch (IOException failure) {
            onProblem.accept(describeFailure(failure));
        }
        return !hasProblem.get();
    }

    private void updateCompleteTime(SegmentWriter.Position position) {
        int missingBaseCount = 0;
        int lateCount = 0;
        long nowMillis = time.getTimeMillis();
        for (int shard = 0; shard < restorableMillis.length; shard++) {
            ShardCursor cursor = position.cursors().get(shard);
            if (bases.hasBase(shard, position)) {
                restorableMillis[shard] = cursor.completeMillis();
            } else {
                missingBaseCount++;
            }
            lateCount += nowMillis - cursor.completeMillis() > EXPLAINED_LAG.toMillis() ? 1 : 0;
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

    static String describeFailure(Exception failure) {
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
