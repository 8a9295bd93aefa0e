package dev.lattice.loadgen.generator;

import dev.lattice.client.ClientTransport;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.LatencyReport;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import java.net.URI;
import java.util.function.Consumer;

/** Counts WebSocket messages, each of which is a socket write, by the protocol message that they start with. */
record CountingTransport(ClientTransport transport, Consumer<Counter> count) implements ClientTransport {
    @Override
    public Socket connect(URI gatewayUrl, String documentId, Listener listener) {
        return new CountingSocket(
                transport.connect(gatewayUrl, documentId, new CountingListener(listener, count)), count);
    }

    /** Latency reports travel ahead of a message that is sent anyway, or alone when a connection closes. */
    private static int readTypeAfterReports(ByteReader message) {
        int type;
        do {
            type = message.readByte();
            message.readDelimited();
        } while (type == LatencyReport.TYPE && message.hasRemaining());
        return type;
    }

    private record CountingSocket(Socket socket, Consumer<Counter> count) implements Socket {
        @Override
        public void send(byte[] message) {
            count.accept(
                    switch (readTypeAfterReports(new ByteReader(message))) {
                        case ClientMessage.Submit.TYPE -> Counter.SENT_EDIT_MESSAGES;
                        case ClientMessage.SetPresence.TYPE -> Counter.SENT_PRESENCE_MESSAGES;
                        case ClientMessage.Ping.TYPE -> Counter.SENT_PING_MESSAGES;
                        default -> Counter.SENT_OTHER_MESSAGES;
                    });
            socket.send(message);
        }

        @Override
        public void setReadingPaused(boolean paused) {
            socket.setReadingPaused(paused);
        }

        @Override
        public void close() {
            socket.close();
        }
    }

    private record CountingListener(Listener listener, Consumer<Counter> count) implements Listener {
        @Override
        public void onMessage(ByteReader message) {
            count.accept(
                    switch (message.getBuffer()[message.getPosition()]) {
                        case ServerMessage.Edits.TYPE -> Counter.RECEIVED_EDIT_MESSAGES;
                        case ServerMessage.Presence.TYPE -> Counter.RECEIVED_PRESENCE_MESSAGES;
                        case ServerMessage.Heartbeat.TYPE -> Counter.RECEIVED_HEARTBEAT_MESSAGES;
                        default -> Counter.RECEIVED_OTHER_MESSAGES;
                    });
            listener.onMessage(message);
        }

        @Override
        public void onOpen() {
            listener.onOpen();
        }

        @Override
        public void onReadProgress() {
            listener.onReadProgress();
        }

        @Override
        public void onUpgradeRejected(String cause) {
            listener.onUpgradeRejected(cause);
        }

        @Override
        public void onClose(String cause) {
            listener.onClose(cause);
        }
    }
}
