package dev.lattice.cli.bench;

import dev.lattice.cli.local.LinkControlServer;
import dev.lattice.cli.local.LocalClusterSpec;
import dev.lattice.cli.warmup.JitWarmup;
import dev.lattice.loadgen.floor.FloorGenerator;
import dev.lattice.loadgen.floor.FloorTopology;
import dev.lattice.loadgen.generator.LoadGenerator;
import dev.lattice.loadgen.http.Target;
import dev.lattice.loadgen.measure.RunClock;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "join",
        description = "Runs one generator for a `bench --listen`, which sets the workload and the start.")
final class JoinCommand implements Callable<Integer> {
    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private JitWarmup warmup;

    @ArgGroup(exclusive = false, heading = "For `bench floor`, instead of a cluster:%n")
    private @Nullable RelayOptions relayOptions;

    @Option(
            names = "--leader",
            required = true,
            paramLabel = "HOST:PORT",
            converter = AddressParser.class,
            description = "Where that benchmark listens.")
    private InetSocketAddress leaderAddress;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Event loops. Default: 8, more for large rooms, at most one per core. "
                    + "Idle connections get as many again.")
    private @Nullable Integer threadCount;

    /** Only for the children of a benchmark, which sends them the faults of the clients' links. */
    @Option(names = "--delay-sockets", hidden = true)
    private boolean delaysSockets;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (relayOptions != null) {
            joinFloorRun(relayOptions.createTopology());
            return 0;
        }
        Target target = targetOptions.createTarget(targetOptions.openLocalCluster());
        warmup.runGeneratorWarmup(target);
        try (var link = RunLink.connectToLeader(leaderAddress)) {
            RunLink.Assignment assignment = link.receiveAssignment();
            Consumer<String> progress =
                    assignment.generatorIndex() == 0 ? line -> System.err.println("[generator 0] " + line) : line -> {};
            try (var generator = new LoadGenerator(
                    assignment.plan(),
                    assignment.generatorIndex(),
                    target,
                    threadCount,
                    createChannelConfigurer(assignment.generatorIndex()),
                    progress)) {
                generator.openClients();
                generator.waitUntilOpen();
                link.sendResult(generator
                        .runWorkload(new RunClock(link.exchangeStartTime()))
                        .toBytes());
            }
        }
        return 0;
    }

    private Consumer<Channel> createChannelConfigurer(int generatorIndex) throws IOException {
        if (!delaysSockets) {
            return channel -> {};
        }
        LocalClusterSpec spec =
                Objects.requireNonNull(targetOptions.openLocalCluster()).getSpec();
        return LinkControlServer.startSocketDelay(spec, spec.relayCount() + generatorIndex)::configureChannel;
    }

    private void joinFloorRun(FloorTopology topology) throws IOException, InterruptedException {
        try (var link = RunLink.connectToLeader(leaderAddress)) {
            RunLink.Assignment assignment = link.receiveAssignment();
            try (var generator =
                    new FloorGenerator(assignment.plan(), assignment.generatorIndex(), topology, threadCount)) {
                generator.openClients();
                link.sendResult(generator
                        .runWorkload(new RunClock(link.exchangeStartTime()))
                        .toBytes());
            }
        }
    }
}
