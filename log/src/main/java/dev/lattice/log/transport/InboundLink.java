package dev.lattice.log.transport;

import dev.lattice.log.NodeContext;
import dev.lattice.log.storage.GroupCommit;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replication link that a peer opened. It carries that peer's requests, and the leases that the peer renews. */
public final class InboundLink implements LinkListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(InboundLink.class);

    private final NodeContext context;
    private final PeerNetwork network;
    private final GroupCommit groupCommit;
    private final PeerListener listener;
    private final Link link;
    private final long[] leaseEpochs;
    private @Nullable Hello hello;
    private @Nullable FrameBuffer deferredResponses;
    private long deferredGroupNumber;
    private long lastHeardNanos;
    private long lastKeepaliveNanos;
    private boolean live = true;
    private boolean closed;

    InboundLink(
            NodeContext context,
            PeerNetwork network,
            GroupCommit groupCommit,
            PeerListener listener,
            Link link,
            int shardCount) {
        this.context = context;
        this.network = network;
        this.groupCommit = groupCommit;
        this.listener = listener;
        this.link = link;
        this.leaseEpochs = new long[shardCount];
        this.lastHeardNanos = context.clock().getNanos();
    }

    public String getNodeId() {
        return hello == null ? "" : hello.nodeId();
    }

    /** Returns whether the link is open, and the peer was heard within the lease timeout. */
    public boolean isLive() {
        return live;
    }

    /** Returns the epoch at which the peer renews the lease of {@code shard}, or 0. */
    public long getLeaseEpoch(int shard) {
        return leaseEpochs[shard];
    }

    public void sendResponse(PeerResponse response) {
        link.send(response);
    }

    /** Sends {@code response} once every earlier write is fsynced. The responses of one group commit share a frame. */
    public void sendAfterSync(PeerResponse response) {
        if (deferredResponses == null || deferredGroupNumber != groupCommit.getGroupNumber()) {
            var responses = new FrameBuffer();
            deferredResponses = responses;
            deferredGroupNumber = groupCommit.getGroupNumber();
            groupCommit.runAfterSync(() -> {
                responses.addMessage(
                        new PeerResponse.Observations(network.getWitness().createReport(getNodeId())));
                responses.sendFrame(link);
            });
            groupCommit.requestSync();
        }
        deferredResponses.addMessage(response);
    }

    @Override
    public void onFrame(Link frameLink, ByteReader frame) {
        if (hello == null) {
            try {
                hello = Hello.readFrom(frame, network.getLocalHello());
            } catch (MalformedDataException exception) {
                LOGGER.warn("Refusing a replication link: {}", exception.getMessage());
                throw exception;
            }
            network.registerLink(this, hello);
            // A peer that was rolled back exits at this, before the first heartbeat's reply lets it send a request.
            sendResponse(new PeerResponse.Observations(network.getWitness().listObservations(hello.nodeId())));
            return;
        }
        lastHeardNanos = context.clock().getNanos();
        setLive(true);
        while (frame.hasRemaining() && !closed) {
            PeerRequest request = PeerRequest.readFrom(frame);
            if (request instanceof PeerRequest.LeaseSet leaseSet) {
                replaceLeases(leaseSet.leases());
            } else if (request instanceof PeerRequest.Observations message) {
                network.getWitness().learnObservations(message.observations());
            } else if (request != null) {
                ShardMessage.checkShard(request, leaseEpochs.length);
                listener.onRequest(this, request);
            }
        }
    }

    /** Heartbeats wait behind a large frame, so its bytes renew the leases, and an empty message stands in for replies. */
    @Override
    public void onReadProgress(Link progressLink) {
        if (hello == null) {
            return;
        }
        lastHeardNanos = context.clock().getNanos();
        setLive(true);
        if (lastHeardNanos - lastKeepaliveNanos >= context.settings().tickIntervalNanos()) {
            lastKeepaliveNanos = lastHeardNanos;
            sendResponse(new PeerResponse.Observations(List.of()));
        }
    }

    @Override
    public void onClose(Link closedLink) {
        close();
    }

    long getIncarnation() {
        return hello == null ? 0 : hello.incarnation();
    }

    boolean isClosed() {
        return closed;
    }

    void handleTick() {
        if (context.clock().getNanosSince(lastHeardNanos) > context.settings().getLinkTimeoutNanos()) {
            close();
        } else if (!context.isWithinLeaseTimeout(lastHeardNanos)) {
            setLive(false);
        }
    }

    void close() {
        closed = true;
        link.close();
        setLive(false);
    }

    private void replaceLeases(List<PeerRequest.Lease> leases) {
        long[] previousEpochs = leaseEpochs.clone();
        Arrays.fill(leaseEpochs, 0);
        for (PeerRequest.Lease lease : leases) {
            ShardMessage.checkShard(lease, leaseEpochs.length);
            leaseEpochs[lease.shard()] = lease.epoch();
        }
        for (int shard = 0; shard < leaseEpochs.length; shard++) {
            if (leaseEpochs[shard] != previousEpochs[shard]) {
                listener.onLeaseChanged(shard);
            }
        }
    }

    private void setLive(boolean newLive) {
        if (live != newLive) {
            live = newLive;
            listener.onPeerChanged();
        }
    }
}
