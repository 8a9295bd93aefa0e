package dev.lattice.gateway.stream;

/** A client's WebSocket. No method calls the {@link ConnectionListener} before it returns. */
public interface ClientConnection {
    /**
     * Sends one binary message, or queues it while unwritable. {@code message} is never modified afterwards, so
     * consecutive sends of one array to many connections can share its framing.
     */
    void send(byte[] message);

    /** Returns false while earlier messages wait for the socket, and after closing. */
    boolean isWritable();

    /** Returns whether what was lost in a partition is sent again within a second of its end. */
    boolean retransmitsPromptly();

    /** Closes the connection after the queued messages. The listener receives no further call. */
    void close();
}
