package dev.lattice.simulation.cluster;

import dev.lattice.client.ClientTransport;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.testkit.SimulatedNetwork;
import dev.lattice.testkit.SimulatedProcess;
import java.net.URI;

/** WebSockets over simulated links. The upgrade is one frame with the document ID, answered by an empty frame. */
public record SimulatedWebSockets(SimulatedNetwork network, SimulatedProcess process) implements ClientTransport {
    static final String PORT = "websocket";

    @Override
    public Socket connect(URI gatewayUrl, String documentId, Listener listener) {
        Link link = network.connectLink(process, gatewayUrl.getHost(), PORT, new LinkEvents(listener));
        link.send(writer -> writer.writeString(documentId));
        return new LinkSocket(network, link);
    }

    private record LinkSocket(SimulatedNetwork network, Link link) implements Socket {
        @Override
        public void send(byte[] message) {
            link.send(writer -> writer.writeRaw(message));
        }

        @Override
        public void setReadingPaused(boolean paused) {
            network.setReadingPaused(link, paused);
        }

        @Override
        public void close() {
            link.close();
        }
    }

    private static final class LinkEvents implements LinkListener {
        private final Listener listener;
        private boolean upgraded;

        LinkEvents(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void onFrame(Link link, ByteReader frame) {
            if (upgraded) {
                listener.onMessage(frame);
            } else {
                upgraded = true;
                listener.onOpen();
            }
        }

        @Override
        public void onClose(Link link) {
            listener.onClose("The link closed");
        }
    }
}
