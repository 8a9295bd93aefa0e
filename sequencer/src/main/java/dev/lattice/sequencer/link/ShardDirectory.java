package dev.lattice.sequencer.link;

import dev.lattice.log.LogEnvironment;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.protocol.link.ShardRoute;
import dev.lattice.sequencer.shard.ServedShards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** This node's view of who owns each shard: the coordinators' records, overridden by what it serves itself. */
public final class ShardDirectory {
    private final LogEnvironment environment;
    private final ReplicatedLog log;
    private final ClusterConfig config;
    private final ServedShards servedShards;
    private final Map<String, NodeAddress> addresses = new TreeMap<>();
    private final Map<String, String> cellsByNode = new HashMap<>();
    private final Set<String> retiredNodeIds = new TreeSet<>();
    private final Map<Integer, ShardRecord> records = new HashMap<>();
    private final Map<Integer, ShardRoute> routes = new TreeMap<>();
    private Consumer<OwnerMessage.ShardMap> changeListener = change -> {};

    public ShardDirectory(
            LogEnvironment environment, ReplicatedLog log, ClusterConfig config, ServedShards servedShards) {
        this.environment = environment;
        this.log = log;
        this.config = config;
        this.servedShards = servedShards;
        addresses.put(environment.nodeId(), new NodeAddress(environment.nodeId(), environment.address()));
        for (int shard = 0; shard < config.shardCount(); shard++) {
            routes.put(shard, new ShardRoute(shard, 0, "", false));
        }
    }

    boolean isEnabled(Feature feature) {
        return environment.getClusterLevel().isEnabled(feature);
    }

    /** Announces the shard's route if it has changed. */
    public void refreshRoute(int shard) {
        ShardRoute knownRoute = Objects.requireNonNull(routes.get(shard));
        ShardRecord record = records.get(shard);
        long servingEpoch = servedShards.getServingEpoch(shard);
        ShardRoute route;
        if (record != null && record.epoch() > servingEpoch && record.epoch() >= knownRoute.epoch()) {
            route = new ShardRoute(shard, record.epoch(), record.owner(), false);
        } else if (servingEpoch > 0) {
            route = new ShardRoute(shard, servingEpoch, environment.nodeId(), log.hasQuorum(shard));
        } else {
            // The watch lags behind an epoch that this node has served.
            route = new ShardRoute(shard, knownRoute.epoch(), knownRoute.owner(), false);
        }
        if (!route.equals(knownRoute)) {
            routes.put(shard, route);
            changeListener.accept(createMap(List.of(), List.of(route)));
        }
    }

    void startWatching(Consumer<OwnerMessage.ShardMap> listener) {
        changeListener = listener;
        environment.getClusterLevel().addListener(() -> changeListener.accept(createMap(List.of(), List.of())));
        environment.metadata().watchTable(MetadataTable.NODES, (nodeId, node) -> {
            cellsByNode.put(nodeId, node.value().cell());
            var address = new NodeAddress(nodeId, node.value().address());
            if (!nodeId.equals(environment.nodeId()) && !address.equals(addresses.put(nodeId, address))) {
                changeListener.accept(createMap(List.of(address), List.of()));
            }
        });
        environment.metadata().watchTable(MetadataTable.INTENTS, (nodeId, intent) -> {
            boolean isActive = intent.value().action() == NodeIntent.Action.ACTIVE;
            if (isActive ? retiredNodeIds.remove(nodeId) : retiredNodeIds.add(nodeId)) {
                changeListener.accept(createMap(List.of(), List.of()));
            }
        });
        environment.metadata().watchTable(MetadataTable.SHARDS, (key, record) -> {
            records.put(record.value().shard(), record.value());
            refreshRoute(record.value().shard());
        });
    }

    /** Picks up quorums that were lost or regained, for which the log has no callback. */
    void refreshServedRoutes() {
        servedShards.listShards().forEach(this::refreshRoute);
    }

    OwnerMessage.ShardMap createFullMap() {
        return createMap(List.copyOf(addresses.values()), List.copyOf(routes.values()));
    }

    String getCell(String nodeId) {
        return cellsByNode.getOrDefault(nodeId, "");
    }

    /** Returns the last known replicas, which may lag the coordinators. */
    List<String> getReplicas(int shard) {
        ShardRecord record = records.get(shard);
        return record == null ? List.of() : record.replicas();
    }

    /** Returns how many shards each node of this cell owns, for all that hold a replica. */
    Map<String, Integer> countOwnedShards() {
        var shardCounts = new HashMap<String, Integer>();
        for (ShardRecord record : records.values()) {
            record.replicas()
                    .forEach(nodeId -> shardCounts.merge(nodeId, nodeId.equals(record.owner()) ? 1 : 0, Integer::sum));
        }
        shardCounts.keySet().removeIf(nodeId -> !getCell(nodeId).equals(environment.cell()));
        return shardCounts;
    }

    /** Returns the sum of the commit indexes of this node's replicas. */
    long countCommittedEntries() {
        return routes.keySet().stream().mapToLong(log::getCommitIndex).sum();
    }

    private OwnerMessage.ShardMap createMap(List<NodeAddress> nodes, List<ShardRoute> changedRoutes) {
        return new OwnerMessage.ShardMap(
                environment.nodeId(),
                config.clusterId(),
                config.shardCount(),
                nodes,
                changedRoutes,
                environment.getClusterLevel().getLevel(),
                environment.cell(),
                List.copyOf(retiredNodeIds));
    }
}
