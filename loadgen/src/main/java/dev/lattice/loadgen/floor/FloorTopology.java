package dev.lattice.loadgen.floor;

import java.net.InetSocketAddress;
import java.util.List;

/** The relays of a floor run. Each three consecutive owners are a cell, with an equal, consecutive share of the gateways. */
public record FloorTopology(List<InetSocketAddress> owners, List<InetSocketAddress> gateways) {
    static final int CELL_SIZE = 3;

    private static final int SHARING_CLIENT_COUNT = 8;
    private static final int POOLED_CLIENTS_PER_GATEWAY = 4;
    private static final int MAX_ROOM_GATEWAY_COUNT = 48;

    public FloorTopology {
        if (owners.isEmpty() || owners.size() % CELL_SIZE != 0 || gateways.size() < owners.size() / CELL_SIZE) {
            throw new IllegalArgumentException(
                    "ownerCount=%d must be a positive multiple of 3, and gatewayCount=%d at least a third of it"
                            .formatted(owners.size(), gateways.size()));
        }
    }

    int selectOwnerIndex(long documentKey) {
        return Math.floorMod(documentKey, owners.size());
    }

    /** A document's first clients share one gateway of its cell, the next spread over the cell, and the rest over all cells. */
    InetSocketAddress selectGateway(long documentKey, int clientIndex) {
        int cellCount = owners.size() / CELL_SIZE;
        int cellIndex = selectOwnerIndex(documentKey) / CELL_SIZE;
        int poolStart = cellIndex * gateways.size() / cellCount;
        int poolSize = (cellIndex + 1) * gateways.size() / cellCount - poolStart;
        int hash = (int) (documentKey >>> 40);
        int spreadIndex = Math.max(0, clientIndex - SHARING_CLIENT_COUNT + 1);
        return spreadIndex <= POOLED_CLIENTS_PER_GATEWAY * poolSize
                ? gateways.get(poolStart + (hash + spreadIndex) % poolSize)
                : gateways.get(
                        (hash + spreadIndex % Math.min(gateways.size(), MAX_ROOM_GATEWAY_COUNT)) % gateways.size());
    }

    static String formatAddress(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }
}
