package dev.lattice.simulation.cluster;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeIntent;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.simulation.ScheduleContext;
import dev.lattice.simulation.ScheduleSettings;
import dev.lattice.simulation.check.CommitCheck;
import dev.lattice.testkit.SimulatedCoordinator;
import dev.lattice.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The machines of one schedule, and the network between them. */
public final class SimulatedCluster {
    public static final int REPLICA_COUNT = 3;

    private static final Duration MIN_NETWORK_DELAY = Duration.ofNanos(50_000);

    private final ScheduleContext context;
    private final ScheduleSettings settings;
    private final SimulatedNetwork network;
    private final SimulatedCoordinator coordinator;
    private final CommitCheck commitCheck;
    private final Host placement;
    private final List<SequencerHost> sequencers = new ArrayList<>();
    private final List<GatewayHost> gateways = new ArrayList<>();
    private final Map<Integer, ShardRecord> records = new TreeMap<>();
    private final Set<String> drainedNodeIds = new HashSet<>();
    private final RollingRestart rollingRestart = new RollingRestart(this);
    private int createdSequencerCount;
    private int cellCount;
    private boolean usesCells;

    public SimulatedCluster(ScheduleContext context, ScheduleSettings settings) {
        this.context = context;
        this.settings = settings;
        network = new SimulatedNetwork(context.getSimulation());
        coordinator = new SimulatedCoordinator(context.getSimulation(), network);
        commitCheck = new CommitCheck(context, settings.getUploadTimeout());
        usesCells = settings.deployment().usesCells();
        placement = new PlacementHost(this);
    }

    /** Starts every process. The cluster then creates itself. */
    public void start() {
        setMaxNetworkDelay(settings.maxNetworkDelay());
        network.setSendBufferBytes(settings.sendBufferBytes());
        coordinator.enableLateWrites();
        coordinator.addWriteListener(MetadataTable.SHARDS, record -> records.put(record.shard(), record));
        coordinator.addWriteListener(MetadataTable.SHARDS, commitCheck::recordShardRecord);
        while (cellCount < settings.deployment().cellCount()) {
            addCell(settings.sequencerCount());
        }
        placement.start();
    }

    public ScheduleContext getContext() {
        return context;
    }

    public ScheduleSettings getSettings() {
        return settings;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedCoordinator getCoordinator() {
        return coordinator;
    }

    public CommitCheck getCommitCheck() {
        return commitCheck;
    }

    public Host getPlacement() {
        return placement;
    }

    /** Returns the sequencers that were not destroyed. */
    public List<SequencerHost> getSequencers() {
        return sequencers;
    }

    public List<GatewayHost> getGateways() {
        return gateways;
    }

    /** Returns the sequencers that are neither destroyed nor drained. */
    public List<SequencerHost> listActiveSequencers() {
        return sequencers.stream()
                .filter(host -> !drainedNodeIds.contains(host.getName()))
                .toList();
    }

    public ShardRecord getRecord(String documentId) {
        return getRecord(ClusterConfig.getShard(documentId, settings.shardCount()));
    }

    ShardRecord getRecord(int shard) {
        return Objects.requireNonNull(records.get(shard));
    }

    /** Returns an action that makes the coordinators lose every write from now on, with its version. */
    public Runnable takeCoordinatorSnapshot() {
        Runnable rollBack = coordinator.takeSnapshot();
        Map<Integer, ShardRecord> savedRecords = Map.copyOf(records);
        return () -> {
            context.countPath("fault.coordinator-rollback");
            context.traceEvent("FAULT coordinator-rollback to " + new TreeMap<>(savedRecords).values());
            rollBack.run();
            records.putAll(savedRecords);
            savedRecords.values().forEach(commitCheck::recordRollback);
        };
    }

    /** Returns whether a forced recovery, even a lost one, has changed the document's generation. */
    public boolean wasRecovered(String documentId) {
        return commitCheck.wasRecovered(getRecord(documentId).shard());
    }

    public Optional<SequencerHost> findSequencer(String nodeId) {
        return sequencers.stream().filter(host -> host.getName().equals(nodeId)).findFirst();
    }

    /** Returns whether any shard lists {@code nodeId} as a replica or a next replica. */
    public boolean isMember(String nodeId) {
        return records.values().stream()
                .anyMatch(record -> record.replicas().contains(nodeId)
                        || record.nextReplicas().contains(nodeId));
    }

    public void setMaxNetworkDelay(Duration maxDelay) {
        network.setDelayRange(MIN_NETWORK_DELAY, maxDelay);
    }

    public boolean usesCells() {
        return usesCells;
    }

    /** Starts a rolling restart that gives each sequencer, and then each gateway, its cell. */
    public void convertToCells() {
        if (!usesCells) {
            usesCells = true;
            context.countPath("cluster.converted");
            rollingRestart.restartHosts(sequencers);
            rollingRestart.restartHosts(gateways);
        }
    }

    /** Sets whether a rolling restart may stop the only gateway. */
    public void setOutageAllowed(boolean allowed) {
        rollingRestart.setOutageAllowed(allowed);
    }

    public void raiseFeatureLevel() {
        ClusterConfig config = Objects.requireNonNull(
                        coordinator.getRecords(MetadataTable.CLUSTER).get(ClusterConfig.KEY))
                .value();
        if (config.featureLevel() < FeatureLevel.HIGHEST) {
            context.countPath("cluster.level-raised");
            context.traceEvent("Raising the feature level");
            coordinator.putRecord(
                    MetadataTable.CLUSTER, ClusterConfig.KEY, config.withFeatureLevel(FeatureLevel.HIGHEST));
        }
    }

    public void addCell(int sequencerCount) {
        String cell = "cell-" + cellCount++;
        for (int index = 0; index < sequencerCount; index++) {
            addSequencer(cell);
        }
        for (int index = 0; index < settings.gatewayCount(); index++) {
            var host = new GatewayHost(
                    this, "gateway-" + gateways.size(), cell, "zone-" + gateways.size() % REPLICA_COUNT);
            gateways.add(host);
            host.start();
        }
    }

    public void addSequencer(String cell) {
        var host = new SequencerHost(this, "sequencer-" + createdSequencerCount++, cell);
        sequencers.add(host);
        host.start();
    }

    public void drainSequencer(SequencerHost host) {
        drainedNodeIds.add(host.getName());
        coordinator.putRecord(
                MetadataTable.INTENTS, host.getName(), new NodeIntent(host.getName(), NodeIntent.Action.DRAIN));
    }

    /** Removes a machine for good, and tells nobody. */
    public void destroySequencer(SequencerHost host) {
        host.destroy();
        sequencers.remove(host);
    }

    /** Returns whether no restart remains, and {@link #areNodesHealthy}. */
    public boolean isHealthy() {
        return rollingRestart.isFinished() && areNodesHealthy();
    }

    /** Returns whether each shard's replicas share a cell, unless one of their cells is too small for that. */
    public boolean areShardsInCells() {
        List<String> activeCells =
                listActiveSequencers().stream().map(Host::getCell).toList();
        return !usesCells
                || records.values().stream()
                        .map(this::listCells)
                        .allMatch(cells -> cells.size() == 1
                                || cells.stream()
                                        .anyMatch(cell -> Collections.frequency(activeCells, cell) < REPLICA_COUNT));
    }

    /** Returns the cells that hold a replica of {@code record}. */
    public List<String> listCells(ShardRecord record) {
        return sequencers.stream()
                .filter(host -> record.replicas().contains(host.getName()))
                .map(Host::getCell)
                .distinct()
                .toList();
    }

    /** Returns the gateways in the cell of the document's owner. */
    public List<GatewayHost> listCellGateways(String documentId) {
        String cell =
                findSequencer(getRecord(documentId).owner()).map(Host::getCell).orElse("");
        return gateways.stream().filter(host -> host.getCell().equals(cell)).toList();
    }

    /** Returns whether every node is ready or on probation, and every shard is served with all its replicas on active nodes. */
    boolean areNodesHealthy() {
        return records.size() == settings.shardCount()
                && Stream.concat(sequencers.stream(), gateways.stream()).noneMatch(Host::isStopping)
                && sequencers.stream().allMatch(SequencerHost::isReady)
                && gateways.stream().allMatch(gateway -> gateway.isReady() || gateway.isDegraded())
                && records.values().stream().allMatch(this::isShardHealthy);
    }

    /** Describes what {@link #isHealthy} depends on. */
    public String describeState() {
        var lines = new ArrayList<String>();
        records.values().forEach(record -> lines.add(record + " healthy=" + isShardHealthy(record)));
        coordinator
                .getRecords(MetadataTable.PLANS)
                .values()
                .forEach(plan -> lines.add(plan.value().toString()));
        sequencers.forEach(host -> lines.add("%s cell=%s ready=%b drained=%b"
                .formatted(host.getName(), host.getCell(), host.isReady(), drainedNodeIds.contains(host.getName()))));
        gateways.forEach(host -> lines.add(host.getName() + " cell=" + host.getCell() + " ready=" + host.isReady()));
        return String.join("\n", lines);
    }

    private boolean isShardHealthy(ShardRecord record) {
        List<String> activeNodeIds =
                listActiveSequencers().stream().map(Host::getName).toList();
        return record.nextReplicas().isEmpty()
                && record.replicas().size() == REPLICA_COUNT
                && activeNodeIds.containsAll(record.replicas())
                && findSequencer(record.owner())
                        .filter(host -> host.isServing(record.shard()))
                        .isPresent();
    }
}
