package dev.lattice.loadgen.cluster;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The processes of a cluster on this machine. */
public interface ClusterControl {
    /** @param metricsUrl its Prometheus endpoint; {@code /readyz} is on the same port */
    record Node(String id, String role, String zone, long pid, URI metricsUrl, Path dataDirectory) {}

    /** Returns every node, with its latest process ID. Thread-safe. */
    List<Node> listNodes();

    /** Starts a stopped node without waiting until it is ready. */
    void startNode(String nodeId);

    /** Sends SIGTERM and waits for the exit. */
    void stopNode(String nodeId);

    /** Sends SIGKILL and waits for the exit. */
    void killNode(String nodeId);

    void pauseNode(String nodeId);

    void resumeNode(String nodeId);

    /** Returns nothing unless the cluster has sites. */
    default Optional<SiteControl> findSites() {
        return Optional.empty();
    }
}
