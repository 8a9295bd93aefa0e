package dev.lattice.archive.write;

import dev.lattice.archive.format.ArchiveHead;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.DamagedObjectException;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.archive.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what no restore to a time after the horizon reads. Such an object is never needed again, so this may run late.
 *
 * <p>A shard's <em>first base</em> is its newest intact copy from before the horizon. Only objects that precede the first bases
 * of all shards expire. An object that cannot be listed or read therefore postpones deletions, and never causes one.
 */
final class Expiry {
    private static final Logger LOGGER = LoggerFactory.getLogger(Expiry.class);

    /** Manifests go first, so that none refers to a deleted object. */
    private static final List<String> DIRECTORIES =
            List.of(Catalog.BASES_DIRECTORY, Catalog.VALUES_DIRECTORY, Segment.DIRECTORY);

    /** The time that a pass and a round of base copies may add to the stated period of an erasure. */
    private static final Duration ERASURE_ALLOWANCE = Duration.ofHours(2);

    /** The lasting damage that a pass has found. {@code lostSequence} is the last missing segment, or 0. */
    record Damage(Set<String> fileKeys, long lostSequence) {
        boolean isAffected(Catalog.Base base) {
            return !fileKeys.isEmpty()
                    && base.copy().listAllFiles().stream().anyMatch(file -> fileKeys.contains(file.key()));
        }
    }

    private final ObjectStore store;
    private final ArchiveSettings settings;
    private final int shardCount;

    /** The results of this pass, which reads no file twice. */
    private final Map<String, Boolean> intactByKey = new HashMap<>();

    /** The files of the first bases, which are not read again while a deletion is retried. */
    private Set<String> verifiedKeys = Set.of();

    private Consumer<String> onProblem = problem -> {};
    private volatile Damage damage = new Damage(Set.of(), 0);

    Expiry(ObjectStore store, ArchiveSettings settings, int shardCount) {
        this.store = store;
        this.settings = settings;
        this.shardCount = shardCount;
    }

    /** Thread-safe. */
    Damage getDamage() {
        return damage;
    }

    /**
     * Runs one pass. {@code problemListener} learns at once of each damaged object and failed deletion, after which the pass continues.
     *
     * @param isTimeConfirmed if false, {@code nowMillis} may be too late, and nothing expires
     */
    void deleteExpiredObjects(long nowMillis, boolean isTimeConfirmed, Consumer<String> problemListener)
            throws IOException {
        onProblem = problemListener;
        intactByKey.clear();
        Catalog catalog = Catalog.readArchive(store);
        catalog.problems().forEach(onProblem);
        List<String> keys = new ArrayList<>();
        for (String directory : DIRECTORIES) {
            keys.addAll(store.listKeys(directory, ""));
        }
        Map<Integer, List<Catalog.Base>> candidatesByShard = new TreeMap<>();
        catalog.groupBasesByShard()
                .forEach((shard, bases) -> candidatesByShard.put(shard, listBasesBeforeHorizon(bases, nowMillis)));
        List<Catalog.Base> firstBases = candidatesByShard.values().stream()
                .flatMap(bases -> bases.stream().limit(1))
                .toList();
        Predicate<String> isExpired = createExpiryFilter(catalog, firstBases);
        checkSuspectFiles(catalog, keys, isExpired);
        // The first bases are read only if their predecessors would be deleted.
        boolean hasExpiredObjects = isTimeConfirmed
                && (keys.stream().anyMatch(isExpired)
                        || !listExpiredVersions(isExpired).isEmpty());
        if (hasExpiredObjects) {
            firstBases = selectIntactBases(candidatesByShard);
            isExpired = createExpiryFilter(catalog, firstBases);
        }
        damage = new Damage(
                intactByKey.keySet().stream()
                        .filter(key -> !intactByKey.getOrDefault(key, true))
                        .collect(Collectors.toSet()),
                findLostSequence(catalog, isExpired));
        if (hasExpiredObjects) {
            deleteObjects(keys.stream().filter(isExpired).toList());
            deleteVersions(listExpiredVersions(isExpired), onProblem);
        }
        // The head has no text, so a lock on its versions is no problem.
        deleteVersions(store.listOldVersions(ArchiveHead.KEY), problem -> LOGGER.debug("{}", problem));
        if (isTimeConfirmed) {
            checkErasurePeriod(
                    catalog, isExpired, nowMillis, "a shard has no later intact one from before the retention period");
        } else {
            checkErasurePeriod(
                    catalog, key -> false, nowMillis, "the archiver has not run long enough to confirm the time");
        }
    }

    /** Returns them newest first. A copy that follows one from after the horizon has a wrong time, unless that one has. */
    private List<Catalog.Base> listBasesBeforeHorizon(List<Catalog.Base> newestFirst, long nowMillis) {
        var bases = new ArrayDeque<Catalog.Base>();
        for (int index = newestFirst.size() - 1; index >= 0; index--) {
            long ageMillis = nowMillis - newestFirst.get(index).copy().finishedMillis();
            if (ageMillis >= settings.retention().toMillis()) {
                bases.addFirst(newestFirst.get(index));
            } else if (-ageMillis <= Catalog.MAX_CLOCK_ERROR.toMillis()) {
                break;
            }
        }
        return List.copyOf(bases);
    }

    private Predicate<String> createExpiryFilter(Catalog catalog, List<Catalog.Base> firstBases) {
        if (firstBases.size() < shardCount) {
            return key -> false;
        }
        long firstSequence = firstBases.stream()
                .mapToLong(base -> catalog.findReplayStart(base.manifest()))
                .min()
                .orElseThrow();
        // A later copy of an unchanged shard reuses the files of an earlier one.
        Set<String> retainedKeys = catalog.manifests().stream()
                .filter(manifest -> manifest.firstSequence() >= firstSequence)
                .flatMap(manifest -> manifest.shards().stream())
                .flatMap(copy -> copy.listAllFiles().stream())
                .map(ValueFile::key)
                .collect(Collectors.toSet());
        // This includes what interrupted copies have left. One in progress has a later ID.
        String endId = Catalog.createBaseIdPrefix(firstSequence);
        // An archiver continues from the last segment.
        String endSegmentKey = Segment.createKeyPrefix(Math.min(firstSequence, catalog.findLastSequence()));
        return key -> key.startsWith(Segment.DIRECTORY + "/")
                ? key.compareTo(endSegmentKey) < 0
                : key.substring(key.indexOf('/') + 1).compareTo(endId) < 0 && !retainedKeys.contains(key);
    }

    /** Reads the retained files that are not listed, or that the previous pass has found damaged. */
    private void checkSuspectFiles(Catalog catalog, List<String> keys, Predicate<String> isExpired) throws IOException {
        Set<String> trustedKeys = new HashSet<>(keys);
        trustedKeys.removeAll(damage.fileKeys());
        for (ValueFile file : catalog.manifests().stream()
                .flatMap(manifest -> manifest.shards().stream())
                .flatMap(copy -> copy.listAllFiles().stream())
                .filter(file -> !trustedKeys.contains(file.key()) && !isExpired.test(file.key()))
                .toList()) {
            checkFile(file);
        }
    }

    private List<Catalog.Base> selectIntactBases(Map<Integer, List<Catalog.Base>> candidatesByShard)
            throws IOException {
        List<Catalog.Base> firstBases = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        for (List<Catalog.Base> candidates : candidatesByShard.values()) {
            for (Catalog.Base base : candidates) {
                if (isIntact(base)) {
                    firstBases.add(base);
                    base.copy()
                            .listAllFiles()
                            .forEach(file -> keys.add(base.manifest().backupId() + file.key()));
                    break;
                }
            }
        }
        verifiedKeys = keys;
        return firstBases;
    }

    private boolean isIntact(Catalog.Base base) throws IOException {
        for (ValueFile file : base.copy().listAllFiles()) {
            boolean isVerified = !intactByKey.containsKey(file.key())
                    && verifiedKeys.contains(base.manifest().backupId() + file.key());
            if (!isVerified && !checkFile(file)) {
                return false;
            }
        }
        return true;
    }

    private boolean checkFile(ValueFile file) throws IOException {
        if (!intactByKey.containsKey(file.key())) {
            try {
                file.verifyChecksum(store);
                intactByKey.put(file.key(), true);
            } catch (DamagedObjectException failure) {
                onProblem.accept(String.valueOf(failure.getMessage()));
                intactByKey.put(file.key(), false);
            }
        }
        return intactByKey.getOrDefault(file.key(), false);
    }

    private long findLostSequence(Catalog catalog, Predicate<String> isExpired) {
        long firstSequence = catalog.manifests().isEmpty() ? Long.MAX_VALUE : catalog.findFirstSequence();
        for (long sequence = catalog.findLastSequence(); sequence >= firstSequence; sequence--) {
            String keyPrefix = catalog.segmentKeys().containsKey(sequence) ? "" : Segment.createKeyPrefix(sequence);
            if (!keyPrefix.isEmpty() && !isExpired.test(keyPrefix)) {
                onProblem.accept(store.getLocation(keyPrefix + "*") + " is missing");
                return sequence;
            }
        }
        return 0;
    }

    private List<ObjectStore.OldVersion> listExpiredVersions(Predicate<String> isExpired) throws IOException {
        List<ObjectStore.OldVersion> versions = new ArrayList<>();
        for (String directory : DIRECTORIES) {
            store.listOldVersions(directory + "/").stream()
                    .filter(version -> isExpired.test(version.key()))
                    .forEach(versions::add);
        }
        return versions;
    }

    private void deleteObjects(List<String> keys) {
        for (String key : keys) {
            try {
                store.deleteObject(key);
            } catch (IOException failure) {
                onProblem.accept("Cannot delete an expired object: " + Archiver.describeFailure(failure));
            }
        }
    }

    /** After a failure, the later versions and the markers of that key remain. */
    private void deleteVersions(List<ObjectStore.OldVersion> versions, Consumer<String> onFailure) {
        String failedKey = "";
        for (ObjectStore.OldVersion version : versions) {
            try {
                if (!version.key().equals(failedKey)) {
                    store.deleteVersion(version);
                }
            } catch (IOException failure) {
                failedKey = version.key();
                onFailure.accept("Cannot delete a version of an expired object, which a lock may protect: "
                        + Archiver.describeFailure(failure));
            }
        }
    }

    private void checkErasurePeriod(Catalog catalog, Predicate<String> isExpired, long nowMillis, String reason) {
        Instant limit = Instant.ofEpochMilli(nowMillis)
                .minus(settings.retention()
                        .plus(settings.baseInterval().multipliedBy(2))
                        .plus(ERASURE_ALLOWANCE));
        Optional<BaseManifest> overdue = catalog.manifests().stream()
                .filter(manifest -> !isExpired.test(Catalog.BASES_DIRECTORY + "/" + manifest.backupId()))
                .filter(manifest -> Instant.parse(manifest.startedAt()).isBefore(limit))
                .min(Comparator.comparingLong(BaseManifest::firstSequence));
        overdue.ifPresent(manifest ->
                onProblem.accept("The base copy of %s is overdue, but %s".formatted(manifest.startedAt(), reason)));
    }
}
