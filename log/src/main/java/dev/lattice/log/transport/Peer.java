package dev.lattice.log.transport;

import dev.lattice.log.LogSettings;
import dev.lattice.log.NodeContext;
import dev.lattice.log.witness.Witness;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.health.LatencyMeter;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Another sequencer, and the link on which this node sends it requests. A link reaches one incarnation of the peer, so
 * a request that follows a response is never delivered to a later start.
 */
public final class Peer {
    /** From this many losses in close succession, a peer waits 16 stable periods for shards. */
    private static final int MAX_LOSS_COUNT = 4;

    /** A replica that can never catch up must not keep its node in recovery. */
    private static final int MAX_RECOVERY_STABLE_PERIODS = 40;

    /** The mean queueing delay is an exponential average over about this many ticks. */
    private static final int MEAN_TICK_COUNT = 50;

    /** Limits the weight of one pause in that average. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NodeContext context;
    private final Hello hello;
    private final PeerListener listener;
    private final Witness witness;
    private final int shardCount;
    private final FrameBuffer requests = new FrameBuffer();
    private @Nullable Link link;
    private String address = "";
    private String zone = "";
    private long incarnation;
    private long nextConnectNanos;
    private long lastHeardNanos;
    private long lastHeartbeatNanos;
    private long lastReplyNanos;
    private long firstReplyNanos;
    private @Nullable Runnable suspendedHandshake;
    private long reachableSinceNanos;
    private long eligibleSinceNanos;
    private LatencyMeter heartbeatMeter = new LatencyMeter();
    private @Nullable PeerRequest sentLeaseSet;
    private long meanQueueingNanos;
    private long catchUpEndNanos = Long.MIN_VALUE;
    private boolean sendScheduled;
    private int lossCount;
    private boolean connected;
    private boolean reachable;
    private boolean eligible;
    private boolean degraded;
    private boolean neighbor = true;

    Peer(NodeContext context, Hello hello, PeerListener listener, Witness witness, int shardCount) {
        this.context = context;
        this.hello = hello;
        this.listener = listener;
        this.witness = witness;
        this.shardCount = shardCount;
    }

    public String getNodeId() {
        return hello.receiverId();
    }

    public String getAddress() {
        return address;
    }

    public String getZone() {
        return zone;
    }

    void setZone(String newZone) {
        zone = newZone;
    }

    public long getIncarnation() {
        return incarnation;
    }

    /** Returns whether the current link has passed its handshake. Requests are dropped otherwise. */
    public boolean isConnected() {
        return connected;
    }

    /** Returns whether the peer has answered within the lease timeout. */
    public boolean isReachable() {
        return reachable;
    }

    /** Returns whether the peer has been reachable for a stable period, in which gateways can link to a new start. */
    public boolean isStablyReachable() {
        return reachable
                && context.clock().getNanosSince(reachableSinceNanos)
                        >= context.settings().stablePeriodNanos();
    }

    /** Returns whether the peer is in this node's cell, or replicates a shard with it. Only then is its round trip current. */
    public boolean isNeighbor() {
        return neighbor;
    }

    public long getMinRoundTripNanos() {
        return heartbeatMeter.getMinRoundTripNanos();
    }

    public long getQueueingNanos() {
        return heartbeatMeter.getQueueingNanos();
    }

    public long getMeanQueueingNanos() {
        return meanQueueingNanos;
    }

    /** Returns the latest round trip of a heartbeat, or the age of an unanswered one if that is higher. */
    public long getRoundTripNanos() {
        return heartbeatMeter.getLatencyNanos(context.getLoop().getNanoTime());
    }

    public boolean isDegraded() {
        return degraded;
    }

    public void setDegraded(boolean newDegraded) {
        if (degraded != newDegraded) {
            degraded = newDegraded;
            eligibleSinceNanos = context.clock().getNanos();
        }
    }

    public boolean isEligibleOwner() {
        return eligible && !degraded;
    }

    /** Returns whether the peer has been an eligible owner throughout the last {@code stablePeriodCount} stable periods. */
    public boolean isEligibleFor(int stablePeriodCount) {
        return isEligibleOwner()
                && context.clock().getNanosSince(eligibleSinceNanos)
                        >= Math.max(stablePeriodCount, countFlapPeriods())
                                * context.settings().stablePeriodNanos();
    }

    /** Records an order to catch up, which this node repeats until the peer's replica is current. */
    public void recordCatchUp() {
        catchUpEndNanos = context.clock().getNanos() + context.settings().leaseTimeoutNanos();
    }

    /** Returns whether the peer has recently returned, and is still catching up on some shard of this node. */
    public boolean isRecovering() {
        return context.clock().getNanos() < catchUpEndNanos && !isEligibleFor(MAX_RECOVERY_STABLE_PERIODS);
    }

    /** Each loss of an owner pauses its documents, so a peer that flaps must be stable for longer before it owns any. */
    private int countFlapPeriods() {
        return lossCount < 2 ? 1 : 1 << lossCount;
    }

    public boolean isWritable() {
        return connected && link != null && link.isWritable();
    }

    public void sendRequest(PeerRequest request) {
        queueRequest(request);
        sendQueuedRequests();
    }

    /** Sends {@code request} after the current event, in one frame with that event's other requests. */
    public void scheduleRequest(PeerRequest request) {
        queueRequest(request);
        if (!sendScheduled) {
            sendScheduled = true;
            context.getLoop().execute(() -> {
                sendScheduled = false;
                sendQueuedRequests();
            });
        }
    }

    /** Adds {@code request} to the frame that {@link PeerNetwork#sendQueuedRequests} sends. */
    public void queueRequest(PeerRequest request) {
        if (connected) {
            if (requests.isEmpty()) {
                requests.addMessage(new PeerRequest.Observations(witness.createReport(getNodeId())));
            }
            requests.addMessage(request);
            if (requests.isFull()) {
                sendQueuedRequests();
            }
        }
    }

    void sendQueuedRequests() {
        if (link != null) {
            requests.sendFrame(link);
        }
    }

    /** Records that the peer has started as {@code newIncarnation}. A link to an earlier one may never close by itself. */
    void learnIncarnation(long newIncarnation, String newAddress) {
        if (newIncarnation < incarnation) {
            return;
        }
        if (newIncarnation > incarnation) {
            closeLink();
            lossCount = 0;
        }
        incarnation = newIncarnation;
        address = newAddress;
        nextConnectNanos = 0;
    }

    /** Maintains the link and sends a heartbeat: to a neighbor always, and to another peer three times per lease timeout. */
    void handleTick(PeerRequest.LeaseSet leaseSet, boolean isNeighbor) {
        neighbor = isNeighbor;
        meanQueueingNanos += (Math.min(getQueueingNanos(), MAX_SAMPLE_NANOS) - meanQueueingNanos) / MEAN_TICK_COUNT;
        LogSettings settings = context.settings();
        long timeoutNanos = connected ? settings.getLinkTimeoutNanos() : 2 * settings.leaseTimeoutNanos();
        if (link != null && context.clock().getNanosSince(lastHeardNanos) > timeoutNanos) {
            closeLink();
        }
        if (!context.isWithinLeaseTimeout(lastHeardNanos)) {
            setStatus(false, false);
        }
        if (link == null) {
            if (address.isEmpty() || context.clock().getNanos() < nextConnectNanos) {
                return;
            }
            link = context.environment().network().connect(address, Network.Service.REPLICATION, new ResponseReader());
            link.send(hello);
            heartbeatMeter = new LatencyMeter();
            lastHeardNanos = context.clock().getNanos();
        }
        if (sentLeaseSet != leaseSet) {
            sentLeaseSet = leaseSet;
            requests.addMessage(leaseSet);
        } else if (!neighbor && context.clock().getNanosSince(lastHeartbeatNanos) < settings.leaseTimeoutNanos() / 3) {
            return;
        }
        lastHeartbeatNanos = context.clock().getNanos();
        heartbeatMeter.recordProbe(context.getLoop().getNanoTime());
        requests.addMessage(new PeerRequest.Heartbeat());
        sendQueuedRequests();
    }

    long getLastReplyNanos() {
        return lastReplyNanos;
    }

    /**
     * Finishes a handshake for which the coordinators did not answer, if every witness has replied since it began. One
     * of them would have exposed a rollback of this node.
     */
    void resumeHandshake(long oldestReplyNanos) {
        Runnable handshake = suspendedHandshake;
        if (handshake != null && oldestReplyNanos >= firstReplyNanos) {
            suspendedHandshake = null;
            handshake.run();
        }
    }

    /** Gives the peer the observations that its handshake had to do without. */
    void handleLateRefresh() {
        sendRequest(new PeerRequest.Observations(witness.listObservations(getNodeId())));
        resumeHandshake(Long.MAX_VALUE);
    }

    void closeLink() {
        if (link == null) {
            return;
        }
        link.close();
        // Sending on the closed link empties the buffer.
        sendQueuedRequests();
        link = null;
        sentLeaseSet = null;
        nextConnectNanos = context.clock().getNanos() + context.settings().getRetryDelayNanos();
        setStatus(false, false);
        setConnected(false);
    }

    private void setConnected(boolean newConnected) {
        if (connected != newConnected) {
            connected = newConnected;
            if (connected) {
                witness.handleNewLink(getNodeId());
            } else {
                witness.handleLinkLoss(getNodeId());
            }
            listener.onLinkReset(this);
        }
    }

    private void setStatus(boolean newReachable, boolean newEligible) {
        if (reachable == newReachable && eligible == newEligible) {
            return;
        }
        if (!reachable) {
            reachableSinceNanos = context.clock().getNanos();
        } else if (!newReachable) {
            boolean wasStable = context.clock().getNanosSince(reachableSinceNanos)
                    > (2L << MAX_LOSS_COUNT) * context.settings().stablePeriodNanos();
            lossCount = wasStable ? 1 : Math.min(lossCount + 1, MAX_LOSS_COUNT);
        }
        reachable = newReachable;
        eligible = newEligible;
        eligibleSinceNanos = context.clock().getNanos();
        listener.onPeerChanged();
    }

    private final class ResponseReader implements LinkListener {
        private PeerResponse.@Nullable HeartbeatReply lastReply;

        @Override
        public void onFrame(Link frameLink, ByteReader frame) {
            lastHeardNanos = context.clock().getNanos();
            while (frame.hasRemaining() && link == frameLink) {
                PeerResponse response = PeerResponse.readFrom(frame);
                if (response instanceof PeerResponse.HeartbeatReply reply) {
                    incarnation = Math.max(incarnation, reply.incarnation());
                    heartbeatMeter.recordReply(context.getLoop().getNanoTime());
                    handleHeartbeatReply(frameLink, reply);
                } else if (response instanceof PeerResponse.Observations message) {
                    witness.learnObservations(message.observations());
                } else if (response != null) {
                    ShardMessage.checkShard(response, shardCount);
                    listener.onResponse(Peer.this, response);
                }
            }
        }

        @Override
        public void onWritable(Link writableLink) {
            listener.onPeerChanged();
        }

        @Override
        public void onClose(Link closedLink) {
            closeLink();
        }

        private void handleHeartbeatReply(Link frameLink, PeerResponse.HeartbeatReply reply) {
            lastReplyNanos = context.clock().getNanos();
            if (connected) {
                setStatus(true, reply.eligibleOwner());
            } else if (lastReply == null) {
                firstReplyNanos = lastReplyNanos;
                witness.refreshObservations(() -> {
                    if (witness.hasRefreshFailed()) {
                        suspendedHandshake = () -> finishHandshake(frameLink);
                    } else {
                        finishHandshake(frameLink);
                    }
                });
            }
            lastReply = reply;
        }

        /** A peer that was rolled back exits at the observations, before it can answer a request. */
        private void finishHandshake(Link frameLink) {
            if (link == frameLink) {
                frameLink.send(new PeerRequest.Observations(witness.listObservations(getNodeId())));
                setStatus(true, Objects.requireNonNull(lastReply).eligibleOwner());
                setConnected(true);
            }
        }
    }
}
