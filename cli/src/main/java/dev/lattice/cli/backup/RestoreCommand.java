package dev.lattice.cli.backup;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.restore.ClusterRestore;
import dev.lattice.archive.restore.DocumentRestore;
import dev.lattice.archive.restore.RestorePlan;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.Limits;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Writes a backup or an archive into a new cluster that has no documents, or one document into any cluster. Repeat it if it was interrupted.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private TransferOptions options;

    @Parameters(
            paramLabel = "SOURCE",
            description = "The directory or S3 URL to which `lattice archiver` or `lattice admin backup` has written.")
    private String source;

    @Option(
            names = "--time",
            paramLabel = "TIME",
            description =
                    "The time to restore, such as 2027-01-07T14:30:00Z. Later deletions and revocations still apply. Default: the end of the archive.")
    private @Nullable String time;

    @Option(
            names = "--document",
            paramLabel = "ID",
            description = "Restores only this document: under a new ID, unless the cluster has lost it.")
    private @Nullable String documentId;

    @Option(
            names = "--allow-incomplete",
            description =
                    "Restores each shard of a damaged source as far as possible, and exits with 1 if any lacks data.")
    private boolean allowsIncomplete;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long targetMillis = parseTargetMillis();
        boolean isSingleDocument = documentId != null;
        if (documentId != null && !Limits.isValidDocumentId(documentId)) {
            throw new IllegalArgumentException("--document=" + documentId + " is not a valid document ID");
        }
        ObjectStore store = ObjectStore.open(source);
        try (ClusterAccess cluster = options.connect(isSingleDocument)) {
            long clusterId = cluster.joinCluster().clusterId();
            // A new cluster's archiver may write to the same destination.
            String ownName = Catalog.getArchiveName(clusterId);
            Catalog catalog = Catalog.readSource(store, name -> name.equals(ownName) == isSingleDocument);
            if (!isSingleDocument && catalog.manifests().stream().anyMatch(base -> base.clusterId() == clusterId)) {
                throw new IllegalArgumentException(
                        "The source was taken from this cluster. Restore it into a new one, or give --document.");
            }
            try (var plan =
                    RestorePlan.createPlan(catalog, targetMillis, documentId, allowsIncomplete, cluster.getTasks())) {
                plan.addArchivedChanges(cluster.getTasks());
                plan.listProblems().forEach(problem -> System.err.println("Warning: " + problem));
                if (documentId == null) {
                    restoreCluster(cluster, plan);
                } else {
                    restoreDocument(cluster, plan, documentId);
                }
                if (plan.countIncompleteShards() > 0) {
                    throw new IllegalStateException(plan.countIncompleteShards() + " shards lack data.");
                }
                if (allowsIncomplete && plan.lacksLaterChanges()) {
                    throw new IllegalStateException(
                            "The source may lack later deletions, holds and revocations. Repeat them.");
                }
            }
        }
        return 0;
    }

    private long parseTargetMillis() {
        try {
            return time == null
                    ? RestorePlan.LATEST
                    : OffsetDateTime.parse(time).toInstant().toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException exception) {
            throw new IllegalArgumentException(
                    "--time=" + time + " must be a time with an offset, such as 2027-01-07T14:30:00Z", exception);
        }
    }

    private static void restoreCluster(ClusterAccess cluster, RestorePlan plan)
            throws IOException, InterruptedException {
        ClusterRestore.Result result = ClusterRestore.restoreCluster(cluster, plan);
        result.replay().lostFreezes().forEach(System.out::println);
        if (!result.takenIds().isEmpty()) {
            throw new IllegalStateException(
                    "Restored all documents but " + result.takenIds()
                            + ", each of which was created during the restore. To get them, restore into a new cluster before its gateways start.");
        }
        System.out.printf("Restored %d documents as of %s.%n", result.replay().documentCount(), plan.getCompleteTime());
        if (!result.replay().omissions().isEmpty()) {
            throw new IllegalStateException("The source has every document but these:\n"
                    + String.join("\n", result.replay().omissions()));
        }
    }

    private static void restoreDocument(ClusterAccess cluster, RestorePlan plan, String documentId)
            throws IOException, InterruptedException {
        DocumentRestore.Result result = DocumentRestore.restoreDocument(cluster, plan, documentId);
        result.notes().forEach(System.out::println);
        System.out.printf(
                "%s document %s at seq=%d as %s%n",
                result.isNew() ? "Restored" : "An earlier command has restored",
                documentId,
                result.seq(),
                result.documentId());
    }
}
