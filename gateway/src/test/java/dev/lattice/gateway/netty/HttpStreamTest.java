package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.lattice.gateway.ReceivedStream;
import dev.lattice.gateway.auth.Role;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpStreamTest {
    private static final String DOCUMENT = "deal-42";

    // Each request has a connection of its own, so requests reach the stream's event loop and the others.
    private final ServerFixture fixture = new ServerFixture(config -> config.eventLoopCount(3));

    @BeforeEach
    void createDocument() {
        fixture.createDocument(DOCUMENT, "hello\n");
    }

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void drainServesStreamUntilItsClientHasLeft() throws IOException {
        CompletableFuture<?> stop;
        try (var client = new StreamClient().open()) {
            stop = CompletableFuture.runAsync(fixture.server::drainAndStop);
            while (!client.received.messages.contains(new ServerMessage.Move())) {
                assertThat(client.readFrame()).isTrue();
            }

            assertThatCode(() -> assertThat(client.post(1, createInsert("a")))
                            .startsWith("HTTP/1.1 204")
                            .doesNotContain("connection: close"))
                    .doesNotThrowAnyException();
            client.readThrough(2);
            assertThat(client.received.getText()).isEqualTo("ahello\n");
        }
        assertThat(stop).succeedsWithin(Duration.ofSeconds(20));
    }

    @Test
    void exchangesEditsOfEverySizeWithWebSocket() throws IOException {
        try (var alice = new StreamClient().open();
                var bob = new BlockingWebSocket(fixture.connectSocket(), DOCUMENT).open()) {
            var expectedText = new StringBuilder("hello\n");
            int requestIndex = 1;
            for (int length : new int[] {1, 200, 70_000, 2_000_000}) {
                String text = "é".repeat(length / 2) + "x";
                long expectedSeq = requestIndex + 1L;
                assertThat(alice.post(requestIndex++, createInsert(text))).startsWith("HTTP/1.1 204");
                expectedText.insert(0, text);
                bob.readUntil(() -> bob.received.getSeq() == expectedSeq);
                alice.readThrough(expectedSeq);
            }
            assertThat(alice.received.getText()).isEqualTo(expectedText.toString());
            assertThat(bob.received.getText()).isEqualTo(expectedText.toString());
        }
    }

    @Test
    void ignoresRepeatedRequestAndFailsAfterMissingOne() throws IOException {
        try (var client = new StreamClient().open()) {
            client.post(1, createInsert("a"));
            assertThat(client.post(1, createInsert("repeated"))).startsWith("HTTP/1.1 204");
            client.post(2, createInsert("b"));
            client.readThrough(3);
            assertThat(client.received.getText()).isEqualTo("bahello\n");

            client.post(4, createInsert("c"));
            assertThat(client.readErrorCode()).isEqualTo("malformed_request");
        }
    }

    @Test
    void refusesOtherKeyOtherRouteAndClosedStream() throws IOException {
        String key;
        try (var client = new StreamClient().open()) {
            key = client.key;
            assertThat(readRefusal("gateway", "x" + key, 1)).startsWith("HTTP/1.1 404");
            assertThat(readRefusal("other", key, 1)).startsWith("HTTP/1.1 421").contains("connection: close");
            assertThat(fixture.getGauge("http.streams")).isEqualTo(1);
        }
        ServerFixture.waitUntil(() -> fixture.getGauge("http.streams") + fixture.getGauge("connections") == 0);
        assertThat(readRefusal("gateway", key, 1)).startsWith("HTTP/1.1 404");
    }

    @Test
    void limitsBodiesLikeWebSocketMessages() throws IOException {
        int largeBytes = WebSocketHandler.MAX_UNAUTHENTICATED_BYTES + 1;
        try (var anonymous = new StreamClient();
                var oversized = new StreamClient().open();
                var concurrent = new StreamClient().open();
                var stalledRequest = fixture.connectSocket()) {
            assertThat(readRefusal("gateway", anonymous.key, largeBytes)).startsWith("HTTP/1.1 413");
            assertThat(readRefusal("gateway", oversized.key, WebSocketHandler.MAX_MESSAGE_BYTES + 1))
                    .startsWith("HTTP/1.1 413");

            sendHead(stalledRequest, "gateway", concurrent.key, largeBytes, "Expect: 100-continue\r\n");
            assertThat(readResponseHead(stalledRequest)).startsWith("HTTP/1.1 100");
            concurrent.post(1, createInsert("a"));
            assertThat(readRefusal("gateway", concurrent.key, largeBytes)).startsWith("HTTP/1.1 413");
        }
    }

    private static ClientMessage createInsert(String text) {
        return new ClientMessage.Submit(1, 1, 0, DeltaCodec.encode(Delta.insertAt(0, text)));
    }

    /** Sends only the head of a request, and returns the head of its response. */
    private String readRefusal(String route, String key, int bodyBytes) throws IOException {
        try (var socket = fixture.connectSocket()) {
            sendHead(socket, route, key, bodyBytes, "");
            return readResponseHead(socket);
        }
    }

    private static void sendHead(Socket socket, String route, String key, int bodyBytes, String extraHeaders)
            throws IOException {
        sendText(
                socket,
                "POST /v1/stream-messages?route=" + route + " HTTP/1.1\r\nAuthorization: Bearer " + key
                        + "\r\nContent-Length: " + bodyBytes + "\r\n" + extraHeaders + "\r\n");
    }

    private static void sendText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
    }

    private static String readResponseHead(Socket socket) throws IOException {
        return BlockingWebSocket.readResponseHead(new DataInputStream(socket.getInputStream()));
    }

    private final class StreamClient implements AutoCloseable {
        final ReceivedStream received = new ReceivedStream(0);
        final String key;
        private final String route;
        private final Socket socket = fixture.connectSocket();
        private final DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));

        StreamClient() throws IOException {
            sendText(socket, "POST /v1/documents/" + DOCUMENT + "/stream HTTP/1.1\r\nContent-Length: 0\r\n\r\n");
            assertThat(BlockingWebSocket.readResponseHead(input)).startsWith("HTTP/1.1 200");
            assertThat(input.readUnsignedByte()).isEqualTo(BlockingWebSocket.FINAL_BINARY);
            var greeting = new ByteReader(BlockingWebSocket.readPayload(input));
            key = greeting.readString();
            route = greeting.readString();
        }

        StreamClient open() throws IOException {
            String token = ServerFixture.createToken("*", Role.EDITOR, false);
            post(0, new ClientMessage.Open(1, token, "client", 0, 0, new byte[0], false));
            readThrough(1);
            return this;
        }

        String post(int requestIndex, ClientMessage message) throws IOException {
            byte[] body = new ByteWriter()
                    .writeVarint(requestIndex)
                    .writeRaw(message.toBytes())
                    .toByteArray();
            try (var request = fixture.connectSocket()) {
                sendHead(request, route, key, body.length, "");
                request.getOutputStream().write(body);
                return readResponseHead(request);
            }
        }

        void readThrough(long seq) throws IOException {
            while (received.getSeq() < seq) {
                assertThat(readFrame()).isTrue();
            }
        }

        String readErrorCode() throws IOException {
            boolean isOpen = true;
            while (isOpen) {
                isOpen = readFrame();
            }
            return received.getErrorCode();
        }

        /** Returns false at the closing frame. */
        private boolean readFrame() throws IOException {
            boolean isMessage = input.readUnsignedByte() == BlockingWebSocket.FINAL_BINARY;
            byte[] payload = BlockingWebSocket.readPayload(input);
            if (isMessage) {
                received.addMessage(payload);
            }
            return isMessage;
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
