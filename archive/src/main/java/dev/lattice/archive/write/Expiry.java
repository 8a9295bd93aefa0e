package dev.lattice.archive.write;

import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.format.Segment;
import dev.lattice.archive.storage.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Deletes what no restore to a time after the horizon reads. Such an object is never needed again, so this may run late. */
final class Expiry {
    private Expiry() {}

    static void deleteExpiredObjects(Catalog catalog, Instant horizon) throws IOException {
        Map<Integer, List<Catalog.Base>> basesByShard = catalog.groupBasesByShard();
        if (basesByShard.isEmpty()
                || basesByShard.size() < catalog.manifests().get(0).shardCount()) {
            return;
        }
        Set<String> retainedIds = new HashSet<>();
        for (List<Catalog.Base> bases : basesByShard.values()) {
            for (Catalog.Base base : bases) {
                retainedIds.add(base.manifest().backupId());
                if (base.copy().finishedMillis() <= horizon.toEpochMilli()) {
                    break;
                }
            }
        }
        ObjectStore store = catalog.store();
        Set<String> retainedKeys = new HashSet<>();
        long firstSequence = Long.MAX_VALUE;
        for (BaseManifest manifest : catalog.manifests()) {
            if (retainedIds.contains(manifest.backupId())) {
                firstSequence = Math.min(firstSequence, catalog.findReplayStart(manifest));
                manifest.shards().forEach(copy -> copy.listAllFiles().forEach(file -> retainedKeys.add(file.key())));
            } else {
                // Manifests go first, so that none refers to a deleted object.
                for (String key : List.of(BaseManifest.KEY, BaseManifest.CHECKSUM_KEY)) {
                    store.deleteObject(Catalog.BASES_DIRECTORY + "/" + manifest.backupId() + "/" + key);
                }
            }
        }
        // This includes what interrupted copies have left. One in progress has a later ID.
        for (String directory : List.of(Catalog.BASES_DIRECTORY, Catalog.VALUES_DIRECTORY)) {
            deleteKeys(store, directory, directory + "/" + Catalog.createBaseIdPrefix(firstSequence), retainedKeys);
        }
        // An archiver continues from the last segment.
        String endKey = Segment.createKeyPrefix(Math.min(firstSequence, catalog.findLastSequence()));
        deleteKeys(store, Segment.DIRECTORY, endKey, Set.of());
    }

    private static void deleteKeys(ObjectStore store, String directory, String endKey, Set<String> retainedKeys)
            throws IOException {
        for (String key : store.listKeys(directory, "")) {
            if (key.compareTo(endKey) < 0 && !retainedKeys.contains(key)) {
                store.deleteObject(key);
            }
        }
    }
}
