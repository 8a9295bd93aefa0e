package dev.lattice.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.lattice.loadgen.workload.NetworkSpec;
import dev.lattice.runtime.netty.PortRange;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a local cluster and their ports, which all lie in {@code [basePort, basePort + 198]}, so they fit a {@link PortRange}.
 *
 * @param shardCount used only when the cluster is created
 * @param cellCount 0 for no cells, and no routing of clients. It is then not stored, because release 0.1.0 refuses unknown fields
 * @param zoneCount the zones over which each role is dealt; 0, which is not stored either, for as many as it has nodes
 * @param balancerUrl the load balancer through which clients reach the gateways, if any
 * @param customNetwork null for {@link NetworkSpec#LOOPBACK}
 * @param relayCount the processes that connect the sites; 0 without sites
 * @param serverRelease the directory of the release whose nodes run, if not this one
 */
public record LocalClusterSpec(
        int gatewayCount,
        int sequencerCount,
        int coordinatorCount,
        int basePort,
        int shardCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int cellCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int zoneCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String balancerUrl,

        @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("network") @Nullable
        NetworkSpec customNetwork,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int relayCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String serverRelease) {
    public static final int DEFAULT_SHARD_COUNT = 256;
    public static final String HOST = "127.0.0.1";

    static final String ARCHIVER_ROLE = "archiver";
    static final String ZONE_PREFIX = "zone-";
    static final int PORTS_PER_COORDINATOR = 4;

    private static final int MAX_NODES_PER_ROLE = 40;
    private static final int SEQUENCER_PORT_OFFSET = 40;
    private static final int COORDINATOR_PORT_OFFSET = 80;
    /** The archiver listens only on its monitoring port, which no coordinator uses. */
    private static final int ARCHIVER_PORT_OFFSET = 97;

    private static final int MONITORING_PORT_OFFSET = 100;

    /** One node. {@code role} is also the command that runs it. */
    record NodeSpec(String id, String role, int port, String cell, String zone) {
        boolean isArchiver() {
            return role.equals(ARCHIVER_ROLE);
        }

        int getMonitoringPort() {
            return port + MONITORING_PORT_OFFSET;
        }
    }

    public LocalClusterSpec {
        requireRange("--gateways", gatewayCount, 1, MAX_NODES_PER_ROLE);
        requireRange("--sequencers", sequencerCount, 3, MAX_NODES_PER_ROLE);
        requireRange("--cells", cellCount, 0, Math.min(gatewayCount, sequencerCount / 3));
        requireRange("--base-port", basePort, 1024, 65536 - PortRange.PORT_COUNT);
        requireRange("--relays", relayCount, customNetwork != null && customNetwork.hasSites() ? 1 : 0, 200);
        if (balancerUrl != null && customNetwork != null) {
            throw new IllegalArgumentException("--load-balancer cannot be combined with round trips or TLS");
        }
        if (coordinatorCount != 1 && coordinatorCount != 3 && coordinatorCount != 5) {
            throw new IllegalArgumentException("--coordinators must be 1, 3 or 5, not " + coordinatorCount);
        }
    }

    public LocalClusterSpec(
            int gatewayCount,
            int sequencerCount,
            int coordinatorCount,
            int basePort,
            int shardCount,
            int cellCount,
            int zoneCount,
            @Nullable String balancerUrl) {
        this(
                gatewayCount,
                sequencerCount,
                coordinatorCount,
                basePort,
                shardCount,
                cellCount,
                zoneCount,
                balancerUrl,
                null,
                0,
                null);
    }

    public LocalClusterSpec(int gatewayCount, int sequencerCount, int coordinatorCount, int basePort) {
        this(gatewayCount, sequencerCount, coordinatorCount, basePort, DEFAULT_SHARD_COUNT, 0, 0, null);
    }

    public LocalClusterSpec withBalancerUrl(String url) {
        return new LocalClusterSpec(
                gatewayCount,
                sequencerCount,
                coordinatorCount,
                basePort,
                shardCount,
                cellCount,
                zoneCount,
                url,
                customNetwork,
                relayCount,
                serverRelease);
    }

    LocalClusterSpec withNetwork(NetworkSpec network, int newRelayCount, @Nullable String newServerRelease) {
        return new LocalClusterSpec(
                gatewayCount,
                sequencerCount,
                coordinatorCount,
                basePort,
                shardCount,
                cellCount,
                network.hasSites() ? SiteLayout.ZONES.size() : zoneCount,
                balancerUrl,
                network.equals(NetworkSpec.LOOPBACK) ? null : network,
                network.hasSites() ? newRelayCount : 0,
                newServerRelease);
    }

    public NetworkSpec resolveNetwork() {
        return Objects.requireNonNullElse(customNetwork, NetworkSpec.LOOPBACK);
    }

    String getBindHost(NodeSpec node) {
        return resolveNetwork().hasSites() ? SiteLayout.getSiteHost(node.zone()) : HOST;
    }

    /** Returns where clients reach a gateway, or nodes and tools any other node. */
    String getAddress(NodeSpec node) {
        String siteHost = node.role().equals("gateway") ? SiteLayout.getClientHost(node.zone()) : SiteLayout.NODE_HOST;
        return (resolveNetwork().hasSites() ? siteHost : HOST) + ":" + node.port();
    }

    String buildGatewayUrl(String address) {
        return (resolveNetwork().tls() ? "https://" : "http://") + address;
    }

    String getAdvertisedUrl(NodeSpec gateway) {
        return balancerUrl == null ? buildGatewayUrl(getAddress(gateway)) : balancerUrl + "/?route=" + gateway.id();
    }

    List<NodeSpec> listNodes() {
        return Stream.of(
                        createNodes("coordinator", coordinatorCount, COORDINATOR_PORT_OFFSET, PORTS_PER_COORDINATOR),
                        createNodes("sequencer", sequencerCount, SEQUENCER_PORT_OFFSET, 1),
                        createNodes("gateway", gatewayCount, 0, 1),
                        // Another release may have no archiver.
                        createNodes(ARCHIVER_ROLE, serverRelease == null ? 1 : 0, ARCHIVER_PORT_OFFSET, 1))
                .flatMap(Function.identity())
                .toList();
    }

    /** Returns the files in conf/ that every node adds to its role's, on a machine with {@code coreCount} cores. */
    List<String> listJvmProfiles(int coreCount) {
        return coreCount < gatewayCount + sequencerCount + coordinatorCount ? List.of("shared-cores") : List.of();
    }

    public List<String> listAddresses(String role) {
        return listNodes().stream()
                .filter(node -> node.role().equals(role))
                .map(this::getAddress)
                .toList();
    }

    public String getZone(String nodeId) {
        return getNode(nodeId).zone();
    }

    NodeSpec getNode(String nodeId) {
        return listNodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private Stream<NodeSpec> createNodes(String role, int nodeCount, int portOffset, int portStride) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new NodeSpec(
                        role + "-" + (index + 1),
                        role,
                        basePort + portOffset + index * portStride,
                        getCell(role, index),
                        getZone(role, index)));
    }

    /** Sequencers are dealt in threes, so that a larger cluster keeps the cells of a smaller one. */
    private String getCell(String role, int index) {
        return cellCount == 0 ? "" : "cell-" + ((role.equals("sequencer") ? index / 3 : index) % cellCount + 1);
    }

    /** The nodes of each role are dealt evenly over the zones, and so are those of each cell. */
    private String getZone(String role, int index) {
        if (zoneCount == 0) {
            return ZONE_PREFIX + (index + 1);
        }
        // Without an offset, a cellCount that is a multiple of zoneCount would keep each cell's gateways in one zone.
        int offset = role.equals("gateway") && cellCount > 0 && cellCount % zoneCount == 0 ? index / cellCount : 0;
        return ZONE_PREFIX + ((index + offset) % zoneCount + 1);
    }

    private static void requireRange(String option, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s must be between %d and %d, not %d".formatted(option, minimum, maximum, value));
        }
    }
}
