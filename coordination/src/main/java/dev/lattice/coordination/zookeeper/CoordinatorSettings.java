package dev.lattice.coordination.zookeeper;

import dev.lattice.coordination.placement.PlacementSettings;
import java.net.InetAddress;
import java.nio.file.Path;

/**
 * The configuration of one coordinator.
 *
 * @param address this member's {@code host:port} as written in {@code ensemble}; it binds only to that host
 */
public record CoordinatorSettings(Ensemble ensemble, String address, Path dataDirectory, PlacementSettings placement) {
    public CoordinatorSettings {
        InetAddress bindAddress =
                ensemble.getMember(address).resolveClientAddress().getAddress();
        if (bindAddress == null) {
            throw new IllegalArgumentException("Cannot resolve the host of coordinator address=" + address);
        }
        if (ensemble.credentials() == null && !bindAddress.isLoopbackAddress()) {
            throw new IllegalArgumentException(
                    "Coordinator address=" + address + " is not a loopback address, so it needs cluster credentials");
        }
    }
}
