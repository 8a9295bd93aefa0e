package dev.lattice.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The contents of a local cluster's cluster.json. {@code relays} is null unless the cluster has sites. */
record ClusterManifest(
        List<String> gateways,
        String coordinators,
        List<LocalNode> nodes,
        LocalClusterSpec spec,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<LocalNode> relays) {
    static final String RELAY_ROLE = "relay";
    static final String FILE_NAME = "cluster.json";

    private static final ObjectMapper JSON = new ObjectMapper();

    static ClusterManifest create(Path dataDirectory, LocalClusterSpec spec) {
        return new ClusterManifest(
                spec.balancerUrl() != null
                        ? List.of(spec.balancerUrl())
                        : spec.listAddresses("gateway").stream()
                                .map(spec::buildGatewayUrl)
                                .toList(),
                String.join(",", spec.listAddresses("coordinator")),
                spec.listNodes().stream()
                        .map(node -> new LocalNode(
                                node.id(),
                                node.role(),
                                0,
                                dataDirectory.resolve(node.id()).toString(),
                                "http://" + spec.getBindHost(node) + ":" + node.getMonitoringPort()))
                        .toList(),
                spec,
                spec.relayCount() == 0
                        ? null
                        : IntStream.range(0, spec.relayCount())
                                .mapToObj(index -> createRelay(dataDirectory, spec, index))
                                .toList());
    }

    private static LocalNode createRelay(Path dataDirectory, LocalClusterSpec spec, int index) {
        String relayId = RELAY_ROLE + "-" + (index + 1);
        InetSocketAddress address = SiteLayout.getControlAddress(spec, index);
        return new LocalNode(
                relayId,
                RELAY_ROLE,
                0,
                dataDirectory.resolve(relayId).toString(),
                "http://" + address.getHostString() + ":" + address.getPort());
    }

    List<LocalNode> listRelays() {
        return Objects.requireNonNullElse(relays, List.of());
    }

    List<LocalNode> listProcesses() {
        return Stream.concat(listRelays().stream(), nodes.stream()).toList();
    }

    static ClusterManifest readManifest(Path dataDirectory) {
        try {
            return JSON.readValue(Files.readAllBytes(dataDirectory.resolve(FILE_NAME)), ClusterManifest.class);
        } catch (NoSuchFileException exception) {
            throw new IllegalArgumentException(
                    dataDirectory + " holds no local cluster. Create one with `lattice cluster start --data-dir "
                            + dataDirectory + "`.",
                    exception);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Changes the file under a lock, since several commands may start nodes at once. */
    static synchronized void updateManifest(Path dataDirectory, UnaryOperator<ClusterManifest> update) {
        try (var lockFile = FileChannel.open(
                dataDirectory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockFile.lock();
            update.apply(readManifest(dataDirectory)).writeManifest(dataDirectory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void writeManifest(Path dataDirectory) throws IOException {
        Path temporaryFile = dataDirectory.resolve(FILE_NAME + ".tmp");
        JSON.writerWithDefaultPrettyPrinter().writeValue(temporaryFile.toFile(), this);
        Files.move(temporaryFile, dataDirectory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    }

    LocalNode getNode(String nodeId) {
        return listProcesses().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("Unknown node " + nodeId + "; the cluster has "
                        + nodes.stream().map(LocalNode::id).toList()));
    }

    ClusterManifest withProcessId(String nodeId, long pid) {
        return new ClusterManifest(
                gateways,
                coordinators,
                replaceProcessId(nodes, nodeId, pid),
                spec,
                relays == null ? null : replaceProcessId(relays, nodeId, pid));
    }

    private static List<LocalNode> replaceProcessId(List<LocalNode> processes, String nodeId, long pid) {
        return processes.stream()
                .map(node -> node.id().equals(nodeId)
                        ? new LocalNode(nodeId, node.role(), pid, node.dataDir(), node.monitoringUrl())
                        : node)
                .toList();
    }
}
