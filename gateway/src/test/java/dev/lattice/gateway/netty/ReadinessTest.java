package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.TokenVerifier;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    @Test
    void isNotReadyNearItsLimitOnConnectionsButStillServesThem() throws IOException {
        var sockets = new ArrayList<Socket>();
        try (var fixture = new ServerFixture(new ConnectionLimit(20))) {
            while (sockets.size() < 18) {
                sockets.add(fixture.connectSocket());
            }
            try (Socket probe = fixture.connectSocket()) {
                probe.getOutputStream().write("GET /readyz HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(probe.getInputStream())
                        .asString(StandardCharsets.UTF_8)
                        .startsWith("HTTP/1.1 503");
            }
            for (Socket socket : sockets) {
                socket.close();
            }
            ServerFixture.waitUntil(fixture.server::isReady);
        }
    }

    @Test
    void isReadyOnlyWithTokenKeys() {
        var hasKeys = new AtomicBoolean(true);
        var verifier = new TokenVerifier() {
            @Override
            public Grant verifyToken(String token) {
                throw new UnsupportedOperationException("This test sends no token");
            }

            @Override
            public boolean hasKeys() {
                return hasKeys.get();
            }
        };
        try (var fixture = new ServerFixture(verifier, config -> {})) {
            hasKeys.set(false);
            ServerFixture.waitUntil(() -> !fixture.server.isReady());
            hasKeys.set(true);
            ServerFixture.waitUntil(fixture.server::isReady);
        }
    }
}
