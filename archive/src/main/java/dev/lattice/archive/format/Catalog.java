package dev.lattice.archive.format;

import dev.lattice.archive.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The base copies and segments of one cluster's archive, or the one base copy of a backup.
 *
 * <pre>
 * cluster-ID/head
 * cluster-ID/log/NNNNNNNNN/SEQUENCE-UUID.zst
 * cluster-ID/bases/SEQUENCE-UUID/manifest.json, manifest.sha256
 * cluster-ID/values/SEQUENCE-UUID/shard-NNNN-N.zst
 * </pre>
 *
 * @param manifests the intact ones, newest first
 * @param problems one line for each damaged manifest
 */
public record Catalog(
        ObjectStore store,
        boolean isBackup,
        @Nullable ArchiveHead head,
        List<BaseManifest> manifests,
        NavigableMap<Long, List<String>> segmentKeys,
        List<String> problems) {
    public static final String BASES_DIRECTORY = "bases";
    public static final String VALUES_DIRECTORY = "values";

    /** A base copy whose time is further off was written while the cluster's clocks were wrong. */
    public static final Duration MAX_CLOCK_ERROR = Duration.ofMinutes(1);

    private static final String CLUSTER_PREFIX = "cluster-";

    /** One shard of a base copy. */
    public record Base(BaseManifest manifest, ShardCopy copy) {
        /** Returns whether the segments that end at {@code cursor} hold every entry after this copy. */
        public boolean isContinuedBy(ShardCursor cursor) {
            return cursor.isKnown()
                    && copy.cursor().recoveryEpoch() == cursor.recoveryEpoch()
                    && copy.computeMinIndex() >= cursor.startIndex()
                    && manifest.firstSequence() > cursor.startSequence();
        }
    }

    /** Returns the name of a cluster's archive within a destination. */
    public static String getArchiveName(long clusterId) {
        return CLUSTER_PREFIX + clusterId;
    }

    /** Returns a string that precedes the base IDs with {@code firstSequence}, and follows those with lower ones. */
    public static String createBaseIdPrefix(long firstSequence) {
        return String.format(Locale.ROOT, "%012d-", firstSequence);
    }

    public static ObjectStore openBase(ObjectStore archive, String baseId) {
        return archive.openChild(BASES_DIRECTORY).openChild(baseId);
    }

    /**
     * Reads a backup, an archive, or a destination of archivers.
     *
     * @param isPreferred selects among the archives of a destination that has several, by name
     */
    public static Catalog readSource(ObjectStore source, Predicate<String> isPreferred) throws IOException {
        List<String> names = source.listNames();
        if (names.contains(BaseManifest.KEY)) {
            return new Catalog(
                    source, true, null, List.of(BaseManifest.readManifest(source)), new TreeMap<>(), List.of());
        }
        if (!Collections.disjoint(names, List.of(ArchiveHead.KEY, BASES_DIRECTORY, Segment.DIRECTORY))) {
            return readArchive(source);
        }
        List<String> archiveNames = names.stream()
                .filter(name -> name.matches(CLUSTER_PREFIX + "\\d+"))
                .toList();
        if (archiveNames.isEmpty()) {
            throw new IllegalArgumentException(
                    "%s does not exist, so %s is not a complete backup. It has no archive either."
                            .formatted(source.getLocation(BaseManifest.KEY), source.getLocation("")));
        }
        List<String> selectedNames = archiveNames.size() == 1
                ? archiveNames
                : archiveNames.stream().filter(isPreferred).toList();
        if (selectedNames.size() == 1) {
            return readArchive(source.openChild(selectedNames.get(0)));
        }
        var message = new StringBuilder(source.getLocation("") + " has the archives of several clusters. Name one:");
        for (String name : archiveNames) {
            message.append("\n  ").append(source.getLocation(name));
            ArchiveHead.readHead(source.openChild(name))
                    .ifPresent(head -> message.append(", until ").append(Instant.ofEpochMilli(head.completeMillis())));
        }
        throw new IllegalArgumentException(message.toString());
    }

    /** An archiver may be writing, so each object is read before those that it refers to are listed. */
    public static Catalog readArchive(ObjectStore archive) throws IOException {
        ArchiveHead head = ArchiveHead.readHead(archive).orElse(null);
        List<String> problems = new ArrayList<>();
        List<BaseManifest> manifests = readManifests(archive, problems::add);
        return new Catalog(archive, false, head, manifests, Segment.listSegments(archive, 0), problems);
    }

    /** Returns the intact manifests, newest first. {@code onProblem} receives one line for each damaged one. */
    public static List<BaseManifest> readManifests(ObjectStore archive, Consumer<String> onProblem) throws IOException {
        List<BaseManifest> manifests = new ArrayList<>();
        Map<String, String> problemsByKey = new TreeMap<>();
        for (String key : archive.listKeys(BASES_DIRECTORY, "")) {
            if (key.endsWith("/" + BaseManifest.KEY)) {
                try {
                    manifests.add(BaseManifest.readManifest(openBase(archive, key.split("/")[1])));
                } catch (DamagedObjectException damage) {
                    problemsByKey.put(key, damage.getMessage());
                }
            }
        }
        if (!problemsByKey.isEmpty()) {
            // The others have expired since the first listing.
            problemsByKey.keySet().retainAll(new HashSet<>(archive.listKeys(BASES_DIRECTORY, "")));
            problemsByKey.values().forEach(onProblem);
        }
        manifests.sort(Comparator.comparingLong(BaseManifest::firstSequence)
                .thenComparing(manifest -> Instant.parse(manifest.startedAt()))
                .reversed());
        return manifests;
    }

    /** Returns the copies of each shard that has any, newest first. */
    public Map<Integer, List<Base>> groupBasesByShard() {
        return groupBasesByShard(manifests);
    }

    public static Map<Integer, List<Base>> groupBasesByShard(List<BaseManifest> manifests) {
        return manifests.stream()
                .flatMap(manifest -> manifest.shards().stream().map(copy -> new Base(manifest, copy)))
                .collect(Collectors.groupingBy(base -> base.copy().shard()));
    }

    /** Returns the last segment that is known to have been written, or 0. */
    public long findLastSequence() {
        return LongStream.of(
                        head == null ? 0 : head.lastSequence(),
                        segmentKeys.isEmpty() ? 0 : segmentKeys.lastKey(),
                        manifests.isEmpty() ? 0 : manifests.get(0).firstSequence() - 1)
                .max()
                .orElseThrow();
    }

    /** Returns the first segment that any base copy needs. */
    public long findFirstSequence() {
        return manifests.stream().mapToLong(this::findReplayStart).min().orElse(1);
    }

    /** Returns the first segment that can have entries after {@code manifest}. A concurrent archiver may have been ahead of its own. */
    public long findReplayStart(BaseManifest manifest) {
        long sequence = manifest.firstSequence();
        while (segmentKeys.getOrDefault(sequence - 1, List.of()).size() > 1) {
            sequence--;
        }
        return sequence;
    }
}
