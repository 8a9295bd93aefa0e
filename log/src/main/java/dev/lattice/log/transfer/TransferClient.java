package dev.lattice.log.transfer;

import dev.lattice.log.NodeContext;
import dev.lattice.log.transport.Peer;
import dev.lattice.log.transport.PeerNetwork;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends transfer requests over bulk links, so that large responses never delay appends or heartbeats. */
final class TransferClient {
    /** A response can be as large as the largest entry, and can wait behind others. */
    private static final int TIMEOUT_LINK_TIMEOUTS = 2;

    private final NodeContext context;
    private final PeerNetwork network;
    private final Map<String, BulkLink> links = new LinkedHashMap<>();
    private long lastRequestId;
    private long receivedPageCount;

    TransferClient(NodeContext context, PeerNetwork network) {
        this.context = context;
        this.network = network;
    }

    long getReceivedPageCount() {
        return receivedPageCount;
    }

    boolean isReachable(String nodeId) {
        return network.getPeer(nodeId).isReachable();
    }

    List<String> listReachableNodes() {
        return network.listPeers().stream()
                .filter(Peer::isReachable)
                .map(Peer::getNodeId)
                .toList();
    }

    /** Calls {@code callback} exactly once and later, with {@link TransferResponse.Unavailable} on a link failure. */
    void sendRequest(String nodeId, TransferRequest request, Consumer<TransferResponse> callback) {
        Peer peer = network.getPeer(nodeId);
        if (peer.isConnected()) {
            getLink(peer).sendRequest(request, callback);
        } else {
            failRequest(callback);
        }
    }

    /** Follows the replication link. Connecting ahead of need keeps the handshake out of a failover. */
    void resetLink(Peer peer) {
        BulkLink link = links.get(peer.getNodeId());
        if (link != null) {
            link.close();
        }
        if (peer.isConnected()) {
            getLink(peer);
        }
    }

    void handleTick() {
        long timeoutNanos = TIMEOUT_LINK_TIMEOUTS * context.settings().getLinkTimeoutNanos();
        for (BulkLink link : List.copyOf(links.values())) {
            if (!link.callbacks.isEmpty() && context.clock().getNanosSince(link.lastProgressNanos) > timeoutNanos) {
                link.close();
            }
        }
    }

    private BulkLink getLink(Peer peer) {
        return links.computeIfAbsent(peer.getNodeId(), nodeId -> new BulkLink(peer));
    }

    private void failRequest(Consumer<TransferResponse> callback) {
        context.getLoop().execute(() -> callback.accept(new TransferResponse.Unavailable()));
    }

    private final class BulkLink implements LinkListener {
        private final String nodeId;
        private final Link link;
        private final Map<Long, Consumer<TransferResponse>> callbacks = new LinkedHashMap<>();
        private long lastProgressNanos;

        BulkLink(Peer peer) {
            nodeId = peer.getNodeId();
            link = context.environment().network().connect(peer.getAddress(), Network.Service.REPLICATION_BULK, this);
            link.send(network.getLocalHello().withReceiver(nodeId));
        }

        void sendRequest(TransferRequest request, Consumer<TransferResponse> callback) {
            if (callbacks.isEmpty()) {
                lastProgressNanos = context.clock().getNanos();
            }
            long requestId = ++lastRequestId;
            callbacks.put(requestId, callback);
            link.send(writer -> request.writeTo(writer.writeVarint(requestId)));
        }

        @Override
        public void onFrame(Link frameLink, ByteReader frame) {
            long requestId = frame.readVarint();
            TransferResponse response = TransferResponse.readFrom(frame);
            lastProgressNanos = context.clock().getNanos();
            if (response instanceof TransferResponse.Entries || response instanceof TransferResponse.Chunk) {
                receivedPageCount++;
            }
            Consumer<TransferResponse> callback = callbacks.remove(requestId);
            if (callback != null) {
                callback.accept(response == null ? new TransferResponse.Unavailable() : response);
            }
        }

        @Override
        public void onReadProgress(Link progressLink) {
            lastProgressNanos = context.clock().getNanos();
            receivedPageCount++;
        }

        @Override
        public void onClose(Link closedLink) {
            close();
        }

        void close() {
            links.remove(nodeId);
            link.close();
            callbacks.values().forEach(TransferClient.this::failRequest);
            callbacks.clear();
        }
    }
}
