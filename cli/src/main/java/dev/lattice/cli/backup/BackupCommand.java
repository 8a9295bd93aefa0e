package dev.lattice.cli.backup;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.format.BaseManifest;
import dev.lattice.archive.format.ShardCopy;
import dev.lattice.archive.format.ValueFile;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.archive.write.Backup;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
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

    @Parameters(paramLabel = "DIR_OR_S3_URL", description = "A new or empty directory, or s3://BUCKET/PREFIX.")
    private String destination;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ObjectStore store = ObjectStore.open(destination);
        BaseManifest manifest;
        try (ClusterAccess cluster = options.connect(true)) {
            manifest = Backup.writeBackup(cluster, store);
        }
        System.out.printf(
                "Backed up %d documents as of %s to %s (%d bytes).%n",
                manifest.shards().stream().mapToLong(ShardCopy::documentCount).sum(),
                manifest.startedAt(),
                destination,
                manifest.shards().stream()
                        .flatMap(copy -> copy.listAllFiles().stream())
                        .mapToLong(ValueFile::byteCount)
                        .sum());
        List<String> omissions = Backup.listOmissions(manifest);
        if (!omissions.isEmpty()) {
            throw new IllegalStateException("The backup has every document but those that %s lists:\n%s"
                    .formatted(store.getLocation(BaseManifest.OMISSIONS_KEY), String.join("\n", omissions)));
        }
        return 0;
    }
}
