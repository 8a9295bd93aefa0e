package dev.lattice.archive.write;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ShardCursor;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.cluster.ClusterConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.UUID;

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
        var target = new ShardCopier.Target(store, "", InstantSource.system(), tasks::countDocument);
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
                .filter(name -> !name.equals(markerKey))
                .toList();
        if (!otherNames.isEmpty()) {
            store.deleteObject(markerKey);
            boolean hasOtherMarker = otherNames.stream().anyMatch(name -> name.endsWith(markerSuffix));
            throw new IllegalArgumentException(store.getLocation("") + " is not empty"
                    + (hasOtherMarker ? ": another backup has begun there" : ""));
        }
        return markerKey;
    }
}
