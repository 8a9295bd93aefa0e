package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.ReceivedStream;
import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A WebSocket client that reads only when asked, and can send frames that a library would refuse to. */
final class BlockingWebSocket implements AutoCloseable {
    static final int FINAL_BINARY = 0x82;

    final ReceivedStream received = new ReceivedStream(0);
    final List<Integer> controlOpcodes = new ArrayList<>();
    private final Socket socket;
    private final DataInputStream input;

    BlockingWebSocket(Socket socket, String documentId) throws IOException {
        this(socket, documentId, "");
    }

    BlockingWebSocket(Socket socket, String documentId, String extraHeaders) throws IOException {
        this.socket = socket;
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        sendRaw(createHandshake(documentId, "lattice.v9, lattice.v1", extraHeaders)
                .getBytes(StandardCharsets.US_ASCII));
        // The key and this value are the example of RFC 6455.
        assertThat(readResponseHead(input))
                .startsWith("HTTP/1.1 101")
                .contains("s3pPLMBiTxaQ9kYGzzhZRbK+xOo=", "Protocol: lattice.v1");
    }

    static String readResponseHead(DataInputStream input) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) input.readUnsignedByte());
        }
        return head.toString();
    }

    /** Reads the rest of a frame after its first byte. */
    static byte[] readPayload(DataInputStream input) throws IOException {
        int lengthCode = input.readUnsignedByte();
        var payload = new byte
                [lengthCode < 126
                        ? lengthCode
                        : lengthCode == 126 ? input.readUnsignedShort() : (int) input.readLong()];
        input.readFully(payload);
        return payload;
    }

    static String createHandshake(String documentId, String protocols, String extraHeaders) {
        return "GET /v1/documents/" + documentId + "/stream HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\n"
                + "Connection: keep-alive, Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
                + "Sec-WebSocket-Protocol: " + protocols + "\r\n" + extraHeaders + "\r\n";
    }

    BlockingWebSocket open() throws IOException {
        sendMessage(new ClientMessage.Open(
                1, ServerFixture.createToken("*", Role.EDITOR, false), "client", 0, 0, new byte[0], false));
        readUntil(() -> received.getSeq() > 0);
        return this;
    }

    void sendMessage(ClientMessage message) throws IOException {
        sendFrame(FINAL_BINARY, message.toBytes());
    }

    void submitInsert(String text) throws IOException {
        sendMessage(new ClientMessage.Submit(1, 1, 0, DeltaCodec.encode(Delta.insertAt(0, text))));
    }

    void sendFrame(int firstByte, byte[] payload) throws IOException {
        sendHeader(firstByte, payload.length);
        sendRaw(payload);
    }

    /** The mask is zero, so the payload follows unchanged. */
    void sendHeader(int firstByte, long length) throws IOException {
        var header = new ByteWriter().writeByte(firstByte);
        if (length < 126) {
            header.writeByte(0x80 | (int) length);
        } else if (length <= 0xFFFF) {
            header.writeByte(0x80 | 126).writeByte((int) length >> 8).writeByte((int) length);
        } else {
            header.writeByte(0x80 | 127).writeInt64(length);
        }
        sendRaw(header.writeInt32(0).toByteArray());
    }

    void sendRaw(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    void readUntil(BooleanSupplier condition) throws IOException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("time past the timeout")
                    .isNegative();
            int firstByte = input.readUnsignedByte();
            byte[] payload = readPayload(input);
            if (firstByte == FINAL_BINARY) {
                received.addMessage(payload);
            } else {
                controlOpcodes.add(firstByte & 0xF);
            }
        }
    }

    void readUntilClosed() throws IOException {
        readUntil(() -> controlOpcodes.contains(FrameBuffer.CLOSE_OPCODE));
        assertThat(input.read()).isEqualTo(-1);
    }

    String readErrorCode() throws IOException {
        readUntilClosed();
        return received.getErrorCode();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
