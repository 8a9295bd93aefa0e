package dev.lattice.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lattice.runtime.netty.PortRange;
import java.util.List;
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
 */
public record LocalClusterSpec(
        int gatewayCount,
        int sequencerCount,
        int coordinatorCount,
        int basePort,
        int shardCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int cellCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int zoneCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String balancerUrl) {
    public static final int DEFAULT_SHARD_COUNT = 256;
    public static final String HOST = "127.0.0.1";

    private static final int MAX_NODES_PER_ROLE = 40;
    private static final int SEQUENCER_PORT_OFFSET = 40;
    private static final int COORDINATOR_PORT_OFFSET = 80;
    private static final int PORTS_PER_COORDINATOR = 4;
    private static final int MONITORING_PORT_OFFSET = 100;

    /** One node. {@code role} is also the command that runs it. */
    record NodeSpec(String id, String role, int port, String cell, String zone) {
        String getAddress() {
            return HOST + ":" + port;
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
        if (coordinatorCount != 1 && coordinatorCount != 3 && coordinatorCount != 5) {
            throw new IllegalArgumentException("--coordinators must be 1, 3 or 5, not " + coordinatorCount);
        }
    }

    public LocalClusterSpec(int gatewayCount, int sequencerCount, int coordinatorCount, int basePort) {
        this(gatewayCount, sequencerCount, coordinatorCount, basePort, DEFAULT_SHARD_COUNT, 0, 0, null);
    }

    public LocalClusterSpec withBalancerUrl(String url) {
        return new LocalClusterSpec(
                gatewayCount, sequencerCount, coordinatorCount, basePort, shardCount, cellCount, zoneCount, url);
    }

    String getAdvertisedUrl(NodeSpec gateway) {
        return balancerUrl == null ? "http://" + gateway.getAddress() : balancerUrl + "/?route=" + gateway.id();
    }

    List<NodeSpec> listNodes() {
        return Stream.of(
                        createNodes("coordinator", coordinatorCount, COORDINATOR_PORT_OFFSET, PORTS_PER_COORDINATOR),
                        createNodes("sequencer", sequencerCount, SEQUENCER_PORT_OFFSET, 1),
                        createNodes("gateway", gatewayCount, 0, 1))
                .flatMap(Function.identity())
                .toList();
    }

    /** Returns the files in conf/ that every node adds to its role's, on a machine with {@code coreCount} cores. */
    List<String> listJvmProfiles(int coreCount) {
        return coreCount < listNodes().size() ? List.of("shared-cores") : List.of();
    }

    public List<String> listAddresses(String role) {
        return listNodes().stream()
                .filter(node -> node.role().equals(role))
                .map(NodeSpec::getAddress)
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

    /** The gateways and the sequencers of each cell span the zones. */
    private String getZone(String role, int index) {
        int zoneIndex = role.equals("gateway") && cellCount > 0 ? index / cellCount + index % cellCount : index;
        return "zone-" + ((zoneCount == 0 ? index : zoneIndex % zoneCount) + 1);
    }

    private static void requireRange(String option, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s must be between %d and %d, not %d".formatted(option, minimum, maximum, value));
        }
    }
}
