package dev.lattice.archive.restore;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RestoreRecord;
import dev.lattice.protocol.cluster.StoredRevocation;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Writes a plan into a new cluster. After an interruption, the same plan continues it. */
public final class ClusterRestore {
    private ClusterRestore() {}

    /** {@code takenIds} were skipped, because other documents were created under them during the restore. */
    public record Result(ShardReplay.Result replay, List<String> takenIds) {}

    public static Result restoreCluster(ClusterAccess cluster, RestorePlan plan)
            throws IOException, InterruptedException {
        requireFeatureLevel(cluster, plan);
        String planId = plan.computeId();
        reserveCluster(cluster, planId);
        cluster.getAdmin().markShardsRestored();
        ShardTaskRunner tasks = cluster.getTasks();
        restoreRevocations(cluster, plan.listRevocations());
        Set<String> takenIds = new ConcurrentSkipListSet<>();
        List<ShardReplay.Result> results = tasks.processShards("Restoring", plan.getShardCount(), index -> {
            try (var writer = new DocumentWriter(cluster)) {
                ShardReplay.Result result = plan.replayShard(index, documentId -> true, document -> {
                    writer.writeDocument(document.getDocumentId(), document);
                    tasks.countDocument();
                });
                writer.flushBatches();
                takenIds.addAll(writer.getTakenIds());
                return result;
            }
        });
        // A restored document can be opened once its owner has applied it.
        cluster.readFirstDocumentIds("Waiting for the owners");
        cluster.getAdmin().putRecord(MetadataTable.RESTORES, RestoreRecord.KEY, new RestoreRecord(planId, false));
        return new Result(ShardReplay.Result.combine(results), List.copyOf(takenIds));
    }

    static void requireFeatureLevel(ClusterAccess cluster, RestorePlan plan) {
        int featureLevel = cluster.getConfig().featureLevel();
        if (featureLevel < plan.getFeatureLevel()) {
            throw new IllegalArgumentException(
                    "The backup needs featureLevel=%d, but the cluster has featureLevel=%d. Raise it, or restore into a new cluster."
                            .formatted(plan.getFeatureLevel(), featureLevel));
        }
    }

    static void restoreRevocations(ClusterAccess cluster, List<StoredRevocation> revocations) {
        Consumer<Supplier<String>> printProgress = cluster.getTasks().createProgressPrinter();
        for (int index = 0; index < revocations.size(); index++) {
            int restoredCount = index;
            printProgress.accept(() -> "Restoring revocations: " + restoredCount + " of " + revocations.size());
            cluster.getAdmin().storeRevocation(revocations.get(index));
        }
    }

    /** Records that this plan is being restored, unless the cluster holds anything else. */
    private static void reserveCluster(ClusterAccess cluster, String planId) throws IOException, InterruptedException {
        if (!cluster.getAdmin().readTable(MetadataTable.RESTORES).containsKey(RestoreRecord.KEY)) {
            List<String> documentIds = cluster.readFirstDocumentIds("Checking the cluster");
            if (!documentIds.isEmpty()) {
                throw new IllegalArgumentException(
                        "The cluster has documents, such as " + documentIds.get(0) + ". Restore into a new one.");
            }
        }
        RestoreRecord stored = cluster.getAdmin()
                .putRecordIfAbsent(MetadataTable.RESTORES, RestoreRecord.KEY, new RestoreRecord(planId, true));
        if (!stored.backupId().equals(planId)) {
            throw new IllegalArgumentException(
                    "The cluster holds another backup, or another state of this archive, with backupId="
                            + stored.backupId() + ". Restore into a new one.");
        }
    }
}
