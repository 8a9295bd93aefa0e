package dev.lattice.cli.node;

import dev.lattice.coordination.placement.PlacementSettings;
import dev.lattice.coordination.zookeeper.CoordinatorNode;
import dev.lattice.coordination.zookeeper.CoordinatorSettings;
import dev.lattice.coordination.zookeeper.Ensemble;
import dev.lattice.runtime.netty.ClusterCredentials;
import dev.lattice.runtime.netty.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "coordinator",
        description =
                "Runs one coordinator: it stores epochs and placement, and is on the edit path only while a replica is missing.")
public final class CoordinatorCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions options;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Where the metadata is stored.")
    private Path dataDirectory;

    @Option(
            names = "--coordinators",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "Every coordinator, in the same order on all nodes. Each also uses the next three ports.")
    private String coordinators;

    @Option(
            names = "--address",
            required = true,
            paramLabel = "HOST:PORT",
            description = "This node's entry in --coordinators, on which it listens.")
    private String address;

    @Option(
            names = "--replace-after",
            defaultValue = "5m",
            paramLabel = "DURATION",
            description = "How long a sequencer may be gone before its replicas are rebuilt elsewhere.")
    private Duration replaceAfter;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterCredentials credentials = options.loadCredentials();
        var process = new NodeProcess(options);
        var settings = new CoordinatorSettings(
                Ensemble.parse(coordinators, credentials),
                address,
                dataDirectory,
                PlacementSettings.DEFAULTS.withReplaceAfter(replaceAfter));
        CoordinatorNode node = CoordinatorNode.start(settings, new NettyEventLoop("placement"), process.getMetrics());
        process.runUntilSignal(node::findUnreadyReason, node);
        return 0;
    }
}
