package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.gateway.FakeSequencer;
import dev.lattice.gateway.FakeStore;
import dev.lattice.gateway.auth.JwtVerifier;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.auth.TokenIssuer;
import dev.lattice.gateway.auth.TokenVerifier;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.link.NodeAddress;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyNetwork;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A real gateway and one fake sequencer on loopback. */
final class ServerFixture implements AutoCloseable {
    private static final byte[] SECRET = new byte[32];
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    final GatewayServer server;
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final FakeStore store = new FakeStore();
    private final NettyEventLoop sequencerLoop = new NettyEventLoop("fake-sequencer");
    private final FakeSequencer sequencer;

    ServerFixture(Consumer<GatewayConfig.Builder> configure) {
        this(JwtVerifier.forSecret(SECRET, "issuer", "audience"), configure);
    }

    ServerFixture(TokenVerifier verifier, Consumer<GatewayConfig.Builder> configure) {
        this(verifier, configure, ConnectionLimit.createForProcess());
    }

    ServerFixture(ConnectionLimit connectionLimit) {
        this(JwtVerifier.forSecret(SECRET, "issuer", "audience"), config -> {}, connectionLimit);
    }

    private ServerFixture(
            TokenVerifier verifier, Consumer<GatewayConfig.Builder> configure, ConnectionLimit connectionLimit) {
        var network = new NettyNetwork(sequencerLoop, null);
        String address = "127.0.0.1:" + network.bind("127.0.0.1", 0);
        sequencer = CompletableFuture.supplyAsync(
                        () -> {
                            var owner = new FakeSequencer(
                                    sequencerLoop, network, "s1", List.of(new NodeAddress("s1", address)), store);
                            owner.announceOwner(1, "s1");
                            return owner;
                        },
                        sequencerLoop::execute)
                .join();
        GatewayConfig.Builder config = GatewayConfig.builder(
                "gateway",
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                List.of(address),
                verifier,
                SECRET);
        configure.accept(config);
        server = GatewayServer.start(config.build(), registry, connectionLimit);
        waitUntil(server::isReady);
    }

    static String createToken(String documentId, Role role, boolean history) {
        return new TokenIssuer(SECRET, "issuer", "audience")
                .issueToken("alice", "Alice", documentId, role, history, Duration.ofHours(1));
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("time past the timeout")
                    .isNegative();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    Socket connectSocket() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    void createDocument(String documentId, String text) {
        runOnSequencer(owner -> store.createDocument(documentId, Delta.insertAt(0, text)));
    }

    void runOnSequencer(Consumer<FakeSequencer> action) {
        CompletableFuture.runAsync(() -> action.accept(sequencer), sequencerLoop::execute)
                .join();
    }

    double getGauge(String name) {
        return registry.get("lattice.gateway." + name).gauge().value();
    }

    @Override
    public void close() {
        server.close();
        sequencerLoop.close();
    }
}
