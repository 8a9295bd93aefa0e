package dev.lattice.loadgen.floor;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network.Service;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A gateway or an owner of the floor: the product's hops and fan-out, without a log or transformation.
 *
 * <p>A frame between client, gateway and owner starts with a 64-bit document key. The key alone subscribes, and its echo
 * confirms that. Any further bytes are keystrokes, which relays do not decode.
 */
public final class Relay implements AutoCloseable {
    private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(200).toNanos();

    private final NettyEventLoop loop = new NettyEventLoop("relay");
    private final NettyNetwork network = new NettyNetwork(loop, null);
    private final FloorTopology topology;

    /** Spaces what a gateway sends to owners, and an owner to its replicas. The later hops inherit those batches. */
    private final Batcher linkBatcher;

    public Relay(FloorTopology topology, Duration linkInterval) {
        this.topology = topology;
        linkBatcher = new Batcher(linkInterval);
    }

    /** @param tick the least time between two flushes to clients */
    public void startGateway(InetSocketAddress address, Duration tick) {
        loop.callAndWait(() -> new Gateway(tick));
        network.bind(address.getHostString(), address.getPort());
    }

    public void startOwner(InetSocketAddress address, int ownerIndex) {
        if (ownerIndex < 0 || ownerIndex >= topology.owners().size()) {
            throw new IllegalArgumentException("ownerIndex=%d must be from 0 to %d"
                    .formatted(ownerIndex, topology.owners().size() - 1));
        }
        loop.callAndWait(() -> new Owner(ownerIndex));
        network.bind(address.getHostString(), address.getPort());
    }

    @Override
    public void close() {
        loop.close();
    }

    static LinkListener createListener(BiConsumer<Link, ByteReader> handleFrame, Consumer<Link> handleClose) {
        return new LinkListener() {
            @Override
            public void onFrame(Link link, ByteReader frame) {
                handleFrame.accept(link, frame);
            }

            @Override
            public void onClose(Link link) {
                handleClose.accept(link);
            }
        };
    }

    private record Message(long documentKey, byte[] keystrokes) {
        static Message readFrom(ByteReader frame) {
            return new Message(frame.readInt64(), frame.readRaw(frame.getRemainingBytes()));
        }

        void writeTo(ByteWriter writer) {
            writer.writeInt64(documentKey).writeRaw(keystrokes);
        }

        boolean isSubscription() {
            return keystrokes.length == 0;
        }
    }

    /** Runs tasks together, at most once per interval. After an idle interval it adds no delay. */
    private final class Batcher {
        private final List<Runnable> tasks = new ArrayList<>();
        private final long intervalNanos;
        private long nextRunNanos;

        Batcher(Duration interval) {
            intervalNanos = interval.toNanos();
        }

        void addTask(Runnable task) {
            if (tasks.isEmpty()) {
                loop.schedule(Math.max(0, nextRunNanos - loop.getNanoTime()), () -> {
                    nextRunNanos = loop.getNanoTime() + intervalNanos;
                    tasks.forEach(Runnable::run);
                    tasks.clear();
                });
            }
            tasks.add(task);
        }
    }

    /** A link to an owner, which reconnects so that relays may start in any order. Frames are not resent. */
    private final class Peer {
        private Link link;

        Peer(InetSocketAddress address, Service service, Consumer<ByteReader> handleFrame) {
            link = connectLink(FloorTopology.formatAddress(address), service, handleFrame);
        }

        private Link connectLink(String address, Service service, Consumer<ByteReader> handleFrame) {
            Runnable reconnect = () -> link = connectLink(address, service, handleFrame);
            return network.connect(
                    address,
                    service,
                    createListener(
                            (unused, frame) -> handleFrame.accept(frame),
                            unused -> loop.schedule(RECONNECT_DELAY_NANOS, reconnect)));
        }
    }

    private record Room(Set<Link> clients, List<Link> unconfirmedClients, ByteWriter keystrokes) {}

    private final class Gateway {
        private final Map<Long, Room> rooms = new HashMap<>();
        private final Map<Link, Long> documentKeys = new HashMap<>();
        private final Batcher clientBatcher;
        private final List<Peer> owners;

        Gateway(Duration tick) {
            clientBatcher = new Batcher(tick);
            owners = topology.owners().stream()
                    .map(address -> new Peer(address, Service.LIVE, this::handleOwnerFrame))
                    .toList();
            network.listen(Service.LIVE, unused -> createListener(this::handleClientFrame, this::removeClient));
        }

        private void handleClientFrame(Link client, ByteReader frame) {
            Message message = Message.readFrom(frame);
            if (message.isSubscription()) {
                Room room = rooms.computeIfAbsent(
                        message.documentKey(),
                        unused -> new Room(new HashSet<>(), new ArrayList<>(), new ByteWriter()));
                room.clients().add(client);
                room.unconfirmedClients().add(client);
                documentKeys.put(client, message.documentKey());
            }
            Peer owner = owners.get(topology.selectOwnerIndex(message.documentKey()));
            linkBatcher.addTask(() -> owner.link.send(message::writeTo));
        }

        private void removeClient(Link client) {
            rooms.computeIfPresent(documentKeys.remove(client), (unused, room) -> {
                room.clients().remove(client);
                return room.clients().isEmpty() ? null : room;
            });
        }

        private void handleOwnerFrame(ByteReader frame) {
            Message message = Message.readFrom(frame);
            Room room = rooms.get(message.documentKey());
            if (room == null) {
                return;
            }
            if (message.isSubscription()) {
                room.unconfirmedClients().forEach(client -> client.send(message::writeTo));
                room.unconfirmedClients().clear();
                return;
            }
            if (room.keystrokes().size() == 0) {
                clientBatcher.addTask(() -> {
                    var batch =
                            new Message(message.documentKey(), room.keystrokes().toByteArray());
                    room.keystrokes().clear();
                    room.clients().forEach(client -> client.send(batch::writeTo));
                });
            }
            room.keystrokes().writeRaw(message.keystrokes());
        }
    }

    /** Also a replica for the other two owners of its cell. It keeps subscriptions until the gateway disconnects. */
    private final class Owner {
        private final Map<Long, Set<Link>> subscribers = new HashMap<>();
        private final ArrayDeque<Message> uncommittedMessages = new ArrayDeque<>();
        private final List<Peer> replicas;
        private long committedSeq;

        Owner(int ownerIndex) {
            int cellStart = ownerIndex - ownerIndex % FloorTopology.CELL_SIZE;
            replicas = IntStream.range(cellStart, cellStart + FloorTopology.CELL_SIZE)
                    .filter(index -> index != ownerIndex)
                    .mapToObj(
                            index -> new Peer(topology.owners().get(index), Service.REPLICATION, this::commitMessages))
                    .toList();
            network.listen(Service.LIVE, unused -> createListener(this::handleGatewayFrame, this::removeGateway));
            network.listen(Service.REPLICATION, unused -> createListener(this::acknowledgeAppend, owner -> {}));
        }

        private void handleGatewayFrame(Link gateway, ByteReader frame) {
            Message message = Message.readFrom(frame);
            if (!message.isSubscription()) {
                linkBatcher.addTask(() -> appendMessage(message));
            } else if (replicas.stream().allMatch(replica -> replica.link.isWritable())) {
                subscribers
                        .computeIfAbsent(message.documentKey(), unused -> new HashSet<>(2))
                        .add(gateway);
                gateway.send(message::writeTo);
            }
        }

        private void removeGateway(Link gateway) {
            subscribers.values().removeIf(gateways -> gateways.remove(gateway) && gateways.isEmpty());
        }

        private void appendMessage(Message message) {
            uncommittedMessages.add(message);
            long seq = committedSeq + uncommittedMessages.size();
            replicas.forEach(replica -> replica.link.send(writer -> message.writeTo(writer.writeVarint(seq))));
        }

        private void acknowledgeAppend(Link owner, ByteReader frame) {
            long seq = frame.readVarint();
            owner.send(writer -> writer.writeVarint(seq));
        }

        private void commitMessages(ByteReader acknowledgement) {
            for (long seq = acknowledgement.readVarint(); committedSeq < seq; committedSeq++) {
                Message message = uncommittedMessages.remove();
                subscribers
                        .getOrDefault(message.documentKey(), Set.of())
                        .forEach(gateway -> gateway.send(message::writeTo));
            }
        }
    }
}
