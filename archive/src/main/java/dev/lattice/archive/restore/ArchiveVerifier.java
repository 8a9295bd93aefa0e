package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.DamagedObjectException;
import dev.lattice.archive.format.ValueFile;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Checks every object of a backup or an archive, and builds the latest state of every document, without a cluster. */
public final class ArchiveVerifier {
    /** {@code summary} says to which times the source can be restored, if it has no problem with its latest state. */
    public record Result(long documentCount, String summary, List<String> problems) {}

    private ArchiveVerifier() {}

    public static Result verifySource(Catalog catalog, ShardTaskRunner tasks) throws IOException, InterruptedException {
        Set<String> problems = Collections.synchronizedSet(new LinkedHashSet<>(catalog.problems()));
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
                    problems.add(damage.getMessage());
                }
            }
            return true;
        });
        long firstSequence = catalog.manifests().stream()
                .mapToLong(catalog::findReplayStart)
                .min()
                .orElse(1);
        var gaps = new GapFinder(catalog);
        SegmentScan.visitSegments(catalog, tasks, firstSequence, sequence -> true, step -> {
            problems.addAll(step.problems());
            step.segments().forEach(gaps::addSegment);
        });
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
}
