package dev.lattice.loadgen.generator;

import dev.lattice.client.ClientTransport;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.LatencyReport;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import java.net.URI;

/**
 * Times the stages of one connection attempt. Also counts its WebSocket messages, each of which is a socket write, by the
 * protocol message that they start with.
 */
final class MeasuredConnection implements ClientTransport.Socket, ClientTransport.Listener {
    private final GeneratorLoop loop;
    private final ClientTransport.Listener listener;
    private final ClientTransport.Socket socket;
    private final long startNanos;
    private long openSentNanos;
    private boolean isOpened;

    @SuppressWarnings("NullAway") // A transport calls no listener from within connect.
    MeasuredConnection(
            GeneratorLoop loop,
            ClientTransport transport,
            URI gatewayUrl,
            String documentId,
            ClientTransport.Listener listener) {
        this.loop = loop;
        this.listener = listener;
        startNanos = loop.getElapsedNanos();
        socket = transport.connect(gatewayUrl, documentId, this);
    }

    @Override
    public void send(byte[] message) {
        int type = readTypeAfterReports(new ByteReader(message));
        if (type == ClientMessage.Open.TYPE) {
            openSentNanos = loop.getElapsedNanos();
        }
        loop.countIfMeasured(
                switch (type) {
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
        if (!isOpened) {
            loop.recordDuration(Measurements.ABANDONED_ATTEMPT, startNanos);
        }
        socket.close();
    }

    @Override
    public void onOpen() {
        loop.recordDuration(Measurements.HANDSHAKE, startNanos);
        listener.onOpen();
    }

    @Override
    public void onMessage(ByteReader message) {
        int type = message.getBuffer()[message.getPosition()];
        if (type == ServerMessage.Opened.TYPE) {
            isOpened = true;
            loop.recordDuration(Measurements.OPEN_ANSWER, openSentNanos);
        }
        loop.countIfMeasured(
                switch (type) {
                    case ServerMessage.Edits.TYPE -> Counter.RECEIVED_EDIT_MESSAGES;
                    case ServerMessage.Presence.TYPE -> Counter.RECEIVED_PRESENCE_MESSAGES;
                    case ServerMessage.Heartbeat.TYPE -> Counter.RECEIVED_HEARTBEAT_MESSAGES;
                    default -> Counter.RECEIVED_OTHER_MESSAGES;
                });
        listener.onMessage(message);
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

    /** Latency reports travel ahead of a message that is sent anyway, or alone when a connection closes. */
    private static int readTypeAfterReports(ByteReader message) {
        int type;
        do {
            type = message.readByte();
            message.readDelimited();
        } while (type == LatencyReport.TYPE && message.hasRemaining());
        return type;
    }
}
