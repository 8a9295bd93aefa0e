package dev.lattice.cli.backup;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RestoreRecord;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.store.DocumentValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Writes a backup into a new cluster that has no documents. Repeat it if it was interrupted.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private TransferOptions options;

    @Parameters(paramLabel = "DIRECTORY", description = "The output of `lattice admin backup`.")
    private Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        BackupManifest manifest = BackupManifest.readManifest(directory);
        try (var cluster = new ClusterAccess(options)) {
            ClusterConfig config = cluster.readConfig();
            if (config.featureLevel() < manifest.getRequiredFeatureLevel()) {
                throw new IllegalArgumentException(
                        "The backup needs featureLevel=%d, but the cluster has featureLevel=%d. Raise it, or restore into a new cluster."
                                .formatted(manifest.getRequiredFeatureLevel(), config.featureLevel()));
            }
            cluster.processShards("Checking files", manifest.shards().size(), shard -> {
                new ShardFile(directory, shard).verifyChecksum(manifest.shards().get(shard));
                return true;
            });
            reserveCluster(cluster, config, manifest);
            cluster.getAdmin().markShardsRestored();
            restoreRevocations(cluster, manifest.revocations());
            List<List<String>> skippedIds =
                    cluster.processShards("Restoring", manifest.shards().size(), shard -> {
                        try (var writer = new DocumentRestorer(cluster, config.shardCount())) {
                            return writer.restoreFile(new ShardFile(directory, shard));
                        }
                    });
            // A restored document can be opened once its owner has applied it.
            readFirstDocumentIds(cluster, config, "Waiting for the owners");
            cluster.getAdmin()
                    .putRecord(
                            MetadataTable.RESTORES, RestoreRecord.KEY, new RestoreRecord(manifest.backupId(), false));
            requireNoSkippedDocument(skippedIds.stream().flatMap(List::stream).toList());
        }
        System.out.printf("Restored %d documents as of %s.%n", manifest.countDocuments(), manifest.startedAt());
        BackupManifest.requireNoOmission(directory);
        return 0;
    }

    private static void restoreRevocations(ClusterAccess cluster, List<StoredRevocation> revocations) {
        long lastProgressNanos = System.nanoTime();
        for (int index = 0; index < revocations.size(); index++) {
            if (System.nanoTime() - lastProgressNanos >= ClusterAccess.PROGRESS_INTERVAL.toNanos()) {
                lastProgressNanos = System.nanoTime();
                System.err.println("Restoring revocations: " + index + " of " + revocations.size());
            }
            cluster.getAdmin().storeRevocation(revocations.get(index));
        }
    }

    private static void requireNoSkippedDocument(List<String> documentIds) {
        if (!documentIds.isEmpty()) {
            throw new IllegalStateException(
                    "Restored all documents but " + documentIds
                            + ", each of which was created during the restore. To get them, restore into a new cluster before its gateways start.");
        }
    }

    /** Records that this backup is being restored, unless the cluster holds anything else. */
    private static void reserveCluster(ClusterAccess cluster, ClusterConfig config, BackupManifest manifest)
            throws InterruptedException {
        if (config.clusterId() == manifest.clusterId()) {
            throw new IllegalArgumentException("The backup was taken from this cluster. Restore it into a new one.");
        }
        var record = new RestoreRecord(manifest.backupId(), true);
        if (!cluster.getAdmin().readTable(MetadataTable.RESTORES).containsKey(RestoreRecord.KEY)) {
            List<String> documentIds = readFirstDocumentIds(cluster, config, "Checking the cluster");
            if (!documentIds.isEmpty()) {
                throw new IllegalArgumentException(
                        "The cluster has documents, such as " + documentIds.get(0) + ". Restore into a new one.");
            }
        }
        RestoreRecord stored = cluster.getAdmin().putRecordIfAbsent(MetadataTable.RESTORES, RestoreRecord.KEY, record);
        if (!stored.backupId().equals(record.backupId())) {
            throw new IllegalArgumentException("The cluster holds another backup, with backupId=" + stored.backupId()
                    + ". Restore into a new one.");
        }
    }

    /** Waits until the owners have applied what is committed, and returns one document of each shard that has any. */
    private static List<String> readFirstDocumentIds(ClusterAccess cluster, ClusterConfig config, String activity)
            throws InterruptedException {
        List<Long> commitIndexes = cluster.readCommitIndexes(config.shardCount());
        List<Optional<String>> documentIds =
                cluster.processShards(activity, config.shardCount(), cluster.retryTask(shard -> {
                    try (SequencerConnection owner = cluster.connectToOwner(shard)) {
                        return Optional.ofNullable(
                                        new ReplicaReader(owner, shard, commitIndexes.get(shard)).readNextValue())
                                .map(DocumentValue::documentId);
                    }
                }));
        return documentIds.stream().flatMap(Optional::stream).toList();
    }
}
