package dev.lattice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.stream.ClientConnection;
import dev.lattice.gateway.stream.ConnectionListener;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.ArrayList;
import java.util.List;

/** A client connection whose writability a test controls. */
final class FakeConnection implements ClientConnection {
    final ReceivedStream received;
    final List<byte[]> sentArrays = new ArrayList<>();
    final ConnectionListener listener;
    boolean closed;
    boolean stallsAfterSend;
    boolean retransmitsPromptly = true;
    private boolean writable = true;

    @SuppressWarnings("NullAway") // The core only stores the connection.
    FakeConnection(GatewayCore core, String documentId, long resumeSeq) {
        received = new ReceivedStream(resumeSeq);
        listener = core.acceptConnection(documentId, this);
    }

    void sendToGateway(ClientMessage message) {
        listener.onMessage(new ByteReader(message.toBytes()));
    }

    void submitInsert(long clientSeq, long attempt, String text) {
        sendToGateway(new ClientMessage.Submit(
                clientSeq, received.getSeq(), attempt, DeltaCodec.encode(Delta.insertAt(0, text))));
    }

    void setWritable(boolean value) {
        writable = value;
        if (value && !closed) {
            listener.onWritable();
        }
    }

    void disconnect() {
        closed = true;
        listener.onClose();
    }

    @Override
    public void send(byte[] message) {
        assertThat(closed).isFalse();
        sentArrays.add(message);
        received.addMessage(message);
        writable &= !stallsAfterSend;
    }

    @Override
    public boolean isWritable() {
        return writable && !closed;
    }

    @Override
    public boolean retransmitsPromptly() {
        return retransmitsPromptly;
    }

    @Override
    public void close() {
        closed = true;
    }
}
