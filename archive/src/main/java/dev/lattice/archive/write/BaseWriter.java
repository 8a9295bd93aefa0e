package dev.lattice.archive.write;

import dev.lattice.archive.cluster.ClusterSource;
import dev.lattice.archive.cluster.RetryTimeoutException;
import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.DamagedObjectException;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.cluster.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each shard a base copy that the segments continue, and renews it. */
final class BaseWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseWriter.class);

    /** A manifest lists the shards that were begun within this time, so a crash loses little work. */
    private static final Duration BATCH_DURATION = Duration.ofSeconds(30);

    /** A shard is copied again once a restore would replay more than this, and more than its copy holds. */
    private static final long MIN_REPLAY_BYTES = 32 << 20;

    /** A shard whose owner has been silent for this long would only occupy a thread. */
    private static final Duration MAX_CURSOR_AGE = Duration.ofSeconds(10);

    private final ClusterSource cluster;
    private final ObjectStore store;
    private final ArchiveSettings settings;
    private final ArchiverEnvironment environment;
    private final ClusterTime time;
    private final ShardTaskRunner tasks;
    private volatile Map<Integer, Catalog.Base> newestBases = Map.of();
    private volatile long loadCount = -1;
    private long loadNanos;
    private List<ShardCursor> previousCursors = List.of();

    BaseWriter(
            ClusterSource cluster,
            ObjectStore store,
            ArchiveSettings settings,
            ArchiverEnvironment environment,
            ClusterTime time,
            ShardTaskRunner tasks) {
        this.cluster = cluster;
        this.store = store;
        this.settings = settings;
        this.environment = environment;
        this.time = time;
        this.tasks = tasks;
    }

    /** Returns whether {@code shard} is known to be restorable to {@code position}. Thread-safe. */
    boolean hasBase(int shard, SegmentWriter.Position position) {
        if (loadCount != position.loadCount()) {
            return false;
        }
        Catalog.Base base = newestBases.get(shard);
        return base != null && base.isContinuedBy(position.cursors().get(shard));
    }

    /** Writes at most one manifest, and returns whether it did. */
    boolean renewBases(SegmentWriter.Position position, Expiry.Damage damage) throws IOException, InterruptedException {
        if (loadCount != position.loadCount() || hasElapsed(loadNanos, settings.getExpiryInterval())) {
            // Expiry reports a damaged manifest.
            newestBases = Catalog.groupBasesByShard(Catalog.readManifests(store, problem -> {})).entrySet().stream()
                    .collect(Collectors.toMap(
                            Map.Entry::getKey, bases -> bases.getValue().get(0)));
            loadCount = position.loadCount();
            loadNanos = environment.getNanoTime();
        }
        List<Integer> dueShards = IntStream.range(0, position.cursors().size())
                .filter(shard -> isBaseDue(shard, position, damage))
                .boxed()
                .sorted(Comparator.comparing(shard -> hasBase(shard, position)))
                .toList();
        previousCursors = position.cursors();
        return !dueShards.isEmpty() && !cluster.isRestoreIncomplete() && copyShards(dueShards, position);
    }

    private boolean isBaseDue(int shard, SegmentWriter.Position position, Expiry.Damage damage) {
        ShardCursor cursor = position.cursors().get(shard);
        boolean isAnswered = !isOlderThan(cursor.completeMillis(), MAX_CURSOR_AGE)
                || (!previousCursors.isEmpty() && !cursor.hasSamePosition(previousCursors.get(shard)));
        if (!cursor.isKnown() || !isAnswered) {
            return false;
        }
        Catalog.Base base = newestBases.get(shard);
        return base == null
                || !base.isContinuedBy(cursor)
                || isOlderThan(base.copy().finishedMillis(), settings.baseInterval())
                // Another archiver may have written later segments, which this one has yet to continue.
                || base.manifest().firstSequence()
                        <= Math.max(position.lostSequence(), Math.min(position.lastSequence(), damage.lostSequence()))
                || damage.isAffected(base)
                || cursor.byteCount() - base.copy().cursor().byteCount()
                        > Math.max(MIN_REPLAY_BYTES, base.copy().valueBytes());
    }

    private boolean copyShards(List<Integer> shards, SegmentWriter.Position position)
            throws IOException, InterruptedException {
        // This fails while the coordinators are down, before any shard is copied in vain.
        var unused = cluster.readRecoveryEpochs();
        Instant startedAt = Instant.ofEpochMilli(time.getTimeMillis());
        long startNanos = environment.getNanoTime();
        long firstSequence = position.lastSequence() + 1;
        String baseId = Catalog.createBaseIdPrefix(firstSequence)
                + environment.idGenerator().get();
        var target = new ShardCopier.Target(
                store, Catalog.VALUES_DIRECTORY + "/" + baseId + "/", time::getUpperBoundMillis, () -> {});
        List<Optional<ShardCopy>> results = tasks.processShards(
                "Copying",
                shards.size(),
                index -> hasElapsed(startNanos, BATCH_DURATION)
                        ? Optional.empty()
                        : copyShard(
                                target, shards.get(index), position.cursors().get(shards.get(index))));
        // A forced recovery during the copy may have replaced the log that it belongs to.
        List<Long> recoveryEpochs = cluster.readRecoveryEpochs();
        List<ShardCopy> copies = results.stream()
                .flatMap(Optional::stream)
                .filter(copy -> copy.cursor().recoveryEpoch() == recoveryEpochs.get(copy.shard()))
                .toList();
        if (copies.isEmpty()) {
            return false;
        }
        ClusterConfig config = cluster.getConfig();
        var manifest = new BaseManifest(
                BaseManifest.FORMAT_VERSION,
                baseId,
                config.clusterId(),
                config.shardCount(),
                config.featureLevel(),
                startedAt.toString(),
                firstSequence,
                cluster.listRevocations(),
                copies);
        manifest.writeManifest(Catalog.openBase(store, baseId));
        Map<Integer, Catalog.Base> bases = new HashMap<>(newestBases);
        copies.forEach(copy -> bases.put(copy.shard(), new Catalog.Base(manifest, copy)));
        newestBases = bases;
        Backup.listOmissions(manifest).forEach(omission -> LOGGER.error("The base copy is incomplete: {}", omission));
        LOGGER.info("Wrote base={} with shardCount={}", baseId, copies.size());
        return true;
    }

    private Optional<ShardCopy> copyShard(ShardCopier.Target target, int shard, ShardCursor cursor)
            throws IOException, InterruptedException {
        Catalog.Base base = newestBases.get(shard);
        if (base != null && isReusable(base.copy(), cursor)) {
            ShardCopy copy = base.copy();
            return Optional.of(new ShardCopy(
                    shard,
                    cursor,
                    time.getUpperBoundMillis(),
                    copy.indexesByStartId(),
                    copy.documentCount(),
                    copy.valueBytes(),
                    copy.files(),
                    copy.headFiles(),
                    List.of()));
        }
        try {
            return Optional.of(target.copyShard(cluster, shard, cursor));
        } catch (RetryTimeoutException timeout) {
            LOGGER.warn("Postponing a base copy: {}", timeout.getMessage());
            return Optional.empty();
        }
    }

    private boolean isReusable(ShardCopy copy, ShardCursor cursor) throws IOException {
        if (copy.cursor().recoveryEpoch() != cursor.recoveryEpoch()
                || copy.computeMinIndex() != cursor.index()
                || !copy.omissions().isEmpty()) {
            return false;
        }
        try {
            for (ValueFile file : copy.listAllFiles()) {
                file.verifyChecksum(store);
            }
            return true;
        } catch (DamagedObjectException damage) {
            LOGGER.error("Replacing a base copy: {}", damage.getMessage());
            return false;
        }
    }

    private boolean hasElapsed(long sinceNanos, Duration duration) {
        return environment.getNanoTime() - sinceNanos >= duration.toNanos();
    }

    /** A time in the future counts too, since it comes from a clock that was wrong. */
    private boolean isOlderThan(long timeMillis, Duration age) {
        long ageMillis = time.getTimeMillis() - timeMillis;
        return ageMillis >= age.toMillis() || -ageMillis > Catalog.MAX_CLOCK_ERROR.toMillis();
    }
}
