package dev.lattice.runtime.netty;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Consecutive loopback ports, reserved for a temporary cluster.
 *
 * <p>A node's port is unbound while the node starts or is down, so probing alone would let two clusters choose the same
 * ports. The holder of a range therefore listens on its last port, which no node uses, and the kernel releases it when
 * the holder exits. web/test-support and conformance/ follow the same convention. All ranges lie below Linux's ephemeral
 * ports, which outgoing connections take.
 */
public final class PortRange implements AutoCloseable {
    public static final int PORT_COUNT = 200;

    private static final String HOST = "127.0.0.1";
    private static final int MIN_PORT = 20_000;
    private static final int RANGE_COUNT = 60;

    private final ServerSocket lockSocket;

    private PortRange(ServerSocket lockSocket) {
        this.lockSocket = lockSocket;
    }

    /** Reserves a range whose ports are all free. */
    public static PortRange reserveRange() {
        int firstIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
        for (int index = firstIndex; index < firstIndex + RANGE_COUNT; index++) {
            int basePort = MIN_PORT + (index % RANGE_COUNT) * PORT_COUNT;
            int lockPort = basePort + PORT_COUNT - 1;
            PortRange range;
            try {
                range = new PortRange(bindPort(HOST, lockPort));
            } catch (IOException exception) {
                continue;
            }
            if (IntStream.range(basePort, lockPort).allMatch(PortRange::isPortFree)) {
                return range;
            }
            range.close();
        }
        throw new IllegalStateException("No range of %d free ports between %d and %d"
                .formatted(PORT_COUNT, MIN_PORT, MIN_PORT + RANGE_COUNT * PORT_COUNT));
    }

    public static boolean isPortFree(int port) {
        return isPortFree(HOST, port);
    }

    public static boolean isPortFree(String host, int port) {
        try (var unused = bindPort(host, port)) {
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    public int getBasePort() {
        return lockSocket.getLocalPort() - (PORT_COUNT - 1);
    }

    @Override
    public void close() {
        try {
            lockSocket.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static ServerSocket bindPort(String host, int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getByName(host));
    }
}
