package dev.lattice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.LatencyReport;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.EventLoop;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** A transport whose gateway side is scripted by the test. Connections open at once, unless the gateway is down. */
final class FakeTransport implements ClientTransport {
    /** Sees the client's actions on all connections in order. */
    interface Observer {
        default void onConnect(FakeSocket socket) {}

        default void onSend(FakeSocket socket, ClientMessage message) {}

        default void onClose(FakeSocket socket) {}
    }

    final class FakeSocket implements Socket {
        final URI gatewayUrl;
        final Listener listener;
        final long connectNanos = loop.getNanoTime();
        final List<ClientMessage> messages = new ArrayList<>();
        final List<LatencyReport> reports = new ArrayList<>();
        boolean readingPaused;
        boolean closed;

        FakeSocket(URI gatewayUrl, Listener listener) {
            this.gatewayUrl = gatewayUrl;
            this.listener = listener;
        }

        /** Delivers all messages in one WebSocket message. */
        void deliverMessages(ServerMessage... serverMessages) {
            var writer = new ByteWriter();
            for (ServerMessage message : serverMessages) {
                message.writeTo(writer);
            }
            listener.onMessage(new ByteReader(writer.toByteArray()));
        }

        <T extends ClientMessage> List<T> getMessages(Class<T> type) {
            return messages.stream().filter(type::isInstance).map(type::cast).toList();
        }

        ClientMessage.Open getOpenMessage() {
            return (ClientMessage.Open) messages.get(0);
        }

        @Override
        public void send(byte[] message) {
            assertThat(closed).as("closed").isFalse();
            var reader = new ByteReader(message);
            for (var report = new LatencyReport(); report.tryReadFrom(reader); report = new LatencyReport()) {
                reports.add(report);
                if (!reader.hasRemaining()) {
                    return;
                }
            }
            messages.add(ClientMessage.readFrom(reader));
            observer.onSend(this, messages.get(messages.size() - 1));
        }

        @Override
        public void setReadingPaused(boolean paused) {
            readingPaused = paused;
        }

        @Override
        public void close() {
            closed = true;
            observer.onClose(this);
        }
    }

    final List<FakeSocket> sockets = new ArrayList<>();
    final List<URI> refusingGateways = new ArrayList<>();
    final List<URI> frozenGateways = new ArrayList<>();
    Observer observer = new Observer() {};
    private final EventLoop loop;

    FakeTransport(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public Socket connect(URI gatewayUrl, String documentId, Listener listener) {
        var socket = new FakeSocket(gatewayUrl, listener);
        sockets.add(socket);
        observer.onConnect(socket);
        if (refusingGateways.contains(gatewayUrl)) {
            loop.execute(() -> listener.onClose("Connection refused"));
        } else if (!frozenGateways.contains(gatewayUrl)) {
            loop.execute(listener::onOpen);
        }
        return socket;
    }
}
