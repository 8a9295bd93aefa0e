package dev.lattice.cli.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.UnaryOperator;

/** The contents of a local cluster's cluster.json. */
record ClusterManifest(List<String> gateways, String coordinators, List<LocalNode> nodes, LocalClusterSpec spec) {
    static final String FILE_NAME = "cluster.json";

    private static final ObjectMapper JSON = new ObjectMapper();

    static ClusterManifest create(Path dataDirectory, LocalClusterSpec spec) {
        return new ClusterManifest(
                spec.balancerUrl() != null
                        ? List.of(spec.balancerUrl())
                        : spec.listAddresses("gateway").stream()
                                .map(address -> "http://" + address)
                                .toList(),
                String.join(",", spec.listAddresses("coordinator")),
                spec.listNodes().stream()
                        .map(node -> new LocalNode(
                                node.id(),
                                node.role(),
                                0,
                                dataDirectory.resolve(node.id()).toString(),
                                "http://" + LocalClusterSpec.HOST + ":" + node.getMonitoringPort()))
                        .toList(),
                spec);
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
        return nodes.stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("Unknown node " + nodeId + "; the cluster has "
                        + nodes.stream().map(LocalNode::id).toList()));
    }

    ClusterManifest withProcessId(String nodeId, long pid) {
        return new ClusterManifest(
                gateways,
                coordinators,
                nodes.stream()
                        .map(node -> node.id().equals(nodeId)
                                ? new LocalNode(nodeId, node.role(), pid, node.dataDir(), node.monitoringUrl())
                                : node)
                        .toList(),
                spec);
    }
}
