package dev.lattice.cli.admin;

import dev.lattice.coordination.zookeeper.AdminException;
import dev.lattice.coordination.zookeeper.ClusterAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = "Creates a cluster on running coordinators and sequencers. Repeat it if it was interrupted.")
final class InitCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--sequencers",
            defaultValue = "3",
            paramLabel = "COUNT",
            description = "How many sequencers to wait for.")
    private int sequencerCount;

    @Option(
            names = "--shards",
            defaultValue = "256",
            paramLabel = "COUNT",
            description =
                    "The number of shards, which never changes. Allow four or more for each sequencer that you plan.")
    private int shardCount;

    @Option(
            names = "--timeout",
            defaultValue = "2m",
            paramLabel = "DURATION",
            description = "How long to wait for the nodes.")
    private Duration timeout;

    @Override
    public Integer call() throws IOException {
        try (var admin = new ClusterAdmin(cluster.loadEnsemble())) {
            if (!admin.createCluster(sequencerCount, shardCount, timeout)) {
                throw new AdminException("The cluster already exists. Nothing was changed.");
            }
        }
        System.out.println("Created a cluster with " + shardCount + " shards.");
        return 0;
    }
}
