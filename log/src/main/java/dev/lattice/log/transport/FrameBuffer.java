package dev.lattice.log.transport;

import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.runtime.Link;

/** Collects messages into one frame. */
final class FrameBuffer implements Encodable {
    private static final int INITIAL_BYTES = 1 << 10;
    private static final int FULL_BYTES = 256 << 10;

    private ByteWriter messages = ByteWriter.createGathering(INITIAL_BYTES);

    void addMessage(Encodable message) {
        message.writeTo(messages);
    }

    boolean isEmpty() {
        return messages.size() == 0;
    }

    boolean isFull() {
        return messages.size() >= FULL_BYTES;
    }

    /** Sends the messages, if there are any, and empties the buffer. */
    void sendFrame(Link link) {
        if (isEmpty()) {
            return;
        }
        link.send(this);
        if (isFull()) {
            messages = ByteWriter.createGathering(INITIAL_BYTES);
        }
        messages.clear();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeAll(messages);
    }
}
