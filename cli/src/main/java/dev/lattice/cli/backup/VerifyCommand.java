package dev.lattice.cli.backup;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.cluster.RetryTimeoutException;
import dev.lattice.archive.cluster.ShardTaskRunner;
import dev.lattice.archive.cluster.ShardVerifier;
import dev.lattice.archive.format.Catalog;
import dev.lattice.archive.restore.ArchiveVerifier;
import dev.lattice.archive.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description =
                "Compares the replicas of every document, and each snapshot with a replay of the history. Changes no document. With SOURCE, checks a backup or an archive instead.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    private TransferOptions options;

    @Parameters(
            arity = "0..1",
            paramLabel = "SOURCE",
            description = "The directory or S3 URL of a backup or an archive. It needs no cluster.")
    private @Nullable String source;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (source == null) {
            return verifyCluster();
        }
        ArchiveVerifier.Result result = ArchiveVerifier.verifySource(
                Catalog.readSource(ObjectStore.open(source), name -> false),
                new ShardTaskRunner(options.createSettings(true)));
        result.summary().lines().forEach(System.out::println);
        return printVerdict(result.documentCount(), result.problems());
    }

    private int verifyCluster() throws IOException, InterruptedException {
        var resultsByShard = new ConcurrentSkipListMap<Integer, ShardVerifier.Result>();
        List<String> problems = new ArrayList<>();
        try (ClusterAccess cluster = options.connect(true)) {
            int shardCount = cluster.joinCluster().shardCount();
            if (cluster.isRestoreIncomplete()) {
                problems.add("The cluster's restore is incomplete, so documents may be missing. Repeat it.");
            }
            List<OptionalLong> commitIndexes = cluster.readServedCommitIndexes();
            long unservedCount =
                    commitIndexes.stream().filter(OptionalLong::isEmpty).count();
            if (unservedCount > 0) {
                problems.add("%d of %d shards were not verified, because they are unserved. Run 'lattice admin status'."
                        .formatted(unservedCount, shardCount));
            }
            try {
                cluster.getTasks().processShards("Verifying", shardCount, shard -> {
                    OptionalLong commitIndex = commitIndexes.get(shard);
                    if (commitIndex.isPresent()) {
                        resultsByShard.put(shard, ShardVerifier.verifyShard(cluster, shard, commitIndex.getAsLong()));
                    }
                    return shard;
                });
            } catch (RetryTimeoutException failure) {
                problems.add("%d of %d shards were not verified. %s"
                        .formatted(
                                shardCount - unservedCount - resultsByShard.size(), shardCount, failure.getMessage()));
            }
        }
        Collection<ShardVerifier.Result> results = resultsByShard.values();
        results.forEach(result -> problems.addAll(result.problems()));
        return printVerdict(
                results.stream().mapToLong(ShardVerifier.Result::documentCount).sum(), problems);
    }

    private static int printVerdict(long documentCount, List<String> problems) {
        problems.forEach(System.out::println);
        System.out.printf(
                "%s: %d documents, %d problems.%n",
                problems.isEmpty() ? "VERIFIED" : "FAILED", documentCount, problems.size());
        return problems.isEmpty() ? 0 : 1;
    }
}
