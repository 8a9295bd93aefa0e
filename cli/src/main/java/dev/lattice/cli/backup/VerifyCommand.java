package dev.lattice.cli.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify",
        description =
                "Compares the replicas of every document, and each snapshot with a replay of the history. Changes no document.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    private TransferOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var resultsByShard = new ConcurrentSkipListMap<Integer, ShardVerifier.Result>();
        List<String> problems = new ArrayList<>();
        try (var cluster = new ClusterAccess(options)) {
            int shardCount = cluster.readConfig().shardCount();
            if (cluster.isRestoreIncomplete()) {
                problems.add("The cluster's restore is incomplete, so documents may be missing. Repeat it.");
            }
            List<OptionalLong> commitIndexes = cluster.readServedCommitIndexes(shardCount);
            long unservedCount =
                    commitIndexes.stream().filter(OptionalLong::isEmpty).count();
            if (unservedCount > 0) {
                problems.add("%d of %d shards were not verified, because they are unserved. Run 'lattice admin status'."
                        .formatted(unservedCount, shardCount));
            }
            try {
                cluster.processShards("Verifying", shardCount, shard -> {
                    OptionalLong commitIndex = commitIndexes.get(shard);
                    if (commitIndex.isPresent()) {
                        resultsByShard.put(shard, ShardVerifier.verifyShard(cluster, shard, commitIndex.getAsLong()));
                    }
                    return shard;
                });
            } catch (ClusterAccess.RetryTimeoutException failure) {
                problems.add("%d of %d shards were not verified. %s"
                        .formatted(
                                shardCount - unservedCount - resultsByShard.size(), shardCount, failure.getMessage()));
            }
        }
        Collection<ShardVerifier.Result> results = resultsByShard.values();
        results.forEach(result -> problems.addAll(result.problems()));
        problems.forEach(System.out::println);
        System.out.printf(
                "%s: %d documents, %d problems.%n",
                problems.isEmpty() ? "VERIFIED" : "FAILED",
                results.stream().mapToLong(ShardVerifier.Result::documentCount).sum(),
                problems.size());
        return problems.isEmpty() ? 0 : 1;
    }
}
