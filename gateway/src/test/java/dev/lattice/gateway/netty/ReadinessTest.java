package dev.lattice.gateway.netty;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.TokenVerifier;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReadinessTest {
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
