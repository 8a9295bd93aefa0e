package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.cluster.SpillFile;
import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.DamagedObjectException;
import dev.lattice.archive.format.LaterChanges;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.log.LogEntry;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.LogRecord;
import dev.lattice.store.RecordTimes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of some shards at one time: for each, the newest intact base copy before that time, and the entries that
 * follow it. Creating a plan checks every object that it uses, and holds the entries in a temporary file.
 */
public final class RestorePlan implements AutoCloseable {
    /** The target of a restore to the end of the archive. */
    public static final long LATEST = Long.MAX_VALUE;

    private static final int MAX_BUFFERED_BYTES = 16 << 20;
    private static final int MAX_LISTED_PROBLEM_COUNT = 10;

    /** A record can be committed, and so archived, this long after its time. */
    private static final long MAX_COMMIT_DELAY_MILLIS = 5_000;

    /** The log is read this far beyond the target's apparent end, which a forward step of the cluster's clocks may have caused. */
    private static final long MAX_CLOCK_STEP_DURATION_MILLIS = 3_600_000;

    private final Catalog catalog;
    private final long targetMillis;
    private final List<Integer> selectedShards;
    private final boolean allowsIncomplete;
    private final SpillFile spillFile = new SpillFile();
    private final NavigableMap<Integer, ShardLog> logsByShard = new ConcurrentSkipListMap<>();
    private final LaterChangeScan laterChanges;

    /** For a backup, the changes in the archives of its cluster. */
    private final List<LaterChangeScan> archivedChanges = new ArrayList<>();

    private final Set<String> problems = Collections.synchronizedSet(new LinkedHashSet<>());
    private int featureLevel;

    /** Whether any shard has shown a record from well after the target. */
    private boolean hasPassedTarget;

    /** The times of the last segment that was read, and of the last one whose entries were needed. */
    private long lastSegmentMillis;

    private long lastNeededSegmentMillis;

    private RestorePlan(Catalog catalog, long targetMillis, List<Integer> selectedShards, boolean allowsIncomplete) {
        this.catalog = catalog;
        this.targetMillis = targetMillis;
        this.selectedShards = selectedShards;
        this.allowsIncomplete = allowsIncomplete;
        this.laterChanges = new LaterChangeScan(catalog);
        problems.addAll(catalog.problems());
    }

    /**
     * Plans a restore of one document's shard, or of all shards if {@code documentId} is null.
     *
     * @param allowsIncomplete whether to take each shard as far as it can be restored. Otherwise missing data causes an
     *     {@link IllegalArgumentException} that names the latest restorable time
     */
    public static RestorePlan createPlan(
            Catalog catalog,
            long targetMillis,
            @Nullable String documentId,
            boolean allowsIncomplete,
            ShardTaskRunner tasks)
            throws IOException, InterruptedException {
        if (catalog.isBackup() && targetMillis != LATEST) {
            throw new IllegalArgumentException("--time needs an archive, but "
                    + catalog.store().getLocation("") + " is a backup as of "
                    + catalog.manifests().get(0).startedAt());
        }
        if (catalog.manifests().isEmpty()) {
            throw new IllegalArgumentException(formatProblems(catalog.problems())
                    + catalog.store().getLocation("") + " has no base copy, so it cannot be restored to any time.");
        }
        int shardCount = catalog.manifests().get(0).shardCount();
        List<Integer> shards = documentId == null
                ? IntStream.range(0, shardCount).boxed().toList()
                : List.of(ClusterConfig.getShard(documentId, shardCount));
        var plan = new RestorePlan(catalog, targetMillis, shards, allowsIncomplete);
        try {
            plan.collectData(tasks);
            if (!allowsIncomplete && plan.countIncompleteShards() > 0) {
                throw new IllegalArgumentException(plan.describeFailure(tasks));
            }
            // A running cluster knows the later changes of a document that it has not lost.
            if (documentId == null) {
                plan.requireLaterChanges();
            }
            return plan;
        } catch (IOException | InterruptedException | RuntimeException exception) {
            plan.close();
            throw exception;
        }
    }

    /** Returns the earliest time at which every shard has a base copy. */
    public static Optional<Instant> findEarliestTime(Catalog catalog) {
        Map<Integer, List<Catalog.Base>> basesByShard = catalog.groupBasesByShard();
        return basesByShard.values().stream()
                .filter(bases -> basesByShard.size() == bases.get(0).manifest().shardCount())
                .map(bases ->
                        Instant.ofEpochMilli(bases.get(bases.size() - 1).copy().finishedMillis()))
                .max(Comparator.naturalOrder());
    }

    public long getClusterId() {
        return catalog.manifests().get(0).clusterId();
    }

    public int getFeatureLevel() {
        return featureLevel;
    }

    /** Returns all revocations up to the end of the archive. */
    public List<StoredRevocation> listRevocations() {
        return Stream.concat(Stream.of(laterChanges), archivedChanges.stream())
                .flatMap(scan -> scan.listRevocations().stream())
                .distinct()
                .toList();
    }

    /** Returns whether the source may lack a deletion, hold or revocation from before its end. */
    public boolean lacksLaterChanges() {
        return laterChanges.hasLostSegmentWithChanges() || (targetMillis != LATEST && laterChanges.hasGap());
    }

    /** Throws an {@link IllegalArgumentException} if the plan {@link #lacksLaterChanges}, unless it may be incomplete. */
    void requireLaterChanges() {
        if (!allowsIncomplete && lacksLaterChanges()) {
            throw new IllegalArgumentException(
                    "%s%s lacks a part of its log that may have deletions, holds or revocations. With --allow-incomplete, it is restored without them."
                            .formatted(
                                    formatProblems(listProblems()),
                                    catalog.store().getLocation("")));
        }
    }

    /** Adds the holds and revocations up to the end of the archives that a backup names. One that cannot be read is a problem. */
    public void addArchivedChanges(ShardTaskRunner tasks) throws IOException, InterruptedException {
        byte[] urls = catalog.isBackup()
                ? catalog.store().readObject(BaseManifest.ARCHIVES_KEY).orElse(new byte[0])
                : new byte[0];
        for (String url : new String(urls, StandardCharsets.UTF_8).lines().toList()) {
            try {
                archivedChanges.add(scanArchive(Catalog.readArchive(ObjectStore.open(url)), tasks));
            } catch (IOException | IllegalArgumentException failure) {
                problems.add(
                        "Repeat the holds and revocations since the backup, because the archive %s cannot be read: %s"
                                .formatted(url, failure.getMessage()));
            }
        }
    }

    /** Returns one line for each damaged or missing object that this plan has met. */
    public List<String> listProblems() {
        return List.copyOf(problems);
    }

    /** Returns the time before which the plan has every edit of the shards that have a base copy. */
    public Instant getCompleteTime() {
        return Instant.ofEpochMilli(logsByShard.values().stream()
                .mapToLong(ShardLog::getCompleteMillis)
                .reduce(targetMillis, Math::min));
    }

    public long countIncompleteShards() {
        return selectedShards.stream()
                .map(logsByShard::get)
                .filter(log -> log == null || log.isIncomplete())
                .count();
    }

    /** Returns a string that is equal only for plans that write the same values. */
    public String computeId() {
        if (catalog.isBackup()) {
            return catalog.manifests().get(0).backupId();
        }
        var inputs = new ByteWriter().writeInt64(getClusterId()).writeInt64(targetMillis);
        logsByShard
                .values()
                .forEach(log -> inputs.writeList(
                                log.getBase().copy().files(), (writer, file) -> writer.writeString(file.sha256()))
                        .writeVarint(log.getLastKeptIndex()));
        return UUID.nameUUIDFromBytes(inputs.toByteArray()).toString();
    }

    /** Returns the number of arguments that {@link #replayShard} accepts. */
    public int getShardCount() {
        return selectedShards.size();
    }

    /** Visits the selected documents of the plan's shard number {@code index}. Call it once for each. */
    public ShardReplay.Result replayShard(int index, Predicate<String> isSelected, ShardReplay.DocumentVisitor visitor)
            throws IOException, InterruptedException {
        int shard = selectedShards.get(index);
        ShardLog log = logsByShard.get(shard);
        if (log == null) {
            return new ShardReplay.Result(0, List.of(), List.of());
        }
        LaterChanges changes = laterChanges.readChanges(shard);
        for (LaterChangeScan scan : archivedChanges) {
            changes.addActiveHolds(scan.readChanges(shard));
        }
        return ShardReplay.replayShard(catalog.store(), log, changes, isSelected, visitor);
    }

    @Override
    public void close() throws IOException {
        spillFile.close();
    }

    private void collectData(ShardTaskRunner tasks) throws IOException, InterruptedException {
        Map<Integer, List<Catalog.Base>> basesByShard = catalog.groupBasesByShard();
        tasks.processShards("Checking files", selectedShards.size(), index -> {
            selectBase(basesByShard.getOrDefault(selectedShards.get(index), List.of()));
            return true;
        });
        featureLevel = catalog.manifests().get(0).featureLevel();
        long laterChangesStart = laterChanges.findFirstSequence();
        SegmentScan.visitSegments(
                catalog,
                tasks,
                logsByShard.values().stream()
                        .mapToLong(log -> catalog.findReplayStart(log.getBase().manifest()))
                        .reduce(laterChangesStart, Math::min),
                sequence -> sequence >= laterChangesStart
                        || needsEntries()
                        || lastSegmentMillis - lastNeededSegmentMillis < MAX_CLOCK_STEP_DURATION_MILLIS,
                step -> {
                    addStep(step);
                    if (step.sequence() >= laterChangesStart) {
                        laterChanges.addStep(step);
                    }
                });
        ArchiveHead head = catalog.head();
        if (head != null) {
            logsByShard.values().forEach(log -> log.extendCompleteTime(head.completeMillis()));
        } else if (!catalog.isBackup()) {
            problems.add(catalog.store().getLocation(ArchiveHead.KEY)
                    + " is missing or damaged, so a loss of the last segments cannot be detected");
        }
    }

    /** The cursors of release 0.5.0 have the times of the archiver's clock, so a record must confirm them. */
    private boolean needsEntries() {
        return !logsByShard.values().stream()
                .allMatch(log -> log.isFinished() || (hasPassedTarget && log.hasReachedTarget()));
    }

    private void selectBase(List<Catalog.Base> bases) throws IOException {
        for (Catalog.Base base : bases) {
            if (base.copy().finishedMillis() <= targetMillis
                    && !isBackdated(base, bases)
                    && areIntact(catalog, base.copy().files())) {
                logsByShard.put(
                        base.copy().shard(),
                        new ShardLog(base, targetMillis, spillFile, MAX_BUFFERED_BYTES / selectedShards.size()));
                if (!addNewestHeads(catalog, bases.subList(0, bases.indexOf(base)), laterChanges)) {
                    laterChanges.addShard(base, List.of());
                }
                return;
            }
        }
    }

    /** Returns whether {@code base} has ended long before an older copy began, as after a backward step of the cluster's clocks. */
    private boolean isBackdated(Catalog.Base base, List<Catalog.Base> bases) {
        ArchiveHead head = catalog.head();
        long errorMillis = Catalog.MAX_CLOCK_ERROR.toMillis();
        return bases.stream()
                .filter(older ->
                        older.manifest().firstSequence() < base.manifest().firstSequence())
                .mapToLong(older -> Instant.parse(older.manifest().startedAt()).toEpochMilli())
                // A copy from after the archive's end has the wrong time itself.
                .filter(startMillis -> head != null && startMillis <= head.writtenMillis())
                .anyMatch(startMillis ->
                        startMillis > targetMillis && startMillis - base.copy().finishedMillis() > errorMillis);
    }

    /** Returns whether one of {@code bases} has intact heads. */
    private boolean addNewestHeads(Catalog source, List<Catalog.Base> bases, LaterChangeScan scan) throws IOException {
        for (Catalog.Base base : bases) {
            if (areIntact(source, base.copy().headFiles())) {
                scan.addShard(base, base.copy().headFiles());
                return true;
            }
        }
        return false;
    }

    private LaterChangeScan scanArchive(Catalog archive, ShardTaskRunner tasks)
            throws IOException, InterruptedException {
        if (archive.manifests().isEmpty() || archive.manifests().get(0).clusterId() != getClusterId()) {
            throw new IllegalArgumentException("it has no base copy of clusterId=" + getClusterId());
        }
        var scan = new LaterChangeScan(archive);
        Map<Integer, List<Catalog.Base>> basesByShard = archive.groupBasesByShard();
        List<Boolean> hasHeads = tasks.processShards(
                "Checking the archive",
                selectedShards.size(),
                index ->
                        addNewestHeads(archive, basesByShard.getOrDefault(selectedShards.get(index), List.of()), scan));
        SegmentScan.visitSegments(archive, tasks, scan.findFirstSequence(), sequence -> true, scan::addStep);
        if (hasHeads.contains(false) || scan.hasGap() || scan.hasLostSegmentWithChanges()) {
            problems.add("Repeat the holds and revocations since the backup, because %s lacks a part of its log"
                    .formatted(archive.store().getLocation("")));
        }
        return scan;
    }

    private boolean areIntact(Catalog source, List<ValueFile> files) throws IOException {
        try {
            for (ValueFile file : files) {
                file.verifyChecksum(source.store());
            }
            return true;
        } catch (DamagedObjectException damage) {
            problems.add(damage.getMessage());
            return false;
        }
    }

    private void addStep(SegmentScan.Step step) {
        problems.addAll(step.problems());
        for (Segment segment : step.segments()) {
            featureLevel = Math.max(featureLevel, segment.featureLevel());
            lastSegmentMillis = segment.timeMillis();
            if (needsEntries()) {
                lastNeededSegmentMillis = lastSegmentMillis;
            }
            Map<Integer, LogPage> pages = new HashMap<>();
            segment.pages().forEach(page -> pages.put(page.shard(), page));
            logsByShard.forEach((shard, log) -> log.addSegment(segment, pages.get(shard)));
            if (!hasPassedTarget && logsByShard.values().stream().allMatch(ShardLog::hasReachedTarget)) {
                segment.pages().forEach(page -> LogPage.visitEntries(page.entries(), this::checkRecordTime));
            }
        }
        // Of two segments with one sequence, the head may describe the lost one.
        if (!step.problems().isEmpty()) {
            logsByShard.values().forEach(log -> log.addLostSegment(step.sequence()));
        }
    }

    private void checkRecordTime(LogEntry entry) {
        RecordTimes.findTimeMillis(LogRecord.decode(entry.payload()), entry.payload())
                .ifPresent(timeMillis -> hasPassedTarget |= timeMillis - MAX_COMMIT_DELAY_MILLIS > targetMillis);
    }

    private String describeFailure(ShardTaskRunner tasks) throws IOException, InterruptedException {
        String target = targetMillis == LATEST
                ? "its end"
                : Instant.ofEpochMilli(targetMillis).toString();
        String advice = describeRestorableTime(tasks)
                .or(() -> findEarliestTime(catalog)
                        .filter(time -> time.toEpochMilli() > targetMillis)
                        .map(time -> "Its earliest time is " + time + "."))
                .orElse("It cannot be restored to an earlier time either.");
        Stream<String> undatedChanges = logsByShard.values().stream()
                .flatMap(log -> log.findUndatedChange().stream())
                .map(change -> "A comment, name or mark of document %s has changed after %s, in a record without a time"
                        .formatted(change.documentId(), Instant.ofEpochMilli(change.afterMillis())));
        Stream<String> clockSteps = logsByShard.values().stream().flatMap(log -> log.describeClockStep().stream());
        return "%s%s cannot be restored to %s, because it lacks data of %d shards. %s With --allow-incomplete, each shard is restored as far as possible."
                .formatted(
                        formatProblems(Stream.concat(listProblems().stream(), Stream.concat(undatedChanges, clockSteps))
                                .toList()),
                        catalog.store().getLocation(""),
                        target,
                        countIncompleteShards(),
                        advice);
    }

    /** An earlier time can need earlier base copies, which may have other gaps, so this tries each answer. */
    private Optional<String> describeRestorableTime(ShardTaskRunner tasks) throws IOException, InterruptedException {
        OptionalLong limitMillis = findGapStartMillis();
        while (limitMillis.isPresent()) {
            try (var plan = new RestorePlan(catalog, limitMillis.getAsLong(), selectedShards, false)) {
                plan.collectData(tasks);
                if (plan.countIncompleteShards() == 0) {
                    Instant time = Instant.ofEpochMilli(limitMillis.getAsLong());
                    return Optional.of("It can be restored up to %s: pass --time %s.".formatted(time, time)
                            + (plan.lacksLaterChanges()
                                    ? " That also needs --allow-incomplete, since later deletions, holds or revocations may be lost."
                                    : ""));
                }
                limitMillis = plan.findGapStartMillis();
            }
        }
        return Optional.empty();
    }

    /** Returns nothing if a shard has no base copy. */
    private OptionalLong findGapStartMillis() {
        return logsByShard.size() < selectedShards.size()
                ? OptionalLong.empty()
                : OptionalLong.of(getCompleteTime().toEpochMilli());
    }

    private static String formatProblems(List<String> problems) {
        return problems.stream()
                .limit(MAX_LISTED_PROBLEM_COUNT)
                .map(problem -> problem + "\n")
                .collect(Collectors.joining());
    }
}
