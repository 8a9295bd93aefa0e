package dev.lattice.gateway.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Role;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The timeout of an HTTP exchange measures progress. */
class SlowTransferTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(6);
    private static final int PART_COUNT = 70;

    private final ServerFixture fixture = new ServerFixture(
            config -> config.exchangeTimeout(TIMEOUT).metricsSupplier(() -> "x".repeat(PART_COUNT << 20)));

    @AfterEach
    void stopServer() {
        fixture.close();
    }

    @Test
    void uploadOutlastsTimeout() throws Exception {
        try (Socket socket = startCreation(PART_COUNT * 1000 + 2)) {
            for (int index = 0; index < PART_COUNT; index++) {
                writeText(socket, " ".repeat(1000));
                Thread.sleep(100);
            }
            writeText(socket, "{}");

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 201");
        }
    }

    @Test
    void uploadThatStallsAfterFastStartIsClosed() throws IOException {
        try (Socket socket = startCreation(1_000_000)) {
            writeText(socket, " ".repeat(900_000));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void downloadOutlastsTimeout() throws Exception {
        try (Socket socket = fixture.connectSocket()) {
            socket.setReceiveBufferSize(1 << 16);
            writeText(socket, "GET /metrics HTTP/1.1\r\n\r\n");

            for (int index = 0; index < PART_COUNT; index++) {
                assertThat(socket.getInputStream().readNBytes(1 << 20).length).isEqualTo(1 << 20);
                Thread.sleep(120);
            }
        }
    }

    private Socket startCreation(int bodyBytes) throws IOException {
        Socket socket = fixture.connectSocket();
        writeText(
                socket,
                "PUT /v1/documents/deal HTTP/1.1\r\nConnection: close\r\nContent-Length: " + bodyBytes
                        + "\r\nAuthorization: Bearer " + ServerFixture.createToken("*", Role.ADMIN, false)
                        + "\r\n\r\n");
        return socket;
    }

    private static void writeText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }
}
