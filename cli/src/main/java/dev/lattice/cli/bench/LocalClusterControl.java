package dev.lattice.cli.bench;

import dev.lattice.cli.local.LocalCluster;
import dev.lattice.cli.local.LocalClusterSpec;
import dev.lattice.cli.local.LocalNode;
import dev.lattice.loadgen.cluster.ClusterControl;
import dev.lattice.loadgen.cluster.SiteControl;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Lets the fault injector and the sampler control a {@link LocalCluster}.
 *
 * @param delayingGeneratorCount the generators that delay their own sockets
 */
record LocalClusterControl(LocalCluster cluster, int delayingGeneratorCount) implements ClusterControl {
    LocalClusterControl(LocalCluster cluster) {
        this(cluster, 0);
    }

    @Override
    public List<Node> listNodes() {
        LocalClusterSpec spec = cluster.getSpec();
        return cluster.getNodes().stream()
                .map(node -> convertNode(node, spec.getZone(node.id())))
                .toList();
    }

    static Node convertNode(LocalNode node, String zone) {
        return new Node(
                node.id(),
                node.role(),
                zone,
                node.pid(),
                URI.create(node.monitoringUrl() + "/metrics"),
                Path.of(node.dataDir()));
    }

    @Override
    public Optional<SiteControl> findSites() {
        return cluster.getRelays().isEmpty()
                ? Optional.empty()
                : Optional.of(new LocalSiteControl(cluster, delayingGeneratorCount));
    }

    @Override
    public void startNode(String nodeId) {
        cluster.startNode(nodeId);
    }

    @Override
    public void stopNode(String nodeId) {
        cluster.stopNode(nodeId);
    }

    @Override
    public void killNode(String nodeId) {
        cluster.killNode(nodeId);
    }

    @Override
    public void pauseNode(String nodeId) {
        cluster.pauseNode(nodeId);
    }

    @Override
    public void resumeNode(String nodeId) {
        cluster.resumeNode(nodeId);
    }
}
