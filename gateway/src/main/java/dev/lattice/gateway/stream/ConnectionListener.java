package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.budget.Job;

/** Receives the events of one {@link ClientConnection}. */
public interface ConnectionListener {
    /** One binary WebSocket message, which is valid only during the call. */
    void onMessage(ByteReader message);

    /** The connection, which was unwritable, has room again. */
    void onWritable();

    /** The peer closed the connection, or it failed. */
    void onClose();

    /** Returns whether the client has presented a valid token, and may therefore send large messages. */
    boolean isAuthenticated();

    /** Returns the authenticated user, or {@link Job#NO_USER}. */
    String getUser();

    /** Sends {@code refusal} as an error and closes the connection. */
    void fail(RefusalException refusal);
}
