package dev.lattice.simulation.cluster;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.stream.ClientConnection;
import dev.lattice.gateway.stream.ConnectionListener;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import org.jspecify.annotations.Nullable;

/** The gateway's end of a connection of {@link SimulatedWebSockets}. */
final class GatewaySocket implements LinkListener, ClientConnection {
    private final GatewayCore core;
    private final Link link;
    private @Nullable ConnectionListener listener;

    GatewaySocket(GatewayCore core, Link link) {
        this.core = core;
        this.link = link;
    }

    @Override
    public void onFrame(Link source, ByteReader frame) {
        if (listener == null) {
            send(new byte[0]);
            listener = core.acceptConnection(frame.readString(), this);
        } else {
            listener.onMessage(frame);
        }
    }

    @Override
    public void onWritable(Link source) {
        if (listener != null) {
            listener.onWritable();
        }
    }

    @Override
    public void onClose(Link source) {
        if (listener != null) {
            listener.onClose();
        }
    }

    @Override
    public void send(byte[] message) {
        link.send(writer -> writer.writeRaw(message));
    }

    @Override
    public boolean retransmitsPromptly() {
        return true;
    }

    @Override
    public boolean isWritable() {
        return link.isWritable();
    }

    @Override
    public void close() {
        link.close();
    }
}
