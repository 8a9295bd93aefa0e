package dev.lattice.cli.bench;

import dev.lattice.loadgen.floor.Relay;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "relay", description = "Runs one gateway or owner relay for `bench floor`, until it is stopped.")
final class RelayCommand implements Callable<Integer> {
    @Mixin
    private RelayOptions relayOptions;

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "HOST:PORT",
            converter = AddressParser.class,
            description = "For clients and other relays, without authentication.")
    private InetSocketAddress listenAddress;

    @Option(
            names = "--owner-index",
            paramLabel = "N",
            description = "This owner's index in --owner-relays. Default: run a gateway.")
    private @Nullable Integer ownerIndex;

    @Option(
            names = "--tick",
            defaultValue = "10ms",
            paramLabel = "DURATION",
            description = "Between a gateway's flushes to its clients.")
    private Duration tick;

    @Option(
            names = "--link-interval",
            defaultValue = "2ms",
            paramLabel = "DURATION",
            description = "Between batches to owners or replicas; 0ms for each event loop turn.")
    private Duration linkInterval;

    @Override
    public Integer call() throws InterruptedException {
        try (var relay = new Relay(relayOptions.createTopology(), linkInterval)) {
            if (ownerIndex == null) {
                relay.startGateway(listenAddress, tick);
            } else {
                relay.startOwner(listenAddress, ownerIndex);
            }
            System.err.println("Relay listening on " + listenAddress);
            Thread.currentThread().join();
        }
        return 0;
    }
}
