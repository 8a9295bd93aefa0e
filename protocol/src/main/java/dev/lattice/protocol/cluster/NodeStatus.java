package dev.lattice.protocol.cluster;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a sequencer reports about itself every two seconds, for placement and operators. Only a forced recovery
 * depends on it for safety.
 *
 * @param reportedAtMillis the node's wall clock; for display, since liveness is judged by the record's version changing
 * @param stopping whether the node is handing over its shards to shut down
 * @param diskHealthy false while its disk is stalled, full or failing
 * @param servingShards the shards that it owns and serves with a quorum
 * @param unverifiedShards the shards of which it holds a replica that does not count toward a quorum
 * @param shardEditsPerSecond the load of each served shard that has any
 * @param documentEditsPerSecond the load of its ten busiest documents
 * @param degradedSequencers those that it has judged degraded, possibly including itself
 * @param degradedGateways those that the gateways linked to it have judged degraded
 * @param gatewayReleases the release of each gateway that has a link to it, by ID
 * @param gatewayClockSkewsMillis how far the clocks of those gateways are ahead, for each that is wrong
 * @param vanishedGateways those whose links to it have lately ended without a goodbye
 * @param replication null from a release before feature level 4
 */
public record NodeStatus(
        String nodeId,
        long incarnation,
        long reportedAtMillis,
        boolean stopping,
        boolean diskHealthy,
        List<Integer> servingShards,
        List<Integer> unverifiedShards,
        Map<Integer, Integer> shardEditsPerSecond,
        Map<String, Integer> documentEditsPerSecond,
        List<String> degradedSequencers,
        List<String> degradedGateways,
        NodeRelease release,
        Map<String, NodeRelease> gatewayReleases,
        Map<String, Long> gatewayClockSkewsMillis,
        List<String> vanishedGateways,
        @Nullable ReplicationStatus replication) {
    /** A node of feature level 1 reports no degraded nodes and no releases, and one of level 2 no vanished gateways. */
    public NodeStatus {
        degradedSequencers = Objects.requireNonNullElse(degradedSequencers, List.of());
        degradedGateways = Objects.requireNonNullElse(degradedGateways, List.of());
        release = Objects.requireNonNullElse(release, NodeRelease.INITIAL);
        gatewayReleases = Objects.requireNonNullElse(gatewayReleases, Map.of());
        gatewayClockSkewsMillis = Objects.requireNonNullElse(gatewayClockSkewsMillis, Map.of());
        vanishedGateways = Objects.requireNonNullElse(vanishedGateways, List.of());
    }
}
