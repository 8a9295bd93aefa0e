package dev.lattice.gateway.routing;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.HealthReport;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The live link to one sequencer address. It reconnects by itself, and detects silence.
 *
 * <p>Silence is counted in ticks, not on the clock: a gateway that was itself paused must not blame the sequencer. It
 * counts from an unanswered probe, because a link that is not observed may be idle. A link that fails only toward the
 * sequencer is never silent. It is closed once the sequencer has unlisted this gateway and a probe is overdue.
 */
final class SequencerLink implements LinkListener {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final int UNRESPONSIVE_TICKS = 10;

    private static final int QUIET_TICKS = 4;
    private static final int CONNECT_TIMEOUT_TICKS = 30;
    /** A new connection recovers from a healed partition sooner than TCP's retransmission backoff does. */
    private static final int SILENCE_TIMEOUT_TICKS = 50;

    private static final int MAX_BACKOFF_TICKS = 5;
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(SequencerLink.class);

    /** Receives a link's events. */
    interface Listener {
        /** The sequencer has named its cluster. The link holds its messages until {@link SequencerLink#admitSequencer}. */
        void onClusterReported();

        void onMessage(SequencerLink link, OwnerMessage message);

        void onUnresponsive(SequencerLink link);

        List<Long> listRevocationFingerprints();

        void onDisconnected(SequencerLink link);
    }

    private final Network network;
    private final GatewayIdentity identity;
    private final String address;
    private final Listener listener;
    private final ArrayDeque<byte[]> queuedFrames = new ArrayDeque<>();
    private final List<OwnerMessage> heldMessages = new ArrayList<>();
    private long queuedBytes;
    private long clusterId = ClusterIdentity.UNKNOWN_ID;
    private @Nullable Link link;
    private @Nullable String nodeId;
    private String cell = "";
    private int silentTicks;
    private int ticksSinceFrame;
    private int ticksSinceProbe;
    private int ticksSinceNeeded;
    private int unansweredProbeCount;
    private int unansweredTicks;
    private boolean isUnlisted;
    private int subscriptionCount;
    private boolean awaitingFrame = true;
    private int ticksInState;
    private int failureCount;
    private boolean readingFirstMap;

    SequencerLink(Network network, GatewayIdentity identity, String address, Listener listener) {
        this.network = network;
        this.identity = identity;
        this.address = address;
        this.listener = listener;
    }

    String getAddress() {
        return address;
    }

    /** Returns the node that was admitted on the current connection, if any. */
    @Nullable
    String getNodeId() {
        return nodeId;
    }

    /** Returns the cluster that the sequencer has named on the current connection, or {@link ClusterIdentity#UNKNOWN_ID}. */
    long getClusterId() {
        return clusterId;
    }

    /** Returns the addresses that the sequencer has listed as its cluster's, while it awaits admission. */
    List<String> listAnnouncedAddresses() {
        return heldMessages.stream()
                .flatMap(
                        message -> message instanceof OwnerMessage.ShardMap map ? map.nodes().stream() : Stream.empty())
                .map(NodeAddress::address)
                .toList();
    }

    boolean isAwaitingAdmission() {
        return nodeId == null && clusterId != ClusterIdentity.UNKNOWN_ID;
    }

    /** Delivers the messages that have arrived on the current connection, and from now on each one as it arrives. */
    void admitSequencer() {
        List<OwnerMessage> messages = List.copyOf(heldMessages);
        heldMessages.clear();
        messages.forEach(this::deliverMessage);
    }

    String getCell() {
        return cell;
    }

    boolean isResponsive() {
        return nodeId != null && silentTicks < UNRESPONSIVE_TICKS;
    }

    /** Returns whether nothing has arrived for longer than the probes of an observed link allow. */
    boolean isQuiet() {
        return ticksSinceFrame >= QUIET_TICKS;
    }

    /** Returns whether an answer has been due for {@code durationNanos}, up to 5 s, on this connection or an earlier one. */
    boolean isSilentFor(long durationNanos) {
        return silentTicks * TICK_NANOS >= durationNanos;
    }

    /** Returns whether the shard map that is being delivered is the connection's first, which lists old routes too. */
    boolean isReadingFirstMap() {
        return readingFirstMap;
    }

    Link.SegmentCounts countSegments() {
        return link == null ? Link.SegmentCounts.NONE : link.countSegments();
    }

    int getFailureCount() {
        return failureCount;
    }

    /** Returns false if senders must refuse new edits. The queue absorbs a burst, such as one large paste. */
    boolean hasCapacity() {
        return queuedBytes < MAX_QUEUED_BYTES;
    }

    boolean isWritable() {
        return link != null && queuedFrames.isEmpty() && link.isWritable();
    }

    /** Sends or queues {@code message}. Callers bound the queue with {@link #hasCapacity} or {@link #isWritable}. */
    void send(GatewayMessage message) {
        if (link == null) {
            return;
        }
        if (isWritable()) {
            link.send(message);
        } else {
            byte[] frame = message.toBytes();
            queuedFrames.add(frame);
            queuedBytes += frame.length;
        }
    }

    void sendProbe(HealthReport report) {
        ticksSinceProbe = 0;
        unansweredProbeCount++;
        awaitingFrame = true;
        send(new GatewayMessage.Probe(report));
    }

    /** Returns whether a link without regular probes needs one: every 400 ms if it is in use but quiet, or else every 5 s. */
    boolean isKeepaliveDue() {
        return ticksSinceProbe >= (ticksSinceNeeded < QUIET_TICKS && isQuiet() ? QUIET_TICKS : SILENCE_TIMEOUT_TICKS);
    }

    /** Records that something waits for the sequencer, so that its silence must be noticed soon. */
    void markNeeded() {
        ticksSinceNeeded = 0;
    }

    void addSubscriptions(int count) {
        subscriptionCount += count;
    }

    void connect() {
        if (link == null) {
            ticksInState = 0;
            link = network.connect(address, Network.Service.LIVE, this);
            link.send(new GatewayMessage.Hello(identity, listener.listRevocationFingerprints(), true));
        }
    }

    void disconnect() {
        if (link != null) {
            link.close();
            onClose(link);
        }
    }

    void handleTick() {
        ticksInState = countTick(ticksInState);
        ticksSinceFrame = countTick(ticksSinceFrame);
        ticksSinceProbe = countTick(ticksSinceProbe);
        ticksSinceNeeded = subscriptionCount > 0 ? 0 : countTick(ticksSinceNeeded);
        silentTicks = awaitingFrame ? countTick(silentTicks) : 0;
        unansweredTicks = unansweredProbeCount > 0 ? countTick(unansweredTicks) : 0;
        if (link == null) {
            if (ticksInState >= Math.min(failureCount, MAX_BACKOFF_TICKS)) {
                connect();
            }
        } else if (nodeId == null ? ticksInState >= CONNECT_TIMEOUT_TICKS : silentTicks >= SILENCE_TIMEOUT_TICKS) {
            disconnect();
        } else if (nodeId != null && silentTicks == UNRESPONSIVE_TICKS) {
            LOGGER.warn("Sequencer {} at {} is silent", nodeId, address);
            listener.onUnresponsive(this);
        } else if (isUnlisted && unansweredTicks >= UNRESPONSIVE_TICKS && silentTicks < UNRESPONSIVE_TICKS) {
            LOGGER.warn("Sequencer {} at {} receives nothing from this gateway", nodeId, address);
            silentTicks = unansweredTicks;
            disconnect();
        }
    }

    @Override
    public void onFrame(Link source, ByteReader frame) {
        silentTicks = 0;
        ticksSinceFrame = 0;
        awaitingFrame = false;
        OwnerMessage message = OwnerMessage.readFrom(frame);
        if (message == null) {
            return;
        }
        if (nodeId != null) {
            deliverMessage(message);
            return;
        }
        heldMessages.add(message);
        if (message instanceof OwnerMessage.ShardMap map) {
            if (map.shardCount() == 0) {
                throw new MalformedDataException("Shard map from " + address + " has shardCount=0");
            }
            clusterId = map.clusterId();
            listener.onClusterReported();
        }
    }

    private void deliverMessage(OwnerMessage message) {
        readingFirstMap = nodeId == null;
        if (readingFirstMap && message instanceof OwnerMessage.ShardMap map) {
            nodeId = map.nodeId();
            cell = map.cell();
            failureCount = 0;
            LOGGER.info("Connected to sequencer {} at {}", nodeId, address);
        } else if (message instanceof OwnerMessage.ProbeReply) {
            unansweredProbeCount = Math.max(0, unansweredProbeCount - 1);
            unansweredTicks = 0;
            isUnlisted = false;
        } else if (message instanceof OwnerMessage.Gateways change) {
            isUnlisted |= change.removedIds().contains(identity.gatewayId());
        }
        listener.onMessage(this, message);
    }

    @Override
    public void onWritable(Link source) {
        while (!queuedFrames.isEmpty() && source.isWritable()) {
            byte[] frame = queuedFrames.remove();
            queuedBytes -= frame.length;
            source.send(writer -> writer.writeRaw(frame));
        }
    }

    @Override
    public void onClose(Link source) {
        if (nodeId != null) {
            LOGGER.warn("Disconnected from sequencer {} at {}", nodeId, address);
        }
        link = null;
        nodeId = null;
        clusterId = ClusterIdentity.UNKNOWN_ID;
        heldMessages.clear();
        awaitingFrame = true;
        unansweredProbeCount = 0;
        isUnlisted = false;
        ticksInState = 0;
        failureCount++;
        queuedFrames.clear();
        queuedBytes = 0;
        listener.onDisconnected(this);
    }

    private static int countTick(int tickCount) {
        return Math.min(tickCount + 1, SILENCE_TIMEOUT_TICKS);
    }
}
