package dev.lattice.cli.backup;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify",
        description =
                "Compares the replicas of every document, and each snapshot with a replay of the history. Changes nothing.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    private TransferOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<ShardVerifier.Result> results;
        try (var cluster = new ClusterAccess(options)) {
            int shardCount = cluster.readConfig().shardCount();
            List<Long> commitIndexes = cluster.readCommitIndexes(shardCount);
            results = cluster.processShards(
                    "Verifying",
                    shardCount,
                    cluster.retryTask(shard -> ShardVerifier.verifyShard(cluster, shard, commitIndexes.get(shard))));
        }
        List<String> problems =
                results.stream().flatMap(result -> result.problems().stream()).toList();
        problems.forEach(System.out::println);
        System.out.printf(
                "%s: %d documents, %d problems.%n",
                problems.isEmpty() ? "VERIFIED" : "FAILED",
                results.stream().mapToLong(ShardVerifier.Result::documentCount).sum(),
                problems.size());
        return problems.isEmpty() ? 0 : 1;
    }
}
