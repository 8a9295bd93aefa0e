package dev.lattice.loadgen.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.runtime.netty.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Asserts only lower bounds of times, which no load can break. */
@EnabledOnOs(OS.LINUX)
class SiteRelayTest {
    private static final int ROUND_TRIP_MILLIS = 40;
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final int SILENCE_MILLIS = 300;

    private final PortRange ports = PortRange.reserveRange();
    private final ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    private final InetSocketAddress relayAddress =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort());
    private final SiteRelay relay = new SiteRelay();

    SiteRelayTest() throws IOException {
        listener.setSoTimeout(TIMEOUT_MILLIS);
        relay.addRoute(new SiteRelay.Route(
                "a", "b", ROUND_TRIP_MILLIS, relayAddress, (InetSocketAddress) listener.getLocalSocketAddress()));
    }

    @AfterEach
    void closeSockets() throws IOException {
        relay.close();
        listener.close();
        ports.close();
    }

    @Test
    void delaysHandshakeAndEachDirection() throws IOException {
        long startNanos = System.nanoTime();
        try (Socket client = connectClient();
                Socket server = acceptClient()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
                    .isGreaterThanOrEqualTo(ROUND_TRIP_MILLIS);
            assertThat(measureTransferMillis(client, server)).isGreaterThanOrEqualTo(ROUND_TRIP_MILLIS / 2);
            assertThat(measureTransferMillis(server, client)).isGreaterThanOrEqualTo(ROUND_TRIP_MILLIS / 2);

            relay.getLinks().setFaults(List.of(new LinkFault("b", "a", false, 100)));
            assertThat(measureTransferMillis(server, client)).isGreaterThanOrEqualTo(100 + ROUND_TRIP_MILLIS / 2);
        }
    }

    @Test
    void deliversSeveralWindowsInOrderBeforeTheClose() throws IOException, InterruptedException, ExecutionException {
        byte[] expectedBytes = new byte[20 << 20];
        new Random(1).nextBytes(expectedBytes);
        var sender = new FutureTask<>(() -> {
            try (Socket client = connectClient()) {
                client.getOutputStream().write(expectedBytes);
            }
            return true;
        });
        new Thread(sender).start();

        try (Socket server = acceptClient()) {
            assertThat(server.getInputStream().readAllBytes()).isEqualTo(expectedBytes);
        }
        sender.get();
        assertThat(relay.getLinks().formatMetrics())
                .contains(SiteRelay.BYTES_METRIC + "{link=\"sites\",source=\"a\",destination=\"b\"} "
                        + expectedBytes.length);
    }

    @Test
    void holdsOnlyTheCutDirectionUntilItReturns() throws IOException {
        try (Socket client = connectClient();
                Socket server = acceptClient()) {
            relay.getLinks().setFaults(List.of(new LinkFault("a", "b", true, 0)));
            client.getOutputStream().write(7);
            measureTransferMillis(server, client);
            server.setSoTimeout(SILENCE_MILLIS);
            assertThatThrownBy(() -> server.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            relay.getLinks().setFaults(List.of());
            server.setSoTimeout(TIMEOUT_MILLIS);
            assertThat(server.getInputStream().read()).isEqualTo(7);
        }
    }

    @Test
    void completesNoHandshakeWhileEitherDirectionIsCut() throws IOException {
        relay.getLinks().setFaults(List.of(new LinkFault("b", "a", true, 0)));
        try (Socket client = connectClient()) {
            listener.setSoTimeout(SILENCE_MILLIS);
            assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);

            relay.getLinks().setFaults(List.of());
            listener.setSoTimeout(TIMEOUT_MILLIS);
            try (Socket server = acceptClient()) {
                measureTransferMillis(client, server);
            }
        }
    }

    @Test
    void closesConnectionThatTheTargetRefuses() throws IOException {
        listener.close();
        try (Socket client = connectClient()) {
            assertThat(client.getInputStream().read()).isEqualTo(-1);
        }
    }

    private static long measureTransferMillis(Socket sender, Socket receiver) throws IOException {
        long startNanos = System.nanoTime();
        sender.getOutputStream().write(1);
        assertThat(receiver.getInputStream().read()).isEqualTo(1);
        return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    }

    private Socket connectClient() throws IOException {
        var socket = new Socket(relayAddress.getAddress(), relayAddress.getPort());
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }

    private Socket acceptClient() throws IOException {
        Socket socket = listener.accept();
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }
}
