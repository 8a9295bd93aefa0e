package dev.lattice.cli.backup;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.StoredRevocation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description =
                "Copies every document and its history from a running cluster, including each edit acknowledged so far.")
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private TransferOptions options;

    @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
    private Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var cluster = new ClusterAccess(options)) {
            ClusterConfig config = cluster.readConfig();
            if (cluster.isRestoreIncomplete()) {
                throw new IllegalStateException("The cluster's restore is incomplete. Repeat it before a backup.");
            }
            BackupManifest.reserveDirectory(directory);
            Instant startedAt = Instant.now();
            List<Long> commitIndexes = cluster.readCommitIndexes(config.shardCount());
            List<ShardReader> readers = IntStream.range(0, config.shardCount())
                    .mapToObj(shard -> new ShardReader(cluster, shard, commitIndexes.get(shard)))
                    .toList();
            List<ShardFile.Summary> files = cluster.processShards(
                    "Backing up", config.shardCount(), shard -> backUpShard(cluster, shard, readers.get(shard)));
            BackupManifest.writeOmissions(
                    directory,
                    readers.stream()
                            .flatMap(reader -> reader.describeLostSections().stream())
                            .toList());
            // The level may have risen during the backup.
            int formatVersion =
                    BackupManifest.getFormatVersion(cluster.readConfig().featureLevel());
            List<StoredRevocation> revocations =
                    cluster.getAdmin().readTable(MetadataTable.REVOCATIONS).values().stream()
                            .flatMap(bucket -> bucket.value().revocations().stream())
                            .map(stored -> formatVersion >= 3
                                    ? stored
                                    : StoredRevocation.fromRevocation(stored.toRevocation(), StoredRevocation.OPERATOR))
                            .toList();
            var manifest = new BackupManifest(
                    formatVersion,
                    UUID.randomUUID().toString(),
                    config.clusterId(),
                    startedAt.toString(),
                    revocations,
                    files);
            manifest.writeManifest(directory);
            System.out.printf(
                    "Backed up %d documents as of %s to %s (%d bytes).%n",
                    manifest.countDocuments(),
                    startedAt,
                    directory,
                    files.stream().mapToLong(ShardFile.Summary::byteCount).sum());
        }
        BackupManifest.requireNoOmission(directory);
        return 0;
    }

    private ShardFile.Summary backUpShard(ClusterAccess cluster, int shard, ShardReader reader)
            throws IOException, InterruptedException {
        return cluster.retryTask(
                        unused -> new ShardFile(directory, shard).writeDocuments(reader, cluster::countDocument))
                .processShard(shard);
    }
}
