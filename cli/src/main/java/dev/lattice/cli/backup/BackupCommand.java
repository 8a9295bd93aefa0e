package dev.lattice.cli.backup;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.Revocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
            createEmptyDirectory();
            Instant startedAt = Instant.now();
            List<Long> commitIndexes = cluster.readCommitIndexes(config.shardCount());
            List<ShardFile.Summary> files =
                    cluster.processShards("Backing up", config.shardCount(), cluster.retryTask(shard -> {
                        try (SequencerConnection owner = cluster.connectToOwner(shard)) {
                            return new ShardFile(directory, shard)
                                    .writeDocuments(
                                            new ReplicaReader(owner, shard, commitIndexes.get(shard)),
                                            cluster::countDocument);
                        }
                    }));
            List<Revocation> revocations = cluster.getAdmin().readTable(MetadataTable.REVOCATIONS).values().stream()
                    .flatMap(bucket -> bucket.value().listRevocations().stream())
                    .toList();
            var manifest = new BackupManifest(
                    BackupManifest.FORMAT_VERSION,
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
        return 0;
    }

    private void createEmptyDirectory() throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        try (Stream<Path> files = Files.list(directory)) {
            if (files.findAny().isPresent()) {
                throw new IllegalArgumentException(directory + " is not empty");
            }
        }
    }
}
