package dev.lattice.cli.backup;

import dev.lattice.cli.admin.ClusterOptions;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that read or write every document. */
final class TransferOptions {
    @Mixin
    ClusterOptions cluster;

    @Option(
            names = "--max-rate",
            defaultValue = "32",
            paramLabel = "MIB_PER_SECOND",
            description = "Limits the traffic with all sequencers together.")
    double maxMebibytesPerSecond;

    @Option(
            names = "--threads",
            defaultValue = "4",
            paramLabel = "COUNT",
            description = "Shards in progress at a time.")
    int threadCount;

    @Option(
            names = "--retry-timeout",
            defaultValue = "2m",
            paramLabel = "DURATION",
            description = "How long to retry a shard whose sequencers do not answer.")
    Duration retryTimeout;
}
