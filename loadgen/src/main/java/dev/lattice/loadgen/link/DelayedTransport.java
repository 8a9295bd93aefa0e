package dev.lattice.loadgen.link;

import dev.lattice.client.ClientTransport;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.EventLoop;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;

/** Adds a round trip to the connections of another transport: half in each direction, in order. */
public final class DelayedTransport implements ClientTransport {
    private final EventLoop loop;
    private final ClientTransport transport;
    private final long oneWayNanos;

    public DelayedTransport(EventLoop loop, ClientTransport transport, Duration roundTrip) {
        this.loop = loop;
        this.transport = transport;
        this.oneWayNanos = roundTrip.toNanos() / 2;
    }

    @Override
    public Socket connect(URI gatewayUrl, String documentId, Listener listener) {
        return new DelayedSocket(transport.connect(gatewayUrl, documentId, new DelayedListener(listener)));
    }

    /** One direction of a connection. Each timer runs the oldest event, so the order of equal deadlines is irrelevant. */
    private final class DelayQueue {
        private final ArrayDeque<Runnable> events = new ArrayDeque<>();

        void addEvent(Runnable event) {
            events.add(event);
            loop.schedule(oneWayNanos, () -> events.remove().run());
        }
    }

    private final class DelayedSocket implements Socket {
        private final DelayQueue queue = new DelayQueue();
        private final Socket socket;

        DelayedSocket(Socket socket) {
            this.socket = socket;
        }

        @Override
        public void send(byte[] message) {
            queue.addEvent(() -> socket.send(message));
        }

        @Override
        public void setReadingPaused(boolean paused) {
            socket.setReadingPaused(paused);
        }

        @Override
        public void close() {
            queue.addEvent(socket::close);
        }
    }

    private final class DelayedListener implements Listener {
        private final DelayQueue queue = new DelayQueue();
        private final Listener listener;

        DelayedListener(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void onOpen() {
            queue.addEvent(listener::onOpen);
        }

        @Override
        public void onMessage(ByteReader message) {
            byte[] bytes = message.readRaw(message.getRemainingBytes());
            queue.addEvent(() -> listener.onMessage(new ByteReader(bytes)));
        }

        @Override
        public void onReadProgress() {
            queue.addEvent(listener::onReadProgress);
        }

        @Override
        public void onUpgradeRejected(String cause) {
            queue.addEvent(() -> listener.onUpgradeRejected(cause));
        }

        @Override
        public void onClose(String cause) {
            queue.addEvent(() -> listener.onClose(cause));
        }
    }
}
