package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.cluster.SpillFile;
import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.DamagedObjectException;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.sequencer.admin.LogPage;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    /** {@code newestBase} is the newest copy with intact heads, which shows the deletions up to its time. */
    private record PlannedShard(ShardLog log, Catalog.Base newestBase) {}

    private final Catalog catalog;
    private final long targetMillis;
    private final List<Integer> selectedShards;
    private final SpillFile spillFile = new SpillFile();
    private final NavigableMap<Integer, PlannedShard> plannedShards = new ConcurrentSkipListMap<>();
    private final Set<String> problems = Collections.synchronizedSet(new LinkedHashSet<>());
    private final Set<StoredRevocation> revocations = new LinkedHashSet<>();
    private int featureLevel;

    private RestorePlan(Catalog catalog, long targetMillis, List<Integer> selectedShards) {
        this.catalog = catalog;
        this.targetMillis = targetMillis;
        this.selectedShards = selectedShards;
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
        var plan = new RestorePlan(catalog, targetMillis, shards);
        try {
            plan.collectData(tasks);
            if (!allowsIncomplete && plan.countIncompleteShards() > 0) {
                throw new IllegalArgumentException(plan.describeFailure(tasks));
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
        return List.copyOf(revocations);
    }

    /** Returns one line for each damaged or missing object that this plan has met. */
    public List<String> listProblems() {
        return List.copyOf(problems);
    }

    /** Returns the time before which the plan has every edit of the shards that have a base copy. */
    public Instant getCompleteTime() {
        return Instant.ofEpochMilli(plannedShards.values().stream()
                .mapToLong(shard -> shard.log().getCompleteMillis())
                .reduce(targetMillis, Math::min));
    }

    public long countIncompleteShards() {
        return selectedShards.stream()
                .map(plannedShards::get)
                .filter(shard -> shard == null || shard.log().isIncomplete())
                .count();
    }

    /** Returns a string that is equal only for plans that write the same values. */
    public String computeId() {
        if (catalog.isBackup()) {
            return catalog.manifests().get(0).backupId();
        }
        var inputs = new ByteWriter().writeInt64(getClusterId()).writeInt64(targetMillis);
        plannedShards
                .values()
                .forEach(shard -> inputs.writeList(
                                shard.log().getBase().copy().files(),
                                (writer, file) -> writer.writeString(file.sha256()))
                        .writeVarint(shard.log().getIndex()));
        return UUID.nameUUIDFromBytes(inputs.toByteArray()).toString();
    }

    /** Returns the number of arguments that {@link #replayShard} accepts. */
    public int getShardCount() {
        return selectedShards.size();
    }

    /** Visits the selected documents of the plan's shard number {@code index}. Call it once for each. */
    public ShardReplay.Result replayShard(int index, Predicate<String> isSelected, ShardReplay.DocumentVisitor visitor)
            throws IOException, InterruptedException {
        PlannedShard shard = plannedShards.get(selectedShards.get(index));
        if (shard == null) {
            return new ShardReplay.Result(0, List.of(), List.of());
        }
        List<ValueFile> headFiles = shard.newestBase() == shard.log().getBase()
                ? List.of()
                : shard.newestBase().copy().headFiles();
        return ShardReplay.replayShard(catalog.store(), shard.log(), headFiles, isSelected, visitor);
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
        BaseManifest newestManifest = catalog.manifests().get(0);
        revocations.addAll(newestManifest.revocations());
        featureLevel = newestManifest.featureLevel();
        long laterChangesStart = findReplayStart(PlannedShard::newestBase);
        SegmentScan.visitSegments(
                catalog,
                tasks,
                findReplayStart(shard -> shard.log().getBase()),
                sequence -> sequence >= laterChangesStart
                        || !plannedShards.values().stream()
                                .allMatch(shard -> shard.log().hasReachedTarget()),
                this::addStep);
        ArchiveHead head = catalog.head();
        if (head != null) {
            plannedShards.values().forEach(shard -> shard.log().extendCompleteTime(head.completeMillis()));
        } else if (!catalog.isBackup()) {
            problems.add(catalog.store().getLocation(ArchiveHead.KEY)
                    + " is missing or damaged, so a loss of the last segments cannot be detected");
        }
    }

    private void selectBase(List<Catalog.Base> bases) throws IOException {
        Catalog.Base newestBase = null;
        for (Catalog.Base base : bases) {
            if (newestBase == null && areIntact(base.copy().headFiles())) {
                newestBase = base;
            }
            if (base.copy().finishedMillis() <= targetMillis
                    && areIntact(base.copy().files())) {
                var log = new ShardLog(base, targetMillis, spillFile, MAX_BUFFERED_BYTES / selectedShards.size());
                plannedShards.put(
                        base.copy().shard(), new PlannedShard(log, Objects.requireNonNullElse(newestBase, base)));
                return;
            }
        }
    }

    private boolean areIntact(List<ValueFile> files) throws IOException {
        try {
            for (ValueFile file : files) {
                file.verifyChecksum(catalog.store());
            }
            return true;
        } catch (DamagedObjectException damage) {
            problems.add(damage.getMessage());
            return false;
        }
    }

    private long findReplayStart(Function<PlannedShard, Catalog.Base> getBase) {
        return plannedShards.values().stream()
                .mapToLong(shard -> catalog.findReplayStart(getBase.apply(shard).manifest()))
                .reduce(catalog.findReplayStart(catalog.manifests().get(0)), Math::min);
    }

    private void addStep(SegmentScan.Step step) {
        problems.addAll(step.problems());
        if (step.segments().isEmpty()) {
            plannedShards.values().forEach(shard -> shard.log().addLostSegment(step.sequence()));
        }
        for (Segment segment : step.segments()) {
            featureLevel = Math.max(featureLevel, segment.featureLevel());
            if (step.sequence() >= catalog.manifests().get(0).firstSequence()) {
                revocations.addAll(segment.revocations());
            }
            Map<Integer, LogPage> pages = new HashMap<>();
            segment.pages().forEach(page -> pages.put(page.shard(), page));
            plannedShards.forEach((shard, planned) -> planned.log().addSegment(segment, pages.get(shard)));
        }
    }

    private String describeFailure(ShardTaskRunner tasks) throws IOException, InterruptedException {
        String target = targetMillis == LATEST
                ? "its end"
                : Instant.ofEpochMilli(targetMillis).toString();
        String advice = findRestorableTime(tasks)
                .map(time -> "It can be restored up to %s: pass --time %s.".formatted(time, time))
                .or(() -> findEarliestTime(catalog)
                        .filter(time -> time.toEpochMilli() > targetMillis)
                        .map(time -> "Its earliest time is " + time + "."))
                .orElse("It cannot be restored to an earlier time either.");
        return "%s%s cannot be restored to %s, because it lacks data of %d shards. %s With --allow-incomplete, each shard is restored as far as possible."
                .formatted(
                        formatProblems(listProblems()),
                        catalog.store().getLocation(""),
                        target,
                        countIncompleteShards(),
                        advice);
    }

    /** An earlier time can need earlier base copies, which may have other gaps, so this tries each answer. */
    private Optional<Instant> findRestorableTime(ShardTaskRunner tasks) throws IOException, InterruptedException {
        OptionalLong limitMillis = findGapStartMillis();
        while (limitMillis.isPresent()) {
            try (var plan = new RestorePlan(catalog, limitMillis.getAsLong(), selectedShards)) {
                plan.collectData(tasks);
                if (plan.countIncompleteShards() == 0) {
                    return Optional.of(Instant.ofEpochMilli(limitMillis.getAsLong()));
                }
                limitMillis = plan.findGapStartMillis();
            }
        }
        return Optional.empty();
    }

    /** Returns nothing if a shard has no base copy. */
    private OptionalLong findGapStartMillis() {
        return plannedShards.size() < selectedShards.size()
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
