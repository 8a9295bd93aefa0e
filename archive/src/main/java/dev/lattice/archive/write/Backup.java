package dev.lattice.archive.write;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;

/** One base copy of every shard, in a location of its own. */
public final class Backup {
    private Backup() {}

    /** Copies every edit that was acknowledged before this call into {@code store}, which must be empty. */
    public static BaseManifest writeBackup(ClusterAccess cluster, ObjectStore store)
            throws IOException, InterruptedException {
        ClusterConfig config = cluster.joinCluster();
        if (cluster.isRestoreIncomplete()) {
            throw new IllegalStateException("The cluster's restore is incomplete. Repeat it before a backup.");
        }
        String backupId = UUID.randomUUID().toString();
        String markerKey = reserveStore(store, backupId);
        Instant startedAt = Instant.now();
        List<Long> commitIndexes = cluster.readCommitIndexes();
        ShardTaskRunner tasks = cluster.getTasks();
        var target = new ShardCopier.Target(store, "", System::currentTimeMillis, tasks::countDocument);
        List<ShardCopy> copies = tasks.processShards(
                "Backing up",
                config.shardCount(),
                shard -> target.copyShard(
                        cluster,
                        shard,
                        new ShardCursor(0, 0, 0, commitIndexes.get(shard), startedAt.toEpochMilli(), 0)));
        var manifest = new BaseManifest(
                BaseManifest.FORMAT_VERSION,
                backupId,
                config.clusterId(),
                config.shardCount(),
                // The level may have risen during the backup.
                cluster.getAdmin().readConfig().featureLevel(),
                startedAt.toString(),
                0,
                cluster.listRevocations(),
                copies);
        List<String> omissions = listOmissions(manifest);
        if (!omissions.isEmpty()) {
            store.writeObject(
                    BaseManifest.OMISSIONS_KEY, (String.join("\n", omissions) + "\n").getBytes(StandardCharsets.UTF_8));
        }
        String archiveUrls = cluster.getAdmin().readTable(MetadataTable.ARCHIVES).values().stream()
                .map(status -> status.value().url())
                .filter(Objects::nonNull)
                .map(url -> url + "\n")
                .collect(Collectors.joining());
        if (!archiveUrls.isEmpty()) {
            store.writeObject(BaseManifest.ARCHIVES_KEY, archiveUrls.getBytes(StandardCharsets.UTF_8));
        }
        manifest.writeManifest(store);
        store.deleteObject(markerKey);
        return manifest;
    }

    public static List<String> listOmissions(BaseManifest manifest) {
        return manifest.shards().stream()
                .flatMap(copy -> copy.omissions().stream())
                .toList();
    }

    /** Writes a marker that excludes any concurrent backup, and returns its key. */
    static String reserveStore(ObjectStore store, String backupId) throws IOException {
        String markerSuffix = ".incomplete";
        String markerKey = backupId + markerSuffix;
        store.writeObject(markerKey, new byte[0]);
        List<String> otherNames = store.listNames().stream()
                // The root of a new ext4 volume has this directory.
                .filter(name -> !name.equals(markerKey) && !name.equals("lost+found"))
                .toList();
        if (!otherNames.isEmpty()) {
            store.deleteObject(markerKey);
            boolean hasOtherMarker = otherNames.stream().anyMatch(name -> name.endsWith(markerSuffix));
            throw new IllegalArgumentException(store.getLocation("") + " is not empty"
                    + (hasOtherMarker ? ": another backup has begun there" : ": it has " + otherNames.get(0)));
        }
        return markerKey;
    }
}
