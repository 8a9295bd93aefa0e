package dev.lattice.gateway.netty;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The WebSocket frame of the message that an event loop sent last, in native memory for the next reader's write. */
final class FrameBuffer {
    static final int MAX_MESSAGE_BYTES = 128 << 10;
    /** The frame of such a message fits in one TLS record. */
    static final int MAX_RECORD_MESSAGE_BYTES = 16_000;

    static final int BINARY_OPCODE = 0x2;
    static final int CLOSE_OPCODE = 0x8;
    static final int PONG_OPCODE = 0xA;
    private static final int MAX_HEADER_BYTES = 10;
    private static final int FINAL_FRAGMENT = 0x80;

    private final ByteBuffer frame = ByteBuffer.allocateDirect(MAX_HEADER_BYTES + MAX_MESSAGE_BYTES);
    private final ByteBuffer record = ByteBuffer.allocateDirect(2 * MAX_RECORD_MESSAGE_BYTES);
    private byte @Nullable [] framedMessage;

    static ByteBuffer createHeader(int opcode, int payloadLength) {
        return putHeader(ByteBuffer.allocate(MAX_HEADER_BYTES), opcode, payloadLength)
                .flip();
    }

    /** Returns the binary frame of {@code message}, which is valid until the next call and must not be modified. */
    ByteBuffer getFrame(byte[] message) {
        if (message != framedMessage) {
            framedMessage = message;
            putHeader(frame.clear(), BINARY_OPCODE, message.length).put(message).flip();
        }
        return frame;
    }

    /** Returns an empty buffer for the encrypted frame of one reader. */
    ByteBuffer clearRecord() {
        return record.clear();
    }

    /** See RFC 6455, section 5.2. */
    private static ByteBuffer putHeader(ByteBuffer output, int opcode, int payloadLength) {
        output.put((byte) (FINAL_FRAGMENT | opcode));
        if (payloadLength < 126) {
            return output.put((byte) payloadLength);
        }
        if (payloadLength <= 0xFFFF) {
            return output.put((byte) 126).putShort((short) payloadLength);
        }
        return output.put((byte) 127).putLong(payloadLength);
    }
}
