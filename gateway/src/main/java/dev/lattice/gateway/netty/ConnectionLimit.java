package dev.lattice.gateway.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;

/** Counts client sockets against the process's limit on open files. Thread-safe. */
final class ConnectionLimit {
    private static final long MIN_RESERVED_FILES = 32;

    private final long maxConnections;
    private final AtomicLong connectionCount = new AtomicLong();

    ConnectionLimit(long maxConnections) {
        this.maxConnections = maxConnections;
    }

    /** Reserves the files that are open now, and 5% for links to sequencers and for refusing connections. */
    static ConnectionLimit createForProcess() {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            long maxFiles = system.getMaxFileDescriptorCount();
            return new ConnectionLimit(
                    maxFiles - system.getOpenFileDescriptorCount() - Math.max(MIN_RESERVED_FILES, maxFiles / 20));
        }
        return new ConnectionLimit(Long.MAX_VALUE);
    }

    boolean tryAddConnection() {
        return connectionCount.getAndUpdate(count -> count < maxConnections ? count + 1 : count) < maxConnections;
    }

    void removeConnection() {
        connectionCount.decrementAndGet();
    }

    /** Returns false from 90% of the limit, so that a load balancer stops sending clients while the gateway still accepts them. */
    boolean hasHeadroom() {
        return connectionCount.get() < maxConnections - maxConnections / 10;
    }
}
