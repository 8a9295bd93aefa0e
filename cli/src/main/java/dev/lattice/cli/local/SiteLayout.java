package dev.lattice.cli.local;

import dev.lattice.cli.local.LocalClusterSpec.NodeSpec;
import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.site.SiteRelay;
import dev.lattice.loadgen.site.SiteRelay.Route;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The addresses of a local cluster with sites.
 *
 * <p>Each site has a loopback address, to which its nodes resolve {@link #NODE_HOST}. On that address, a node's port belongs
 * to the node if it is in that site, and otherwise to the relays. So all nodes know each other by the same names, and
 * need no code for relays. Tools reach the relays on {@link LocalClusterSpec#HOST}. Clients reach each site on a second
 * address, because they fail over to another host first.
 */
final class SiteLayout {
    static final List<String> ZONES = List.of("zone-1", "zone-2", "zone-3");
    static final String NODE_HOST = "localhost";

    /** No node uses this port. Each relay has it on an address of its own. */
    private static final int CONTROL_PORT_OFFSET = 198;

    private SiteLayout() {}

    static String getSiteHost(String zone) {
        return "127.0.10." + zone.substring(LocalClusterSpec.ZONE_PREFIX.length());
    }

    static String getClientHost(String zone) {
        return "127.0.12." + zone.substring(LocalClusterSpec.ZONE_PREFIX.length());
    }

    static InetSocketAddress getControlAddress(LocalClusterSpec spec, int relayIndex) {
        return new InetSocketAddress("127.0.11." + (relayIndex + 1), spec.basePort() + CONTROL_PORT_OFFSET);
    }

    static List<Route> listRoutes(LocalClusterSpec spec) {
        var routes = new ArrayList<Route>();
        for (NodeSpec node : spec.listNodes()) {
            if (node.isArchiver()) {
                continue;
            }
            var target = new InetSocketAddress(getSiteHost(node.zone()), node.port());
            boolean isGateway = node.role().equals("gateway");
            routes.add(new Route(
                    isGateway ? LinkFault.CLIENTS : SiteRelay.TOOLS,
                    node.zone(),
                    isGateway ? spec.resolveNetwork().clientRoundTripMillis() : 0,
                    new InetSocketAddress(isGateway ? getClientHost(node.zone()) : LocalClusterSpec.HOST, node.port()),
                    target));
            if (!isGateway) {
                addNodeRoutes(spec, node, routes);
            }
        }
        return routes;
    }

    /** Writes the hosts file of {@code node}, and returns the JVM option that selects it. */
    static String writeHostsFile(LocalNode node, String zone) throws IOException {
        // The file replaces the system's resolver, so it also needs the machine's own name.
        Path file = Files.writeString(
                Path.of(node.dataDir() + ".hosts"),
                "%s %s %s%n"
                        .formatted(
                                getSiteHost(zone),
                                NODE_HOST,
                                InetAddress.getLocalHost().getHostName()));
        return "-Djdk.net.hosts.file=" + file;
    }

    private static void addNodeRoutes(LocalClusterSpec spec, NodeSpec node, List<Route> routes) {
        int portCount = node.role().equals("coordinator") ? LocalClusterSpec.PORTS_PER_COORDINATOR : 1;
        for (int port = node.port(); port < node.port() + portCount; port++) {
            var target = new InetSocketAddress(getSiteHost(node.zone()), port);
            if (port > node.port()) {
                routes.add(new Route(
                        SiteRelay.TOOLS, node.zone(), 0, new InetSocketAddress(LocalClusterSpec.HOST, port), target));
            }
            for (String zone : ZONES) {
                if (!zone.equals(node.zone())) {
                    routes.add(new Route(
                            zone,
                            node.zone(),
                            spec.resolveNetwork().siteRoundTripMillis(),
                            new InetSocketAddress(getSiteHost(zone), port),
                            target));
                }
            }
        }
    }
}
