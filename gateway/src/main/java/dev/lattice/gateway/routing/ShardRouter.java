package dev.lattice.gateway.routing;

import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.protocol.link.ShardRoute;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Network;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a live link to every sequencer, and tracks which one serves each shard. Links to all of them, not only to
 * owners, let the gateway hear of a takeover without connecting first.
 *
 * <p>The gateway serves the cluster of most of its seeds until it stops, and takes no message from another cluster.
 */
public final class ShardRouter {
    /** The shard of every document until the first shard map arrives. */
    static final int UNKNOWN_SHARD = -1;

    private static final long UNRESPONSIVE_NANOS = SequencerLink.UNRESPONSIVE_TICKS * SequencerLink.TICK_NANOS;
    private static final int STARTUP_TICKS = 100;
    private static final int OBSOLETE_ADDRESS_FAILURE_COUNT = 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRouter.class);

    /** Receives changes of routes. */
    interface Listener {
        /** The first shard map has arrived, so documents now hash to shards. */
        default void onClusterChanged() {}

        /** The shard's serving link or epoch changed. */
        void onRouteChanged(int shard);

        /** The sequencer {@code nodeId} of this gateway's cluster has answered on a new connection. */
        default void onConnected(SequencerLink link, String nodeId) {}

        default void onMessage(SequencerLink link, OwnerMessage message) {}

        default void onUnresponsive(SequencerLink link) {}

        default void onDisconnected(SequencerLink link) {}

        void onTick();
    }

    private final EventLoop loop;
    private final Network network;
    private final GatewayIdentity identity;
    private final List<String> seedAddresses;
    private final List<Listener> listeners = new ArrayList<>();
    private final Map<String, SequencerLink> linksByAddress = new LinkedHashMap<>();
    private final Map<String, String> addressesByNodeId = new LinkedHashMap<>();
    private final Map<String, Long> clusterIdsBySeed = new LinkedHashMap<>();
    private final Map<Long, Set<String>> announcedAddressesByCluster = new LinkedHashMap<>();
    private final Map<String, Long> fingerprintsByBucket = new LinkedHashMap<>();
    private final LinkEvents linkEvents = new LinkEvents();
    private Consumer<List<Revocation>> revocationListener = revocations -> {};
    private Consumer<OwnerMessage.ResumeKey> resumeKeyListener = key -> {};
    private @Nullable RouteTable routes;
    private List<String> retiredNodeIds = List.of();
    private int startupTicksLeft = STARTUP_TICKS;
    private int unboundTickCount;

    public ShardRouter(EventLoop loop, Network network, GatewayIdentity identity, List<String> seedAddresses) {
        this.loop = loop;
        this.network = network;
        this.identity = identity;
        this.seedAddresses = seedAddresses;
    }

    public void start() {
        seedAddresses.forEach(this::connectTo);
        loop.schedule(SequencerLink.TICK_NANOS, this::handleTick);
    }

    /**
     * Returns whether enough shards have a serving owner on a responsive link. A new gateway waits up to 10 s for all
     * of them. After that one suffices, because an unavailable shard must not take every gateway out of service.
     */
    public boolean isReady() {
        return startupTicksLeft == 0 && routes != null && routes.countReachableShards() > 0;
    }

    public void setRevocationListener(Consumer<List<Revocation>> listener) {
        revocationListener = listener;
    }

    public void setResumeKeyListener(Consumer<OwnerMessage.ResumeKey> listener) {
        resumeKeyListener = listener;
    }

    /** Sends {@code message} on every open link. */
    void broadcastMessage(GatewayMessage message) {
        linksByAddress.values().forEach(link -> link.send(message));
    }

    void addListener(Listener listener) {
        listeners.add(listener);
    }

    int getShardCount() {
        return routes == null ? 0 : routes.getShardCount();
    }

    int getShard(String documentId) {
        return routes == null ? UNKNOWN_SHARD : ClusterConfig.getShard(documentId, routes.getShardCount());
    }

    @Nullable
    SequencerLink getServingLink(int shard) {
        return routes == null ? null : routes.getServingLink(shard);
    }

    /**
     * Returns whether the owner of {@code shard} is out of reach, as are most shards and most sequencers. The fault is
     * then not one owner's, so no failover will end it.
     */
    boolean isCutOff(int shard) {
        SequencerLink owner = getServingLink(shard);
        if (routes == null || (owner != null && owner.isResponsive())) {
            return false;
        }
        List<String> silentNodeIds = listSilentNodes(UNRESPONSIVE_NANOS);
        return countMissingNodes(silentNodeIds) > addressesByNodeId.size() - silentNodeIds.size()
                && 2 * routes.countReachableShards() < routes.getShardCount();
    }

    /** Returns whether {@code shard} may have an owner that other gateways reach, and this one does not. */
    boolean mayMissOwner(int shard) {
        SequencerLink owner = getServingLink(shard);
        return owner == null
                ? routes == null || countMissingNodes(listSilentNodes(UNRESPONSIVE_NANOS)) > 0
                : !owner.isResponsive() || !owner.hasCapacity();
    }

    /** A drained or removed sequencer is expected to stop, so its silence is no sign of a partition. */
    private long countMissingNodes(List<String> silentNodeIds) {
        return silentNodeIds.stream()
                .filter(nodeId -> !retiredNodeIds.contains(nodeId))
                .count();
    }

    List<SequencerLink> listResponsiveLinks() {
        return linksByAddress.values().stream()
                .filter(SequencerLink::isResponsive)
                .toList();
    }

    boolean isOwnerSilentFor(int shard, long durationNanos) {
        return routes != null && routes.isOwnerSilentFor(shard, durationNanos);
    }

    /** Returns whether the shard has an owner that started its epoch while the current link to it was open. */
    boolean hasSeenEpochStart(int shard) {
        return routes != null && routes.hasSeenEpochStart(shard);
    }

    /** Returns the sequencers from whose advertised address nothing has arrived for {@code durationNanos}. */
    List<String> listSilentNodes(long durationNanos) {
        return addressesByNodeId.keySet().stream()
                .filter(nodeId -> {
                    SequencerLink link = linksByAddress.get(addressesByNodeId.get(nodeId));
                    return link != null && link.isSilentFor(durationNanos);
                })
                .toList();
    }

    private void connectTo(String address) {
        linksByAddress
                .computeIfAbsent(address, key -> new SequencerLink(network, identity, key, linkEvents))
                .connect();
    }

    private void handleTick() {
        loop.schedule(SequencerLink.TICK_NANOS, this::handleTick);
        linksByAddress.values().removeIf(this::closeIfObsolete);
        linksByAddress.values().forEach(SequencerLink::handleTick);
        if (routes == null) {
            if (++unboundTickCount % STARTUP_TICKS == 0 && !clusterIdsBySeed.isEmpty()) {
                LOGGER.warn(
                        "Waiting for most of --sequencers={} to answer, or to be advertised by those that have: clusterIds={}",
                        seedAddresses,
                        clusterIdsBySeed);
            }
            admitSequencers();
        } else {
            boolean reachesAllShards = routes.countReachableShards() == routes.getShardCount();
            startupTicksLeft = reachesAllShards ? 0 : Math.max(0, startupTicksLeft - 1);
            // Idle links may have died unnoticed, with a missing owner behind one, or because this gateway is cut off.
            if (!reachesAllShards || linksByAddress.values().stream().allMatch(SequencerLink::isQuiet)) {
                linksByAddress.values().forEach(SequencerLink::markNeeded);
            }
        }
        listeners.forEach(Listener::onTick);
    }

    /** A stale shard map can name a node's previous address, so an address is dropped only after it keeps failing. */
    private boolean closeIfObsolete(SequencerLink link) {
        boolean obsolete = link.getFailureCount() > OBSOLETE_ADDRESS_FAILURE_COUNT
                && !seedAddresses.contains(link.getAddress())
                && !addressesByNodeId.containsValue(link.getAddress());
        if (obsolete) {
            link.disconnect();
        }
        return obsolete;
    }

    private void admitSequencers() {
        ClusterIdentity cluster = network.getClusterIdentity();
        if (cluster.getClusterId() == ClusterIdentity.UNKNOWN_ID) {
            cluster.tryBind(findClusterIdOfSeeds());
        }
        long clusterId = cluster.getClusterId();
        if (clusterId == ClusterIdentity.UNKNOWN_ID) {
            return;
        }
        for (SequencerLink link : linksByAddress.values().stream()
                .filter(SequencerLink::isAwaitingAdmission)
                .toList()) {
            if (link.getClusterId() == clusterId) {
                link.admitSequencer();
            } else {
                LOGGER.error(
                        "Sequencer at {} has clusterId={}, but this gateway serves clusterId={}",
                        link.getAddress(),
                        link.getClusterId(),
                        clusterId);
                link.disconnect();
            }
        }
    }

    /**
     * Returns the only cluster that has a majority of all seeds. A seed whose connection has failed without an answer counts
     * for each cluster that lists its address, so a sequencer of another cluster cannot decide alone.
     */
    private long findClusterIdOfSeeds() {
        boolean hasNewAnswer = false;
        for (SequencerLink seed : linksByAddress.values()) {
            if (seed.isAwaitingAdmission()) {
                hasNewAnswer |= clusterIdsBySeed.put(seed.getAddress(), seed.getClusterId()) == null;
                getAnnouncedAddresses(seed.getClusterId()).addAll(seed.listAnnouncedAddresses());
            }
        }
        if (hasNewAnswer && Set.copyOf(clusterIdsBySeed.values()).size() > 1) {
            LOGGER.error(
                    "--sequencers names several clusters, with clusterIds={}; correct it and restart",
                    clusterIdsBySeed);
        }
        List<Long> clusterIds = clusterIdsBySeed.values().stream()
                .distinct()
                .filter(clusterId -> 2 * countSeeds(clusterId) + (areSeedsUnanimous() ? 1 : 0) > linksByAddress.size())
                .toList();
        return clusterIds.size() == 1 && !isContested(clusterIds.get(0))
                ? clusterIds.get(0)
                : ClusterIdentity.UNKNOWN_ID;
    }

    /**
     * Returns whether another cluster lists, as its own, a seed that has answered for {@code clusterId}, or may still do so.
     * The majority may then be running at the addresses of this gateway's stopped sequencers.
     */
    private boolean isContested(long clusterId) {
        Set<String> ownAddresses = getAnnouncedAddresses(clusterId);
        return linksByAddress.values().stream().anyMatch(seed -> {
            Long answer = clusterIdsBySeed.get(seed.getAddress());
            return answer == null
                    ? seed.getFailureCount() == 0 && !ownAddresses.contains(seed.getAddress())
                    : answer != clusterId
                            && getAnnouncedAddresses(answer).stream()
                                    .anyMatch(address -> Objects.equals(clusterIdsBySeed.get(address), clusterId));
        });
    }

    private Set<String> getAnnouncedAddresses(long clusterId) {
        return announcedAddressesByCluster.computeIfAbsent(clusterId, unused -> new HashSet<>());
    }

    /** Returns whether several seeds have answered for one cluster, and all others have failed. Half of all seeds then suffices. */
    private boolean areSeedsUnanimous() {
        return clusterIdsBySeed.size() > 1
                && Set.copyOf(clusterIdsBySeed.values()).size() == 1
                && linksByAddress.values().stream()
                        .allMatch(
                                seed -> clusterIdsBySeed.containsKey(seed.getAddress()) || seed.getFailureCount() > 0);
    }

    private long countSeeds(long clusterId) {
        Set<String> addresses = getAnnouncedAddresses(clusterId);
        return linksByAddress.values().stream()
                .filter(seed -> {
                    Long answer = clusterIdsBySeed.get(seed.getAddress());
                    return answer != null
                            ? answer == clusterId
                            : seed.getFailureCount() > 0 && addresses.contains(seed.getAddress());
                })
                .count();
    }

    private void applyShardMap(SequencerLink source, OwnerMessage.ShardMap map) {
        RouteTable table = routes;
        if (table == null) {
            table = new RouteTable(map.shardCount());
            routes = table;
            listeners.forEach(Listener::onClusterChanged);
        }
        network.getClusterLevel().raiseTo(map.featureLevel());
        if (source.isReadingFirstMap()) {
            listeners.forEach(listener -> listener.onConnected(source, map.nodeId()));
        }
        retiredNodeIds = map.retiredNodeIds();
        for (NodeAddress node : map.nodes()) {
            addressesByNodeId.put(node.nodeId(), node.address());
            connectTo(node.address());
        }
        for (ShardRoute route : map.routes()) {
            if (table.applyRoute(source, route)) {
                listeners.forEach(listener -> listener.onRouteChanged(route.shard()));
            }
        }
    }

    private final class LinkEvents implements SequencerLink.Listener {
        @Override
        public void onClusterReported() {
            admitSequencers();
        }

        @Override
        public void onMessage(SequencerLink link, OwnerMessage message) {
            if (message instanceof OwnerMessage.ShardMap map) {
                applyShardMap(link, map);
            } else if (message instanceof OwnerMessage.ResumeKey key) {
                resumeKeyListener.accept(key);
            } else if (message instanceof OwnerMessage.Revocations update) {
                update.revocations().stream()
                        .collect(Collectors.groupingBy(RevocationBucket::createKey))
                        .forEach((key, bucket) ->
                                fingerprintsByBucket.put(key, RevocationBucket.computeFingerprint(bucket)));
                revocationListener.accept(update.revocations());
                if (!update.revocations().isEmpty()) {
                    link.send(new GatewayMessage.RevocationsApplied());
                }
            } else {
                for (Listener listener : listeners) {
                    listener.onMessage(link, message);
                }
            }
        }

        @Override
        public List<Long> listRevocationFingerprints() {
            return List.copyOf(fingerprintsByBucket.values());
        }

        @Override
        public void onUnresponsive(SequencerLink link) {
            listeners.forEach(listener -> listener.onUnresponsive(link));
        }

        @Override
        public void onDisconnected(SequencerLink link) {
            for (int shard = 0; routes != null && shard < routes.getShardCount(); shard++) {
                if (routes.clearRoute(shard, link)) {
                    for (Listener listener : listeners) {
                        listener.onRouteChanged(shard);
                    }
                }
            }
            listeners.forEach(listener -> listener.onDisconnected(link));
        }
    }
}
