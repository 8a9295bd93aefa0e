package dev.lattice.testkit;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection, with the frames that it has sent and its peer has not yet received. */
final class SimulatedLink implements Link {
    @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
    private record Frame(byte[] bytes, long departureNanos) {}

    private static final int READ_BYTES = 64 << 10;
    private static final Frame END_OF_STREAM = new Frame(new byte[0], 0);

    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final String peerHost;
    private final ArrayDeque<Frame> framesInTransit = new ArrayDeque<>();
    private @Nullable LinkListener listener;
    private @Nullable SimulatedLink peer;
    private long unreadBytes;
    private long sentCount;
    private long lostCount;
    private boolean open;
    private boolean closed;
    private boolean reset;
    private boolean stalled;

    /** Whether the link is closed, but a process that has returned to a snapshot has not noticed that yet. */
    private boolean orphaned;

    private boolean deliveryScheduled;
    private boolean readingPaused;

    SimulatedLink(SimulatedNetwork network, SimulatedProcess process, String peerHost) {
        this.network = network;
        this.process = process;
        this.peerHost = peerHost;
    }

    @Override
    public void send(Encodable frame) {
        if (!closed && !reset) {
            byte[] bytes = frame.toBytes();
            stalled |= bytes.length > network.getMaxFrameBytes(process.getHost(), peerHost);
            if (stalled) {
                unreadBytes += bytes.length;
                return;
            }
            long transmissionNanos = network.reserveBandwidth(process.getHost(), peerHost, bytes.length);
            long retransmissionNanos =
                    network.sampleRetransmissionNanos(process.getHost(), peerHost) + transmissionNanos;
            if (bytes.length > READ_BYTES) {
                scheduleReadProgress(bytes.length / READ_BYTES, transmissionNanos);
            }
            sentCount++;
            lostCount += retransmissionNanos > 0 ? 1 : 0;
            long delayNanos = network.getRouteDelayNanos(process.getHost(), peerHost) + retransmissionNanos;
            framesInTransit.add(new Frame(bytes, network.getSimulation().getNanoTime() + delayNanos));
            unreadBytes += bytes.length;
            scheduleDelivery();
        }
    }

    @Override
    public boolean isWritable() {
        return orphaned || (open && !closed && unreadBytes < network.getSendBufferBytes());
    }

    @Override
    public SegmentCounts countSegments() {
        return new SegmentCounts(sentCount, lostCount);
    }

    @Override
    public void close() {
        orphaned = false;
        if (closed) {
            return;
        }
        closed = true;
        int lostFrameCount = network.getSimulation().getRandom().nextInt(framesInTransit.size() + 1);
        for (int index = 0; index < lostFrameCount; index++) {
            framesInTransit.removeLast();
        }
        framesInTransit.add(END_OF_STREAM);
        scheduleDelivery();
    }

    /** Returns an action for the resumed process. The peer resets the link at once, or is gone and stays silent. */
    Runnable takeSnapshot() {
        if (network.isPreserved(process.getHost(), peerHost)) {
            List<Frame> savedFrames = List.copyOf(framesInTransit);
            long savedUnreadBytes = unreadBytes;
            return () -> {
                closed = false;
                unreadBytes = savedUnreadBytes;
                framesInTransit.clear();
                framesInTransit.addAll(savedFrames);
            };
        }
        LinkListener savedListener = Objects.requireNonNull(listener);
        return () -> {
            orphaned = true;
            if (network.getSimulation().getRandom().nextBoolean()) {
                process.schedule(network.sampleDelayNanos(), () -> {
                    if (orphaned) {
                        close();
                        savedListener.onClose(this);
                    }
                });
            }
        };
    }

    SimulatedProcess getProcess() {
        return process;
    }

    boolean connectsHosts(String ownPrefix, String peerPrefix) {
        return process.getHost().startsWith(ownPrefix) && peerHost.startsWith(peerPrefix);
    }

    boolean isClosed() {
        return closed;
    }

    void setListener(LinkListener listener) {
        this.listener = listener;
    }

    void setReadingPaused(boolean paused) {
        readingPaused = paused;
        if (peer != null) {
            peer.scheduleDelivery();
        }
    }

    void pairWith(SimulatedLink acceptedLink) {
        peer = acceptedLink;
        acceptedLink.peer = this;
        scheduleDelivery();
    }

    void notifyOpen() {
        open = true;
        notifyListener(target -> target.onOpen(this));
    }

    /** Loses the frames in transit. This end notices at once, and the peer when the route lets it. */
    void resetConnection() {
        reset = true;
        framesInTransit.clear();
        process.execute(this::notifyClose);
        if (peer == null) {
            network.removeLink(this);
        } else if (closed) {
            framesInTransit.add(END_OF_STREAM);
        }
    }

    void scheduleDelivery() {
        SimulatedLink receiver = peer;
        if (receiver != null && !deliveryScheduled && !framesInTransit.isEmpty()) {
            deliveryScheduled = true;
            network.getSimulation()
                    .schedule(getNanosUntilDeparture() + network.sampleDelayNanos(), () -> deliverFrames(receiver));
        }
    }

    private void scheduleReadProgress(int readCount, long transmissionNanos) {
        for (int index = 0; index < readCount && transmissionNanos > 0; index++) {
            network.getSimulation().schedule(transmissionNanos / readCount * index, () -> {
                SimulatedLink receiver = peer;
                if (receiver != null
                        && !closed
                        && !reset
                        && !receiver.readingPaused
                        && !network.isBlocked(process.getHost(), peerHost)) {
                    receiver.process.runTask(() -> receiver.notifyListener(target -> target.onReadProgress(receiver)));
                }
            });
        }
    }

    private void deliverFrames(SimulatedLink receiver) {
        deliveryScheduled = false;
        if (network.isBlocked(process.getHost(), peerHost) || (receiver.readingPaused && !receiver.closed)) {
            return;
        }
        for (int count = framesInTransit.size(); count > 0 && !framesInTransit.isEmpty(); count--) {
            if (getNanosUntilDeparture() > 0) {
                scheduleDelivery();
                return;
            }
            byte[] frame = framesInTransit.remove().bytes();
            if (frame == END_OF_STREAM.bytes()) {
                network.removeLink(this);
                receiver.process.runTask(receiver::notifyClose);
            } else {
                receiver.process.runTask(() -> {
                    releaseBytes(frame.length);
                    receiver.notifyListener(target -> target.onFrame(receiver, new ByteReader(frame)));
                });
            }
        }
    }

    private long getNanosUntilDeparture() {
        return Math.max(
                0,
                framesInTransit.element().departureNanos()
                        - network.getSimulation().getNanoTime());
    }

    private void releaseBytes(int byteCount) {
        boolean wasFull = unreadBytes >= network.getSendBufferBytes();
        unreadBytes -= byteCount;
        if (wasFull && isWritable()) {
            process.execute(() -> notifyListener(target -> target.onWritable(this)));
        }
    }

    private void notifyClose() {
        notifyListener(target -> {
            close();
            target.onClose(this);
        });
    }

    private void notifyListener(Consumer<LinkListener> notification) {
        if (!closed) {
            notification.accept(Objects.requireNonNull(listener));
        }
    }
}
