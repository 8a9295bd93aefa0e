package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.OwnerMessage;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class DegradedServerTest {
    private static final String DIRECT_HANDSHAKE = BlockingWebSocket.createHandshake("deal", "lattice.v1", "");
    private static final String PROXIED_HANDSHAKE =
            BlockingWebSocket.createHandshake("deal", "lattice.v1", "X-Forwarded-For: 192.0.2.1\r\n");

    @Test
    void failsReadinessButCompletesHandshakesOfLastResort() throws IOException {
        try (var fixture = new ServerFixture(config -> {})) {
            assertThat(readStatusLine(fixture, PROXIED_HANDSHAKE)).isEqualTo("HTTP/1.1 101");

            var gateways = List.of(new GatewayIdentity("gateway"), new GatewayIdentity("peer"));
            fixture.runOnSequencer(sequencer -> sequencer.broadcast(new OwnerMessage.Gateways(gateways, List.of())));
            ServerFixture.waitUntil(() -> {
                fixture.runOnSequencer(sequencer -> sequencer.broadcastProbe(List.of("gateway")));
                return fixture.getGauge("degraded") == 1 && !fixture.server.isReady();
            });

            assertThat(readStatusLine(fixture, "GET /readyz HTTP/1.1\r\nHost: gateway\r\n\r\n"))
                    .isEqualTo("HTTP/1.1 503");
            assertThat(readStatusLine(fixture, PROXIED_HANDSHAKE)).isEqualTo("HTTP/1.1 101");
            assertThat(readStatusLine(fixture, DIRECT_HANDSHAKE)).isEqualTo("HTTP/1.1 101");
        }
    }

    /** Returns the version and the status code. */
    private static String readStatusLine(ServerFixture fixture, String request) throws IOException {
        try (Socket socket = fixture.connectSocket()) {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
        }
    }
}
