package dev.lattice.loadgen.link;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Forwards TCP connections from a loopback port to one gateway, at limited rates, and injects faults into them. */
final class ThrottledRelay implements Closeable {
    /** One direction of a client's link. Relays that share it share its rate. */
    static final class Bandwidth {
        private final long bytesPerSecond;
        private long busyUntilNanos = System.nanoTime();

        Bandwidth(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        /** Returns how long {@code byteCount} more bytes take to pass. */
        synchronized long reserveNanos(int byteCount) {
            long nowNanos = System.nanoTime();
            // The tolerance keeps a late wakeup from lowering the rate.
            busyUntilNanos = Math.max(busyUntilNanos, nowNanos - WAKEUP_TOLERANCE_NANOS)
                    + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
            return busyUntilNanos - nowNanos;
        }
    }

    private static final int SEGMENT_BYTES = 1460;
    private static final long WAKEUP_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final InetSocketAddress gatewayAddress;
    private final Bandwidth uplink;
    private final Bandwidth downlink;
    private final ServerSocket serverSocket;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile boolean dropsUpstream;
    private volatile boolean dropsDownstream;
    private volatile long delayNanos;

    ThrottledRelay(InetSocketAddress gatewayAddress, Bandwidth uplink, Bandwidth downlink) throws IOException {
        this.gatewayAddress = gatewayAddress;
        this.uplink = uplink;
        this.downlink = downlink;
        serverSocket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        threads.execute(this::acceptConnections);
    }

    int getPort() {
        return serverSocket.getLocalPort();
    }

    /** Discards what clients send, and with {@code bothDirections} also what they would receive. Nothing is closed. */
    void dropTraffic(boolean bothDirections) {
        dropsUpstream = true;
        dropsDownstream = bothDirections;
    }

    /** Holds each segment this long, in each direction. */
    void delaySegments(Duration delay) {
        delayNanos = delay.toNanos();
    }

    /** Closes the open connections, and loses their bytes in transit. */
    void resetConnections() throws IOException {
        for (Socket socket : Set.copyOf(sockets)) {
            sockets.remove(socket);
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        serverSocket.close();
        resetConnections();
        threads.shutdownNow();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = serverSocket.accept();
                sockets.add(client);
                var gateway = new Socket(gatewayAddress.getAddress(), gatewayAddress.getPort());
                sockets.add(gateway);
                threads.execute(() -> forwardBytes(client, gateway, true));
                threads.execute(() -> forwardBytes(gateway, client, false));
            }
        } catch (IOException exception) {
            // The relay is closed, or its gateway is down. Its clients time out.
        }
    }

    private void forwardBytes(Socket source, Socket target, boolean isUpstream) {
        byte[] segment = new byte[SEGMENT_BYTES];
        try (source;
                target) {
            target.setTcpNoDelay(true);
            InputStream input = source.getInputStream();
            for (int length = input.read(segment); length > 0; length = input.read(segment)) {
                if (!(isUpstream ? dropsUpstream : dropsDownstream)) {
                    TimeUnit.NANOSECONDS.sleep(delayNanos + (isUpstream ? uplink : downlink).reserveNanos(length));
                    target.getOutputStream().write(segment, 0, length);
                }
            }
        } catch (IOException exception) {
            // Closing both sockets passes the failure on.
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
