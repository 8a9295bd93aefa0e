package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/** The messages of one connection that must not be skipped. They are bounded while its client does not read. */
final class SessionOutput {
    private static final int MAX_QUEUED_CONTROL_MESSAGES = 256;
    private static final int MAX_UNRESERVED_QUEUED_BYTES = 256;

    private final ClientSession session;
    private final ClientConnection connection;
    private final SharedReservations reservations;
    private final List<byte[]> reservedMessages = new ArrayList<>(0);
    private int queuedControlCount;

    SessionOutput(ClientSession session, ClientConnection connection, SharedReservations reservations) {
        this.session = session;
        this.connection = connection;
        this.reservations = reservations;
    }

    /** Sends {@code message}, or fails the session if too many are queued. */
    void sendControl(byte[] message) {
        if (!session.isOpen()) {
            return;
        }
        if (connection.isWritable() || ++queuedControlCount <= MAX_QUEUED_CONTROL_MESSAGES) {
            sendReserved(message);
        } else {
            session.fail(new RefusalException(
                    ErrorCode.OVERLOADED, "The client sends messages but does not read the answers"));
        }
    }

    /** Sends a message of any size, which counts against the user's share until the connection has written it, or fails the session. */
    void sendReserved(byte[] message) {
        if (!session.isOpen()) {
            return;
        }
        if (message.length > (connection.isWritable() ? Limits.PART_BYTES : MAX_UNRESERVED_QUEUED_BYTES)) {
            if (!reservations.tryAddHolder(message, message.length, session)) {
                return;
            }
            reservedMessages.add(message);
        }
        connection.send(message);
        if (connection.isWritable()) {
            releaseReservations();
        }
    }

    void handleWritable() {
        queuedControlCount = 0;
        releaseReservations();
    }

    void releaseReservations() {
        while (!reservedMessages.isEmpty()) {
            reservations.removeHolder(reservedMessages.remove(reservedMessages.size() - 1), session);
        }
    }
}
