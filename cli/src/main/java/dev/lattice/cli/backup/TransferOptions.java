package dev.lattice.cli.backup;

import dev.lattice.archive.cluster.ClusterAccess;
import dev.lattice.archive.cluster.TransferSettings;
import dev.lattice.cli.admin.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that read or write every document. */
final class TransferOptions {
    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--max-rate",
            paramLabel = "MIB_PER_SECOND",
            description =
                    "Limits the traffic with all sequencers together. Default: 32, and no limit for the restore of a cluster.")
    private @Nullable Double maxMebibytesPerSecond;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "Shards in progress at a time. Default: 4, and 16 for the restore of a cluster.")
    private @Nullable Integer threadCount;

    @Option(
            names = "--retry-timeout",
            defaultValue = "2m",
            paramLabel = "DURATION",
            description = "How long to retry a shard whose sequencers do not answer.")
    private Duration retryTimeout;

    /** {@code isClusterInUse} selects defaults that leave capacity for editors. */
    TransferSettings createSettings(boolean isClusterInUse) {
        return new TransferSettings(
                Objects.requireNonNullElse(maxMebibytesPerSecond, isClusterInUse ? 32 : Double.POSITIVE_INFINITY),
                Objects.requireNonNullElse(threadCount, isClusterInUse ? 4 : 16),
                retryTimeout,
                true);
    }

    ClusterAccess connect(boolean isClusterInUse) throws IOException {
        TransferSettings settings = createSettings(isClusterInUse);
        return new ClusterAccess(cluster.loadEnsemble(), settings);
    }
}
