package dev.lattice.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Runs a cluster on this machine, with each node as its own process.",
        subcommands = {
            ClusterCommand.Start.class,
            ClusterCommand.Stop.class,
            ClusterCommand.StartNode.class,
            SiteRelayCommand.class
        })
public final class ClusterCommand {
    /** The option that selects a local cluster. */
    static final class DirectoryOption {
        @Option(
                names = "--data-dir",
                paramLabel = "DIR",
                defaultValue = LocalCluster.DEFAULT_DIRECTORY,
                description = "The cluster's data, logs and cluster.json.")
        Path dataDirectory;
    }

    @Command(
            name = "start",
            description = "Starts every node, waits until edits are accepted, and prints an editor link.")
    static final class Start implements Callable<Integer> {
        @Mixin
        private DirectoryOption directory;

        @Option(names = "--gateways", paramLabel = "N", description = "Default: as in the previous start, or 2.")
        private @Nullable Integer gatewayCount;

        @Option(names = "--sequencers", paramLabel = "N", description = "Default: as in the previous start, or 3.")
        private @Nullable Integer sequencerCount;

        @Option(
                names = "--cells",
                paramLabel = "N",
                description =
                        "Divides the sequencers and gateways among N cells, and adds some if there are too few. Default: as in the previous start, or none.")
        private @Nullable Integer cellCount;

        @Option(names = "--coordinators", paramLabel = "N", description = "Default: as in the previous start, or 3.")
        private @Nullable Integer coordinatorCount;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first of 200 ports. Default: as in the previous start, or 8080.")
        private @Nullable Integer basePort;

        @Mixin
        private NetworkOptions networkOptions;

        @Option(
                names = "--relays",
                paramLabel = "N",
                description =
                        "The processes that add the round trips, each for 7,000 connections. Default: as in the previous start, or 1.")
        private @Nullable Integer relayCount;

        @Option(names = "--detach", description = "Returns once the cluster is ready, and leaves it running.")
        private boolean detach;

        @Option(names = "--no-sample", description = "Creates no sample contract, so that a backup can be restored.")
        private boolean withoutSample;

        @Override
        public Integer call() throws IOException, InterruptedException {
            LocalCluster cluster = LocalCluster.create(directory.dataDirectory, createSpec());
            var stopHook = new Thread(cluster::stop, "cluster-stop");
            Runtime.getRuntime().addShutdownHook(stopHook);
            System.out.printf("Starting %d nodes in %s%n", cluster.getNodes().size(), cluster.getDataDirectory());
            cluster.start();
            String editorLine = withoutSample ? "" : "\nEditor: " + SampleContract.createEditorLink(cluster);
            System.out.println("Lattice is ready. Gateways: " + cluster.getGatewayUrls() + editorLine);
            if (cluster.findCaFile() != null) {
                System.out.println("Clients must trust " + cluster.findCaFile() + ". Commands with --data-dir do.");
            }
            if (!detach) {
                System.out.println("Press Ctrl-C to stop.");
                while (cluster.getNodes().stream()
                        .anyMatch(node -> node.findProcess().isPresent())) {
                    Thread.sleep(500);
                }
                return 0;
            }
            Runtime.getRuntime().removeShutdownHook(stopHook);
            return 0;
        }

        private LocalClusterSpec createSpec() {
            LocalClusterSpec defaults = LocalCluster.exists(directory.dataDirectory)
                    ? LocalCluster.open(directory.dataDirectory).getSpec()
                    : new LocalClusterSpec(2, 3, 3, 8080);
            int cells = Objects.requireNonNullElse(cellCount, defaults.cellCount());
            var spec = new LocalClusterSpec(
                    Objects.requireNonNullElse(gatewayCount, Math.max(defaults.gatewayCount(), cells)),
                    Objects.requireNonNullElse(sequencerCount, Math.max(defaults.sequencerCount(), 3 * cells)),
                    Objects.requireNonNullElse(coordinatorCount, defaults.coordinatorCount()),
                    Objects.requireNonNullElse(basePort, defaults.basePort()),
                    defaults.shardCount(),
                    cells,
                    defaults.zoneCount(),
                    null,
                    null,
                    0,
                    defaults.serverRelease());
            return networkOptions.applyOptions(
                    spec,
                    defaults.resolveNetwork(),
                    Objects.requireNonNullElse(relayCount, Math.max(1, defaults.relayCount())));
        }
    }

    @Command(name = "stop", description = "Stops every node gracefully.")
    static final class Stop implements Runnable {
        @Mixin
        private DirectoryOption directory;

        @Override
        public void run() {
            LocalCluster.open(directory.dataDirectory).stop();
        }
    }

    @Command(name = "start-node", description = "Starts one stopped node again, detached, and returns at once.")
    static final class StartNode implements Runnable {
        @Mixin
        private DirectoryOption directory;

        @Parameters(paramLabel = "NODE_ID", description = "For example sequencer-1.")
        private String nodeId;

        @Override
        public void run() {
            LocalCluster.open(directory.dataDirectory).startNode(nodeId);
        }
    }
}
