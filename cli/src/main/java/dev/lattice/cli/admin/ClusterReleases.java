package dev.lattice.cli.admin;

import dev.lattice.coordination.ClusterView;
import dev.lattice.coordination.NodeView;
import dev.lattice.coordination.zookeeper.MemberAddress;
import dev.lattice.coordination.zookeeper.MemberReport;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.cluster.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The releases of a cluster's nodes.
 *
 * @param nodes those that report, and the gateways that have a link to an upgraded sequencer
 * @param silentNodes the roles and IDs of the nodes that the cluster needs, and whose release is unknown
 */
record ClusterReleases(List<Node> nodes, List<String> silentNodes) {
    /** The component names are JSON fields of {@code admin status}. */
    record Node(String role, String id, String release, int maxFeatureLevel) {
        Node(String role, String id, NodeRelease release) {
            this(role, id, release.version(), release.maxFeatureLevel());
        }
    }

    static ClusterReleases collectReleases(
            List<MemberAddress> members, Map<MemberAddress, MemberReport> reports, ClusterView cluster) {
        var nodes = new ArrayList<Node>();
        var silentNodes = new ArrayList<String>();
        for (MemberAddress member : members) {
            MemberReport report = reports.get(member);
            if (report == null) {
                silentNodes.add("coordinator " + member);
            } else {
                nodes.add(new Node("coordinator", member.toString(), report.release()));
            }
        }
        List<String> missingIds = cluster.findMissingNodes();
        // A drained sequencer is not missing, but it will return.
        cluster.nodes().values().stream()
                .filter(node -> missingIds.contains(node.getId())
                        || (!node.isLive() && node.action() == NodeIntent.Action.DRAIN))
                .forEach(node -> silentNodes.add("sequencer " + node.getId()));
        List<NodeStatus> statuses = cluster.nodes().values().stream()
                .map(NodeView::getLiveStatus)
                .flatMap(status -> status.stream())
                .toList();
        statuses.forEach(status -> nodes.add(new Node("sequencer", status.nodeId(), status.release())));
        statuses.stream()
                .flatMap(status -> status.gatewayReleases().entrySet().stream())
                .map(gateway -> new Node("gateway", gateway.getKey(), gateway.getValue()))
                .distinct()
                .sorted(Comparator.comparing(Node::id))
                .forEach(nodes::add);
        return new ClusterReleases(nodes, silentNodes);
    }

    /** Returns one sentence for each node that prevents a rise to {@code level}. */
    List<String> listObstacles(int level) {
        var obstacles = new ArrayList<String>();
        silentNodes.forEach(node -> obstacles.add(node + " does not report its release"));
        nodes.stream()
                .filter(node -> node.maxFeatureLevel() < level)
                .forEach(node -> obstacles.add("%s %s runs release %s, which supports level %d"
                        .formatted(node.role(), node.id(), node.release(), node.maxFeatureLevel())));
        return obstacles;
    }
}
