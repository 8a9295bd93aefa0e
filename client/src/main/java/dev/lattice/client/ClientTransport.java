package dev.lattice.client;

import dev.lattice.protocol.codec.ByteReader;
import java.net.URI;

/**
 * Opens WebSocket connections. Every call, in either direction, happens on the client's event loop, and no listener is
 * called from within a call to the transport.
 */
public interface ClientTransport {
    /** One WebSocket connection. */
    interface Socket {
        /** Sends one binary message. Valid after {@link Listener#onOpen}. */
        void send(byte[] message);

        void setReadingPaused(boolean paused);

        /** Closes the connection. The client ignores later calls to its listener. */
        void close();
    }

    /** The events of one connection. */
    interface Listener {
        void onOpen();

        /** {@code message} is one binary WebSocket message. Its bytes are valid only during the call. */
        void onMessage(ByteReader message);

        /** Reports that bytes arrived, so that a long message on a slow network does not count as silence. */
        void onReadProgress();

        /** The gateway refused the upgrade request as invalid, so a retry cannot succeed. */
        void onUpgradeRejected(String cause);

        /** The connection ended, or could not be established. */
        void onClose(String cause);
    }

    Socket connect(URI gatewayUrl, String documentId, Listener listener);
}
