package dev.lattice.log.shard;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogCounter;
import dev.lattice.log.LogSettings;
import dev.lattice.log.NodeContext;
import dev.lattice.log.OwnershipListener;
import dev.lattice.log.cluster.CommitLatency;
import dev.lattice.log.cluster.NodeHealth;
import dev.lattice.log.cluster.Registration;
import dev.lattice.log.cluster.ShardDirectory;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.LogTail;
import dev.lattice.log.storage.NodeStorage;
import dev.lattice.log.storage.Replica;
import dev.lattice.log.storage.ReplicaState;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.log.storage.StoreScrubber;
import dev.lattice.log.transfer.ReplicaRepairs;
import dev.lattice.log.transfer.TransferServer;
import dev.lattice.log.transfer.Transfers;
import dev.lattice.log.transport.Hello;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerNetwork;
import dev.lattice.log.witness.Delegation;
import dev.lattice.log.witness.RollbackDetector;
import dev.lattice.log.witness.Witness;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.cluster.ReplicaLog;
import dev.lattice.protocol.cluster.ReplicationStatus;
import dev.lattice.protocol.cluster.ShardRecord;
import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All shards of a registered node, wired to its storage and links. */
public final class ShardHost {
    /** A shard may always have this many unapplied bytes, so that others without a quorum cannot block it. */
    private static final long RESERVED_BACKLOG_BYTES = 64 << 10;

    private final NodeContext context;
    private final NodeStorage storage;
    private final NodeRecord node;
    private final List<Shard> shards = new ArrayList<>();
    private final ShardServices services;
    private final ShardEvents events;
    private final TransferServer transferServer;
    private final ReplicaRepairs repairs;
    private final StoreScrubber scrubber;
    private final CommitLatency commitLatency;
    private boolean closed;

    public ShardHost(NodeContext context, Registration.Result registration, OwnershipListener listener) {
        this.context = context;
        this.storage = registration.storage();
        int shardCount = registration.config().shardCount();
        node = registration.nodeRecord();
        var hello = new Hello(registration.config().clusterId(), node.nodeId(), node.address(), node.incarnation(), "");
        events = new ShardEvents(shards, this::getServices);
        var witness = new Witness(
                context,
                storage.getGroupCommit(),
                new RollbackDetector(context, node.incarnation(), registration.trustedPosition()),
                registration.witnessRecords(),
                this::isObsolete);
        var network = new PeerNetwork(context, hello, shardCount, events, witness);
        var directory = new ShardDirectory(context, registration.shardRecords());
        services = new ShardServices(
                context,
                storage,
                directory,
                network,
                new Transfers(context, storage, network, this::getRecoveryEpoch, this::mayAcceptGaps),
                new LeaseTable(context, directory, network, shardCount),
                new NodeHealth(context, storage),
                new ShardScheduler(context.getLoop(), storage.getGroupCommit(), shardCount, this::reviewShard),
                listener);
        commitLatency = new CommitLatency(context.getLoop(), storage.getGroupCommit(), network);
        transferServer = new TransferServer(context, storage, hello, this::mayCopyGaps);
        scrubber = new StoreScrubber(context, storage, this::reportCorruption);
        repairs = new ReplicaRepairs(
                context,
                storage,
                services.transfers(),
                shard -> Quorum.listMembers(directory.getRecord(shard)),
                shard -> shards.get(shard).handleDamage(),
                transferServer::handleRepair);
        for (Replica replica : storage.getReplicas()) {
            shards.add(new Shard(services, replica));
        }
    }

    public void start() {
        storage.setListener(events);
        storage.getGroupCommit().setFlushListener(() -> {
            services.scheduler().flushDirtyShards(shard -> shards.get(shard).flush());
            services.network().sendQueuedRequests();
        });
        services.network().start(storage.getGroupCommit(), node);
        services.directory().start(events);
        transferServer.start();
        reportLostKeys();
        services.scheduler().activateAllShards();
        registerGauge(
                "shards.serving",
                "Shards that this node owns and serves",
                () -> countShards(shard -> shard.findServingOwnership() != null));
        registerGauge(
                "shards.unverified",
                "Replicas on this node that count toward no quorum yet",
                () -> countShards(Shard::isUnverifiedMember));
        registerGauge("unapplied.bytes", "Log entries that are not yet in the store", storage::getUnappliedBytes);
        registerGauge(
                "scrub.age.seconds",
                "The time since the start of the last complete verification of the store",
                scrubber::getAgeSeconds);
        registerGauge(
                "degraded",
                "1 while this node is so slow that its peers take its shards",
                () -> services.health().isDegraded() ? 1 : 0);
        registerGauge(
                "disk.healthy",
                "0 while the disk is stalled, full or failing",
                () -> services.health().isDiskHealthy() ? 1 : 0);
        for (LogCounter counter : LogCounter.values()) {
            counter.register(context.environment().metrics());
        }
    }

    public NodeHealth getNodeHealth() {
        return services.health();
    }

    public void handleTick() {
        if (services.health().updateHealth()) {
            services.scheduler().activateAllShards();
        }
        services.network().handleTick(services.leases().getLeaseSet(), services.directory()::sharesShard);
        commitLatency.handleTick();
        services.scheduler().handleTick();
        services.transfers().handleTick();
        transferServer.handleTick();
        reportLostKeys();
        repairs.handleTick();
        scrubber.handleTick();
        storage.handleTick(transferServer::isBeingCopied);
    }

    public long appendEntry(int shard, byte[] payload) {
        Ownership ownership = shards.get(shard).findServingOwnership();
        if (ownership == null) {
            throw new IllegalStateException("Cannot append to shard=" + shard + ", which this node does not serve");
        }
        return ownership.appendEntry(payload);
    }

    public boolean canAppend(int shard) {
        long shardBytes = storage.getReplica(shard).getTail().getSizeBytes();
        LogSettings settings = context.settings();
        return shards.get(shard).findServingOwnership() != null
                && shardBytes < settings.maxShardBacklogBytes()
                && (shardBytes < RESERVED_BACKLOG_BYTES
                        || storage.getUnappliedBytes() < settings.maxNodeBacklogBytes());
    }

    public boolean isStoreLagging() {
        return storage.isStoreLagging();
    }

    public boolean hasQuorum(int shard) {
        Ownership ownership = shards.get(shard).findServingOwnership();
        return ownership != null && ownership.hasQuorum();
    }

    public Replica getReplica(int shard) {
        return storage.getReplica(shard);
    }

    public long getRecoveryEpoch(int shard) {
        return services.directory().getRecord(shard).recoveryEpoch();
    }

    public void confirmEpoch(int shard, Consumer<Boolean> callback) {
        Ownership ownership = shards.get(shard).findServingOwnership();
        if (ownership == null) {
            context.getLoop().execute(() -> callback.accept(false));
        } else {
            ownership.confirmEpoch(callback);
        }
    }

    /**
     * Takes the replica out of service, unless it is being repaired in place, it is the only one, or a forced recovery has left its shard with two. No peer may
     * then be able to repair it, and its intact documents stay available.
     */
    public void reportCorruption(int shard) {
        Replica replica = storage.getReplica(shard);
        long resetCount = replica.getResetCount();
        repairs.expediteRepair(shard);
        context.getLoop().execute(() -> {
            ShardRecord record = services.directory().getRecord(shard);
            if (closed || replica.getResetCount() != resetCount || replica.isDamageTolerated()) {
                return;
            }
            if (record.replicas().size() > (record.recoveryEpoch() == 0 ? 1 : 2)) {
                replica.requireCopy();
            } else {
                replica.setDamageTolerated(true);
            }
        });
    }

    public boolean isReachedByPeers() {
        return services.network().isReachedByPeers();
    }

    public Set<String> listLiveNodes() {
        return Stream.concat(
                        Stream.of(context.getNodeId()),
                        services.network().listPeers().stream()
                                .filter(Peer::isStablyReachable)
                                .map(Peer::getNodeId))
                .collect(Collectors.toSet());
    }

    public long getCommitLatencyNanos() {
        return commitLatency.getNanos();
    }

    public void setDegradedNodes(List<String> nodeIds) {
        services.health().setDegraded(nodeIds.contains(context.getNodeId()));
        services.network().listPeers().forEach(peer -> peer.setDegraded(nodeIds.contains(peer.getNodeId())));
        events.onPeerChanged();
    }

    public List<Integer> listUnverifiedShards() {
        return IntStream.range(0, shards.size())
                .filter(shard -> shards.get(shard).isUnverifiedMember())
                .boxed()
                .toList();
    }

    public List<Integer> listUnrepairableShards() {
        return repairs.listUnrepairableShards();
    }

    public ReplicationStatus createReplicationStatus() {
        var ownerlessLogs = new TreeMap<Integer, ReplicaLog>();
        for (Replica replica : storage.getReplicas()) {
            LogPosition last = replica.getTail().getLastPosition();
            if (last.index() > 0 && !services.leases().isRenewed(replica.getShard())) {
                ReplicaState state = replica.getState();
                long highestEpoch = Math.max(
                        state.promisedEpoch(),
                        services.directory().getRecord(replica.getShard()).epoch());
                ownerlessLogs.put(
                        replica.getShard(),
                        new ReplicaLog(last.epoch(), last.index(), highestEpoch, state.needsCopy()));
            }
        }
        return new ReplicationStatus(
                ownerlessLogs,
                IntStream.range(0, shards.size())
                        .filter(this::isPending)
                        .boxed()
                        .toList(),
                services.leases().listRenewingOwners(),
                listLaggingShardsByFollower(),
                services.transfers().getReceivedPageCount(),
                scrubber.getAgeSeconds());
    }

    public long countLaggingReplicas() {
        return countShards(Shard::isLaggingMember);
    }

    /** Starts handing over every shard. */
    public void beginShutdown() {
        services.health().beginShutdown();
        List<Ownership> ownerships = shards.stream()
                .map(Shard::findServingOwnership)
                .filter(Objects::nonNull)
                .toList();
        services.scheduler()
                .beginShutdown(new ShutdownPace(
                        ownerships.size(),
                        ownerships.stream()
                                .mapToLong(Ownership::getEntriesPerSecond)
                                .sum()));
        services.scheduler().activateAllShards();
        services.scheduler().scheduleReview();
    }

    public boolean isHandoverPending() {
        return shards.stream().anyMatch(Shard::isHandoverPending);
    }

    /** Ends every role and link. Afterwards the node acknowledges nothing. */
    public void close() {
        closed = true;
        services.directory().stop();
        services.network().close();
        transferServer.close();
        repairs.close();
        for (int shard = 0; shard < shards.size(); shard++) {
            shards.get(shard).resignRole();
            services.transfers().cancelTransfer(shard);
        }
    }

    /** See {@link ReplicationStatus#pendingShards}. A follower knows an epoch to have served once it has a commit of it. */
    private boolean isPending(int shard) {
        if (!services.leases().isRenewed(shard)) {
            return false;
        }
        ShardRecord record = services.directory().getRecord(shard);
        if (context.isLocalNode(record.owner())) {
            return !hasQuorum(shard);
        }
        Replica replica = storage.getReplica(shard);
        LogTail tail = replica.getTail();
        return tail.getLastIndex() > 0
                && tail.getPosition(replica.getCommitIndex()).epoch() < record.epoch();
    }

    /** A salvage, before the start or since, loses keys that no reader has met. */
    private void reportLostKeys() {
        if (hasLostKeys(0, shards.size() - 1)) {
            storage.getReplicas().stream()
                    .filter(replica -> !replica.getState().needsCopy() && !replica.isDamageTolerated())
                    .map(Replica::getShard)
                    .filter(shard -> hasLostKeys(shard, shard))
                    .forEach(this::reportCorruption);
        }
    }

    private boolean hasLostKeys(int firstShard, int lastShard) {
        return context.environment()
                .store()
                .hasLostKeys(EntryApplier.createKeyPrefix(firstShard), StoreFormat.createStateEndKey(lastShard));
    }

    private Map<String, List<Integer>> listLaggingShardsByFollower() {
        var laggingShards = new TreeMap<String, List<Integer>>();
        for (int shard = 0; shard < shards.size(); shard++) {
            Ownership ownership = shards.get(shard).findServingOwnership();
            if (ownership != null && ownership.hasQuorum()) {
                for (String nodeId : ownership.listLaggingMembers()) {
                    laggingShards
                            .computeIfAbsent(nodeId, key -> new ArrayList<>())
                            .add(shard);
                }
            }
        }
        return laggingShards;
    }

    /**
     * Returns whether no third replica can be expected to repair this one, so that {@code receiverId} may copy its gaps. Two
     * replicas with gaps are a quorum, and could leave the only intact one behind their retained entries. A receiver that is
     * no replica completes no quorum, so it does not wait for an unreachable one.
     */
    private boolean mayCopyGaps(int shard, String receiverId) {
        List<String> replicas = services.directory().getRecord(shard).replicas();
        return services.listPeers(replicas).stream()
                .filter(peer -> peer.isReachable() || replicas.contains(receiverId))
                .map(Peer::getNodeId)
                .allMatch(nodeId -> nodeId.equals(receiverId)
                        || repairs.isSourceDamaged(shard, nodeId)
                        || shards.get(shard).isFollowerOutdated(nodeId));
    }

    /** A source of release 0.4.0 does not check {@link #mayCopyGaps}, so a replica beside one requires all others to be reachable. */
    private boolean mayAcceptGaps(int shard) {
        List<String> replicas = services.directory().getRecord(shard).replicas();
        return context.environment().getClusterLevel().isEnabled(Feature.SOURCE_GAP_CHECKS)
                || !replicas.contains(context.getNodeId())
                || services.listPeers(replicas).stream().allMatch(Peer::isReachable);
    }

    private boolean isObsolete(Delegation delegation) {
        Replica replica = storage.getReplica(delegation.shard());
        return replica.getTail().getPosition(replica.getCommitIndex()).epoch() > delegation.epoch();
    }

    private ShardServices getServices() {
        return services;
    }

    private boolean reviewShard(int shard) {
        return !closed && shards.get(shard).review();
    }

    private long countShards(Predicate<Shard> isIncluded) {
        return shards.stream().filter(isIncluded).count();
    }

    /** Registers a gauge. It is read from another thread without synchronization, so it may be slightly stale. */
    private void registerGauge(String name, String description, Supplier<Number> getValue) {
        Gauge.builder("lattice.log." + name, getValue)
                .description(description)
                .register(context.environment().metrics());
    }
}
