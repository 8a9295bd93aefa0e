package dev.lattice.simulation.cluster;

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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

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
    private int createdSequencerCount;

    public SimulatedCluster(ScheduleContext context, ScheduleSettings settings) {
        this.context = context;
        this.settings = settings;
        network = new SimulatedNetwork(context.getSimulation());
        coordinator = new SimulatedCoordinator(context.getSimulation(), network);
        commitCheck = new CommitCheck(context, settings.getUploadTimeout());
        placement = new PlacementHost(this);
    }

    /** Starts every process. The cluster then creates itself. */
    public void start() {
        setMaxNetworkDelay(settings.maxNetworkDelay());
        network.setSendBufferBytes(settings.sendBufferBytes());
        coordinator.enableLateWrites();
        coordinator.addWriteListener(MetadataTable.SHARDS, record -> records.put(record.shard(), record));
        coordinator.addWriteListener(MetadataTable.SHARDS, commitCheck::recordShardRecord);
        for (int index = 0; index < settings.sequencerCount(); index++) {
            addSequencer();
        }
        for (int index = 0; index < settings.gatewayCount(); index++) {
            gateways.add(new GatewayHost(this, "gateway-" + index));
        }
        gateways.forEach(Host::start);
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
        return Objects.requireNonNull(records.get(ClusterConfig.getShard(documentId, settings.shardCount())));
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

    public void addSequencer() {
        var host = new SequencerHost(this, "sequencer-" + createdSequencerCount++);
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

    /** Returns whether every node is ready or on probation, and every shard is served with all its replicas on active nodes. */
    public boolean isHealthy() {
        return records.size() == settings.shardCount()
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
        sequencers.forEach(host -> lines.add("%s ready=%b drained=%b"
                .formatted(host.getName(), host.isReady(), drainedNodeIds.contains(host.getName()))));
        gateways.forEach(host -> lines.add(host.getName() + " ready=" + host.isReady()));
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
