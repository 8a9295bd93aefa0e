package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.DamagedObjectException;
import dev.lattice.archive.format.ValueFile;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Checks every object of a backup or an archive, and builds the latest state of every document, without a cluster. */
public final class ArchiveVerifier {
    /** {@code summary} says to which times the source can be restored, if it has no problem with its latest state. */
    public record Result(long documentCount, String summary, List<String> problems) {}

    private ArchiveVerifier() {}

    /** An archiver may be writing. Objects that expire meanwhile are no problem. */
    public static Result verifySource(Catalog initialCatalog, ShardTaskRunner tasks)
            throws IOException, InterruptedException {
        Map<String, String> problemsByFileKey = checkFiles(initialCatalog, tasks);
        NavigableMap<Long, List<String>> problemsBySequence = new TreeMap<>();
        var gaps = new GapFinder(initialCatalog);
        SegmentScan.visitSegments(initialCatalog, tasks, initialCatalog.findFirstSequence(), sequence -> true, step -> {
            if (!step.problems().isEmpty()) {
                problemsBySequence.put(step.sequence(), step.problems());
            }
            step.segments().forEach(gaps::addSegment);
        });
        // A manifest is deleted before the objects that it needs.
        Catalog catalog = initialCatalog.isBackup() ? initialCatalog : Catalog.readArchive(initialCatalog.store());
        Set<String> problems = new LinkedHashSet<>(catalog.problems());
        catalog.manifests().stream()
                .flatMap(manifest -> manifest.shards().stream())
                .flatMap(copy -> copy.listAllFiles().stream())
                .map(file -> problemsByFileKey.get(file.key()))
                .filter(Objects::nonNull)
                .forEach(problems::add);
        problemsBySequence.tailMap(catalog.findFirstSequence()).values().forEach(problems::addAll);
        try (var plan = RestorePlan.createPlan(catalog, RestorePlan.LATEST, null, false, tasks)) {
            ShardReplay.Result replay = ShardReplay.Result.combine(tasks.processShards(
                    "Replaying",
                    plan.getShardCount(),
                    index -> plan.replayShard(index, documentId -> true, document -> tasks.countDocument())));
            problems.addAll(plan.listProblems());
            problems.addAll(replay.omissions());
            String summary = catalog.isBackup()
                    ? "The backup is as of " + plan.getCompleteTime() + "."
                    : "The archive reaches from %s to %s.%s"
                            .formatted(
                                    RestorePlan.findEarliestTime(catalog).orElseThrow(),
                                    plan.getCompleteTime(),
                                    gaps.describeGaps());
            return new Result(replay.documentCount(), summary, List.copyOf(problems));
        } catch (IllegalArgumentException failure) {
            problems.addAll(String.valueOf(failure.getMessage()).lines().toList());
            return new Result(0, "", List.copyOf(problems));
        }
    }

    private static Map<String, String> checkFiles(Catalog catalog, ShardTaskRunner tasks)
            throws IOException, InterruptedException {
        Map<String, String> problemsByKey = new ConcurrentHashMap<>();
        List<List<Catalog.Base>> basesByShard =
                List.copyOf(catalog.groupBasesByShard().values());
        tasks.processShards("Checking all base copies", basesByShard.size(), index -> {
            for (ValueFile file : basesByShard.get(index).stream()
                    .flatMap(base -> base.copy().listAllFiles().stream())
                    .distinct()
                    .toList()) {
                try {
                    file.verifyChecksum(catalog.store());
                } catch (DamagedObjectException damage) {
                    problemsByKey.put(file.key(), damage.getMessage());
                }
            }
            return true;
        });
        return problemsByKey;
    }
}
