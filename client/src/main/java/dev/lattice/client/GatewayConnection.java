package dev.lattice.client;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.EventLoop;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection to a gateway: splits its messages, detects silence, and keeps it alive. */
final class GatewayConnection implements ClientTransport.Listener {
    /** Receives the events of a connection until it is closed. What it throws for a message reaches onError. */
    interface Handler {
        void onUpgraded(GatewayConnection connection);

        void onMessage(GatewayConnection connection, ServerMessage message);

        /** {@code entries} holds {@code entryCount} length-delimited entries, which are not copied or decoded. */
        void onEntries(GatewayConnection connection, long firstSeq, int entryCount, ByteReader entries);

        /** {@code isLinkFailure} is false if the client itself has given the gateway up. */
        void onFailure(GatewayConnection connection, String cause, boolean isLinkFailure);

        void onSlowEdit();

        void onError(ClientException error);
    }

    private static final long IDLE_HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long SILENCE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /**
     * A busy or stalled loop can run a timer before it reads what has arrived. So a first check, this long before the
     * deadline, only schedules the deciding one, which follows a poll of the socket.
     */
    private static final long SILENCE_CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The confirmation after a timer that is this late, because a stall may have delayed the network too. */
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long PING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(25);
    private static final long NEVER = Long.MAX_VALUE;

    private final EventLoop loop;
    private final URI gatewayUrl;
    private final DeadlineTimer timer;
    private final ClientTransport.Socket socket;
    private final Handler handler;
    private final long startNanos;
    private long handshakeNanos;
    private long roundTripNanos;
    private long allowedSilenceNanos;
    private long lastReceivedNanos;
    private long confirmationNanos = NEVER;
    private long lastSentNanos;
    private boolean readingPaused;
    private boolean upgraded;
    /** Latency reports that travel with the next message. */
    private @Nullable ByteWriter queuedReports;

    private boolean receivingParts;
    private boolean hasSlowEdit;
    private boolean downgraded;
    private boolean timedOut;
    private boolean closed;

    GatewayConnection(
            ClientEnvironment environment,
            URI gatewayUrl,
            String documentId,
            long upgradeTimeoutNanos,
            Handler handler) {
        this.loop = environment.loop();
        this.handler = handler;
        this.gatewayUrl = gatewayUrl;
        this.timer = new DeadlineTimer(loop, this::checkDeadlines);
        startNanos = loop.getNanoTime();
        lastReceivedNanos = startNanos;
        allowedSilenceNanos = upgradeTimeoutNanos;
        this.socket = environment.transport().connect(gatewayUrl, documentId, this);
        scheduleCheck();
    }

    URI getGatewayUrl() {
        return gatewayUrl;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isUpgraded() {
        return upgraded;
    }

    long getHandshakeNanos() {
        return handshakeNanos;
    }

    /** Returns the shorter of the handshake and the wait for OPENED, because a stalled gateway can prolong either. */
    long getRoundTripNanos() {
        return roundTripNanos;
    }

    boolean hasUpgradeTimedOut() {
        return timedOut && !upgraded;
    }

    /** Returns whether a refresh has changed the role to viewer, so that an edit in flight ends the connection. */
    boolean isDowngraded() {
        return downgraded;
    }

    boolean isReadingPaused() {
        return readingPaused;
    }

    /** Returns whether a page of entries has arrived in part. Only silence ends such a transfer. */
    boolean isReceivingParts() {
        return receivingParts;
    }

    /** Returns whether an edit was reported as slow, and no message has arrived since. */
    boolean hasSlowEdit() {
        return hasSlowEdit;
    }

    void reportSlowEdit() {
        hasSlowEdit = true;
        handler.onSlowEdit();
    }

    /** Makes the client continue on another gateway. */
    void abandon(String cause) {
        handler.onFailure(this, cause, false);
    }

    void send(ClientMessage message) {
        lastSentNanos = loop.getNanoTime();
        ByteWriter writer = queuedReports == null ? new ByteWriter() : queuedReports;
        queuedReports = null;
        message.writeTo(writer);
        socket.send(writer.toByteArray());
    }

    /** Sends {@code report} with the next message. */
    void queueReport(Encodable report) {

        queuedReports = queuedReports == null ? new ByteWriter() : queuedReports;
        report.writeTo(queuedReports);
    }

    /** Silence is not detected while reading is paused. */
    void setReadingPaused(boolean paused) {
        if (paused != readingPaused) {
            readingPaused = paused;
            onReadProgress();
            socket.setReadingPaused(paused);
            scheduleCheck();
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            timer.cancel();
            if (queuedReports != null && queuedReports.size() > 0) {
                // A client that leaves a slow gateway has just had its slowest edits acknowledged.
                socket.send(queuedReports.toByteArray());
            }
            socket.close();
        }
    }

    @Override
    public void onOpen() {
        if (!closed) {
            upgraded = true;
            lastSentNanos = loop.getNanoTime();
            handshakeNanos = lastSentNanos - startNanos;
            onReadProgress();
            setHeartbeatInterval(Math.max(IDLE_HEARTBEAT_INTERVAL_NANOS, handshakeNanos));
            handler.onUpgraded(this);
        }
    }

    @Override
    public void onMessage(ByteReader reader) {
        onReadProgress();
        hasSlowEdit = false;
        try {
            while (!closed && reader.hasRemaining()) {
                readMessage(reader);
            }
        } catch (ClientException error) {
            handler.onError(error);
        } catch (MalformedDataException exception) {
            handler.onError(new ClientException(
                    ClientException.PROTOCOL_ERROR,
                    "Malformed message from " + gatewayUrl + ": " + exception.getMessage()));
        }
    }

    @Override
    public void onReadProgress() {
        lastReceivedNanos = loop.getNanoTime();
        confirmationNanos = NEVER;
    }

    @Override
    public void onUpgradeRejected(String cause) {
        if (!closed) {
            handler.onError(new ClientException(ErrorCode.UNSUPPORTED_PROTOCOL.getWireName(), cause));
        }
    }

    @Override
    public void onClose(String cause) {
        if (!closed) {
            handler.onFailure(this, cause, true);
        }
    }

    private void readMessage(ByteReader reader) {
        if (reader.getBuffer()[reader.getPosition()] == ServerMessage.Edits.TYPE) {
            reader.skipBytes(1);
            ByteReader fields = reader.readDelimited();
            handler.onEntries(this, fields.readVarint(), fields.readVarint32(), fields);
            return;
        }
        ServerMessage message = ServerMessage.readFrom(reader);
        if (message instanceof ServerMessage.Heartbeat heartbeat) {
            setHeartbeatInterval(TimeUnit.MILLISECONDS.toNanos(heartbeat.intervalMillis()));
        } else if (message instanceof ServerMessage.EditsPart part) {
            receivingParts = part.offset() + part.part().length < part.totalBytes();
            setHeartbeatInterval(IDLE_HEARTBEAT_INTERVAL_NANOS);
        } else if (message instanceof ServerMessage.TokenAccepted accepted) {
            downgraded |= DocumentClient.READ_ONLY_ROLES.contains(accepted.role());
        } else if (message instanceof ServerMessage.Opened) {
            roundTripNanos = Math.min(handshakeNanos, loop.getNanoTime() - lastSentNanos);
        }
        if (message != null) {
            handler.onMessage(this, message);
        }
    }

    private void setHeartbeatInterval(long intervalNanos) {
        allowedSilenceNanos = intervalNanos + SILENCE_MARGIN_NANOS;
        scheduleCheck();
    }

    private void checkDeadlines() {
        long nowNanos = loop.getNanoTime();
        long overdueNanos = nowNanos - computeSilenceDeadlineNanos();
        if (overdueNanos >= 0 && confirmationNanos == NEVER) {
            confirmationNanos = nowNanos + (overdueNanos > STALL_NANOS ? STALL_NANOS : SILENCE_CONFIRMATION_NANOS);
        } else if (overdueNanos >= 0) {
            timedOut = true;
            handler.onFailure(
                    this, "Nothing received for " + TimeUnit.NANOSECONDS.toMillis(allowedSilenceNanos) + " ms", true);
            return;
        }
        if (upgraded && nowNanos - lastSentNanos >= PING_INTERVAL_NANOS) {
            send(new ClientMessage.Ping());
        }
        scheduleCheck();
    }

    private void scheduleCheck() {
        long pingNanos = upgraded ? lastSentNanos + PING_INTERVAL_NANOS : NEVER;
        timer.scheduleBy(Math.min(pingNanos, computeSilenceDeadlineNanos()));
    }

    private long computeSilenceDeadlineNanos() {
        if (readingPaused) {
            return NEVER;
        }
        return confirmationNanos != NEVER
                ? confirmationNanos
                : lastReceivedNanos + allowedSilenceNanos - SILENCE_CONFIRMATION_NANOS;
    }
}
