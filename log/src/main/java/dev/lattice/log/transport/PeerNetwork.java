package dev.lattice.log.transport;

import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.GroupCommit;
import dev.lattice.log.witness.Witness;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.RecordRestorer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replication links of a node: one to and one from every registered sequencer. */
public final class PeerNetwork {
    private final NodeContext context;
    private final Hello localHello;
    private final int shardCount;
    private final PeerListener listener;
    private final Witness witness;
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private final List<InboundLink> acceptedLinks = new ArrayList<>();
    private final Map<String, InboundLink> latestLinks = new HashMap<>();
    private final Set<String> otherCellNodeIds = new HashSet<>();
    private final long startNanos;
    private boolean reachedByPeers;
    private boolean closed;

    public PeerNetwork(NodeContext context, Hello localHello, int shardCount, PeerListener listener, Witness witness) {
        this.context = context;
        this.localHello = localHello;
        this.shardCount = shardCount;
        this.listener = listener;
        this.witness = witness;
        startNanos = context.clock().getNanos();
    }

    public void start(GroupCommit groupCommit, NodeRecord ownRecord) {
        witness.setLateRefreshListener(() -> listPeers().forEach(Peer::handleLateRefresh));
        context.environment().network().listen(Network.Service.REPLICATION, link -> {
            var inboundLink = new InboundLink(context, this, groupCommit, listener, link, shardCount);
            acceptedLinks.add(inboundLink);
            if (closed) {
                context.getLoop().execute(inboundLink::close);
            }
            return inboundLink;
        });
        MetadataStore metadata = context.environment().metadata();
        var restorer = new RecordRestorer<NodeRecord>(
                context.getLoop(),
                metadata,
                MetadataTable.NODES,
                ownRecord.nodeId(),
                stored -> stored == null || stored.value().incarnation() < ownRecord.incarnation()
                        ? Optional.of(ownRecord)
                        : Optional.empty());
        metadata.watchTableWithResets(
                MetadataTable.NODES,
                (nodeId, record) -> {
                    learnNode(record.value());
                    restorer.handleReport(nodeId, record);
                },
                restorer::handleReset);
    }

    private void learnNode(NodeRecord node) {
        if (context.isLocalNode(node.nodeId())) {
            witness.getDetector().checkIncarnation(node.incarnation());
            return;
        }
        if (node.cell().equals(context.environment().cell())) {
            otherCellNodeIds.remove(node.nodeId());
        } else {
            otherCellNodeIds.add(node.nodeId());
        }
        getPeer(node.nodeId()).setZone(node.zone());
        getPeer(node.nodeId()).learnIncarnation(node.incarnation(), node.address());
    }

    public Witness getWitness() {
        return witness;
    }

    public Hello getLocalHello() {
        return localHello;
    }

    /** Returns the peer with {@code nodeId}, which stays unreachable until its address is known. */
    public Peer getPeer(String nodeId) {
        return peers.computeIfAbsent(
                nodeId, key -> new Peer(context, localHello.withReceiver(key), listener, witness, shardCount));
    }

    /**
     * Returns whether every running peer has opened a link to this incarnation. After a restart on a new IP address, none
     * can until its name resolves to that address.
     */
    public boolean isReachedByPeers() {
        return reachedByPeers;
    }

    public List<Peer> listPeers() {
        return List.copyOf(peers.values());
    }

    /** Returns the latest link from {@code nodeId}, which may be closed, or null if there never was one. */
    public @Nullable InboundLink findInboundLink(String nodeId) {
        return latestLinks.get(nodeId);
    }

    public void sendQueuedRequests() {
        peers.values().forEach(Peer::sendQueuedRequests);
    }

    /** Expires silent links, and sends the heartbeats. Pass the same {@code leaseSet} instance until it changes. */
    public void handleTick(PeerRequest.LeaseSet leaseSet, Predicate<String> sharesShard) {
        witness.handleTick();
        acceptedLinks.forEach(InboundLink::handleTick);
        acceptedLinks.removeIf(InboundLink::isClosed);
        for (Peer peer : listPeers()) {
            peer.handleTick(
                    leaseSet, !otherCellNodeIds.contains(peer.getNodeId()) || sharesShard.test(peer.getNodeId()));
        }
        if (witness.hasRefreshFailed()) {
            long oldestReplyNanos = peers.values().stream()
                    .filter(peer -> sharesShard.test(peer.getNodeId()))
                    .mapToLong(Peer::getLastReplyNanos)
                    .min()
                    .orElse(Long.MAX_VALUE);
            listPeers().forEach(peer -> peer.resumeHandshake(oldestReplyNanos));
        }
        if (!reachedByPeers && (!peers.isEmpty() || !context.isWithinLeaseTimeout(startNanos))) {
            reachedByPeers = peers.values().stream()
                    .allMatch(peer -> latestLinks.containsKey(peer.getNodeId())
                            || (!peer.isReachable() && !context.isWithinLeaseTimeout(startNanos)));
        }
    }

    public void close() {
        closed = true;
        witness.close();
        acceptedLinks.forEach(InboundLink::close);
        listPeers().forEach(Peer::closeLink);
    }

    void registerLink(InboundLink link, Hello hello) {
        InboundLink previous = latestLinks.get(hello.nodeId());
        if (closed || (previous != null && previous.getIncarnation() > hello.incarnation())) {
            link.close();
            return;
        }
        if (previous != null) {
            previous.close();
        }
        latestLinks.put(hello.nodeId(), link);
        getPeer(hello.nodeId()).learnIncarnation(hello.incarnation(), hello.address());
    }
}
