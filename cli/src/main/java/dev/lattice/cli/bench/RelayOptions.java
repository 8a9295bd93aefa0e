package dev.lattice.cli.bench;

import dev.lattice.loadgen.floor.FloorTopology;
import java.net.InetSocketAddress;
import java.util.List;
import picocli.CommandLine.Option;

/** The relays of a floor run. Every relay and generator needs the same lists. */
final class RelayOptions {
    @Option(
            names = "--owner-relays",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            converter = AddressParser.class,
            description = "Each three in a row are a cell.")
    private List<InetSocketAddress> owners;

    @Option(
            names = "--gateway-relays",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            converter = AddressParser.class,
            description = "Divided among the cells in this order.")
    private List<InetSocketAddress> gateways;

    FloorTopology createTopology() {
        return new FloorTopology(owners, gateways);
    }
}
