package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.DeltaCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebSocketServerTest {
    private static final String DOCUMENT = "deal-42";

    private final ServerFixture fixture = new ServerFixture(config -> config.eventLoopCount(2));

    /** Sends something invalid. */
    private interface BadInput {
        void sendTo(BlockingWebSocket client) throws IOException;
    }

    @BeforeEach
    void createDocument() {
        fixture.createDocument(DOCUMENT, "hello\n");
    }

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void deliversEditsOfEveryFrameSizeAcrossEventLoops() throws IOException {
        try (var alice = connect().open();
                var bob = connect().open()) {
            var expectedText = new StringBuilder("hello\n");
            for (int length : new int[] {1, 100, 200, 65_400, 70_000, 200_000, 2_000_000}) {
                String text = "é".repeat(length / 2) + "x";
                long expectedSeq = bob.received.getSeq() + 1;
                alice.submitInsert(text);
                expectedText.insert(0, text);
                bob.readUntil(() -> bob.received.getSeq() == expectedSeq);
            }
            try (var carol = connect().open()) {
                assertThat(carol.received.getText()).isEqualTo(expectedText.toString());
            }
            assertThat(bob.received.getText()).isEqualTo(expectedText.toString());
        }
    }

    @Test
    void announcesShorterHeartbeatIntervalBehindProxy() throws IOException {
        try (var client =
                new BlockingWebSocket(fixture.connectSocket(), DOCUMENT, "x-forwarded-for: 192.0.2.1\r\n").open()) {
            client.readUntil(
                    () -> !client.received.getAll(ServerMessage.Heartbeat.class).isEmpty());

            assertThat(client.received.getLast(ServerMessage.Heartbeat.class).intervalMillis())
                    .isEqualTo(1_800);
        }
    }

    @Test
    void stalledReaderDelaysNobodyAndReceivesEveryEntry() throws IOException {
        try (var stalled = connect().open();
                var otherLoopReader = connect().open();
                var sameLoopReader = connect().open()) {
            for (int count = 1; count <= 1_000; count++) {
                long expectedSeq = 1 + 2L * count;
                fixture.runOnSequencer(owner -> {
                    owner.commitInsert(DOCUMENT, expectedSeq + "x".repeat(20_000));
                    owner.commitEdit(DOCUMENT, Delta.deleteAt(4, 19_990));
                });
                sameLoopReader.readUntil(() -> sameLoopReader.received.getSeq() == expectedSeq);
                otherLoopReader.readUntil(() -> otherLoopReader.received.getSeq() == expectedSeq);
            }
            assertThat(fixture.getGauge("readers.lagging")).isEqualTo(1);

            stalled.readUntil(() -> stalled.received.getSeq() == 2_001);

            assertThat(stalled.received.getText()).isEqualTo(sameLoopReader.received.getText());
        }
    }

    @Test
    void acceptsFragmentsAnswersPingAndCompletesCloseHandshake() throws IOException {
        try (var client = connect().open()) {
            byte[] message = new ClientMessage.Submit(1, 1, 0, DeltaCodec.encode(Delta.insertAt(0, "x"))).toBytes();
            client.sendFrame(0x02, Arrays.copyOf(message, 3));
            client.sendFrame(0x89, new byte[0]);
            client.sendFrame(0x80, Arrays.copyOfRange(message, 3, message.length));
            client.readUntil(() -> client.received.getSeq() == 2);
            client.sendFrame(0x88, new byte[0]);
            client.readUntilClosed();

            assertThat(client.controlOpcodes).containsExactly(FrameBuffer.PONG_OPCODE, FrameBuffer.CLOSE_OPCODE);
        }
        ServerFixture.waitUntil(() -> fixture.getGauge("connections") == 0);
    }

    @Test
    void answersBadInputWithItsCodeAndDisturbsNobody() throws IOException {
        try (var bystander = connect().open()) {
            assertRefused(client -> client.sendFrame(0x81, new byte[] {'{'}), "malformed_request");
            assertRefused(client -> client.sendFrame(0x82, new byte[] {99, 0}), "malformed_request");
            assertRefused(client -> client.sendRaw(new byte[] {(byte) 0x82, 1, 0}), "malformed_request");
            assertRefused(client -> client.sendFrame(0x80, new byte[1]), "malformed_request");
            assertRefused(client -> client.sendFrame(0x82, new byte[1 << 20]), "request_too_large");
            assertRefused(
                    client -> client.sendMessage(new ClientMessage.Open(1, "wrong", "a", 0, 0, new byte[0], false)),
                    "invalid_token");
            assertRefused(client -> client.open().sendHeader(0x82, 1L << 40), "edit_too_large");
            assertRefused(client -> client.open().sendFrame(0x82, new byte[20 << 20]), "edit_too_large");
            assertRefused(
                    client -> client.open()
                            .sendMessage(new ClientMessage.Submit(1, 1, 0, new byte[Limits.MAX_EDIT_BYTES + 1])),
                    "edit_too_large");
            assertRefused(
                    client -> {
                        for (int count = 0; count < 100; count++) {
                            client.sendFrame(count == 0 ? 0x02 : 0x00, new byte[1_000]);
                            client.sendFrame(0x8A, new byte[0]);
                        }
                    },
                    "request_too_large");

            bystander.submitInsert("x");
            bystander.readUntil(() -> bystander.received.getSeq() == 2);
            assertThat(bystander.received.getText()).isEqualTo("xhello\n");
        }
    }

    @Test
    void drainSendsMoveAndStopsOnceClientHasLeft() throws Exception {
        CompletableFuture<?> stop;
        try (var client = connect().open()) {
            stop = CompletableFuture.runAsync(fixture.server::drainAndStop);
            client.readUntil(() -> client.received.messages.contains(new ServerMessage.Move()));
            assertThat(fixture.server.isReady()).isFalse();
        }
        assertThat(stop).succeedsWithin(Duration.ofSeconds(20));
    }

    @Test
    void servesLargeDocumentOverTls(@TempDir Path directory) throws Exception {
        KeyStore keys = generateKeyStore(directory);
        Path certificate = writePem(
                directory.resolve("certificate.pem"),
                "CERTIFICATE",
                keys.getCertificate("gateway").getEncoded());
        Path key = writePem(
                directory.resolve("key.pem"),
                "PRIVATE KEY",
                keys.getKey("gateway", "password".toCharArray()).getEncoded());
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(keys);
        var context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);

        try (var secure = new ServerFixture(config -> config.tls(certificate, key))) {
            String text = "x".repeat(10_000_000) + "\n";
            secure.createDocument(DOCUMENT, text);
            secure.runOnSequencer(owner -> owner.contentExecutor = ForkJoinPool.commonPool());
            String host = InetAddress.getLoopbackAddress().getHostAddress();
            try (var client = new BlockingWebSocket(
                    context.getSocketFactory()
                            .createSocket(secure.connectSocket(), host, secure.server.getPort(), true),
                    DOCUMENT)) {
                client.open().submitInsert("y");
                client.readUntil(() -> client.received.getSeq() == 2);
                assertThat(client.received.getText().equals("y" + text)).isTrue();
                // The client does not read meanwhile, so the socket takes only a part of some record.
                for (int count = 0; count < 20_000 && secure.getGauge("readers.lagging") == 0; count++) {
                    secure.runOnSequencer(owner -> owner.commitInsert(DOCUMENT, "z".repeat(250)));
                }
                secure.runOnSequencer(owner -> owner.commitInsert(DOCUMENT, "end"));
                client.readUntil(() -> new String(
                                client.received.entries.get(client.received.entries.size() - 1),
                                StandardCharsets.ISO_8859_1)
                        .endsWith("end"));
                client.sendFrame(0x81, new byte[0]);
                assertThat(client.readErrorCode()).isEqualTo("malformed_request");
            }
        }
    }

    private BlockingWebSocket connect() throws IOException {
        return new BlockingWebSocket(fixture.connectSocket(), DOCUMENT);
    }

    private void assertRefused(BadInput input, String expectedCode) throws IOException {
        try (var client = connect()) {
            input.sendTo(client);
            assertThat(client.readErrorCode()).isEqualTo(expectedCode);
        }
    }

    private static KeyStore generateKeyStore(Path directory) throws Exception {
        Path file = directory.resolve("keys.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-alias",
                        "gateway",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=localhost",
                        "-storepass",
                        "password",
                        "-keystore",
                        file.toString())
                .start();
        assertThat(keytool.waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), "password".toCharArray());
    }

    private static Path writePem(Path file, String label, byte[] content) throws IOException {
        return Files.writeString(
                file,
                "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label));
    }
}
