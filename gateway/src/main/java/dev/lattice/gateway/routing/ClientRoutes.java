package dev.lattice.gateway.routing;

import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.GatewayIdentity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients which gateway suits their document. Its <em>pool</em> is the healthy gateways of its owner's cell, which
 * every gateway ranks alike. Its first few clients share the first, later ones spread over the pool, and those of a large
 * room over all cells. Any gateway serves any document, so a wrong route costs only time.
 */
public final class ClientRoutes {
    /** With more clients of a document on one gateway, busy documents would load the gateways unevenly. */
    static final int MAX_SHARING_CLIENT_COUNT = 8;

    /** Beyond this on its first gateway, a room spreads over all cells. A few such rooms would overload one cell. */
    static final int MAX_POOLED_CLIENT_COUNT = 12;

    /** Each costs the room's owner a packet per commit. */
    private static final int MAX_ROOM_GATEWAY_COUNT = 48;

    private final ShardRouter router;
    private final HealthMonitor health;
    private final GatewayIdentity identity;
    private final Supplier<RandomGenerator> getRandom;

    public ClientRoutes(
            ShardRouter router, HealthMonitor health, GatewayIdentity identity, Supplier<RandomGenerator> getRandom) {
        this.router = router;
        this.health = health;
        this.identity = identity;
        this.getRandom = getRandom;
    }

    /** Returns the key of the document's routes, which changes when it moves to another cell, or 0 without an owner. */
    public int identifyPool(String documentId) {
        SequencerLink owner = findOwner(documentId);
        return owner == null ? 0 : computePoolKey(owner.getCell());
    }

    /**
     * Returns the route of one client, or null if there is no advice.
     *
     * @param routeKey the key of the route from which the client chose this gateway, or 0
     * @param clientCount the document's clients on this gateway, that one included
     */
    public ServerMessage.@Nullable Route findRoute(String documentId, int routeKey, int clientCount) {
        SequencerLink owner = findOwner(documentId);
        if (owner == null) {
            return null;
        }
        List<GatewayIdentity> pool = rankGateways(documentId, listCellGateways(owner));
        if (pool.isEmpty()) {
            return null;
        }
        int key = identifyPool(documentId);
        int rank = pool.indexOf(identity);
        boolean isCrowded = clientCount > MAX_SHARING_CLIENT_COUNT;
        GatewayIdentity target;
        if (rank == 0 && isCrowded) {
            // This gateway keeps its share of the clients that it spreads, so its own count tells the room's size.
            List<GatewayIdentity> candidates =
                    clientCount > MAX_POOLED_CLIENT_COUNT ? rankGateways(documentId, listGateways()) : pool;
            target = candidates.get(getRandom.get().nextInt(Math.min(candidates.size(), MAX_ROOM_GATEWAY_COUNT)));
        } else {
            target = routeKey == key || (rank >= 0 && isCrowded) ? identity : pool.get(0);
        }
        pool.remove(target);
        pool.add(0, target);
        return new ServerMessage.Route(
                !target.equals(identity),
                pool.stream().map(GatewayIdentity::url).toList(),
                key);
    }

    /** Keeps the lowest bit, in which the hashes of consecutively numbered cells differ. */
    static int computePoolKey(String cell) {
        return Math.max(1, cell.hashCode() & Integer.MAX_VALUE);
    }

    private @Nullable SequencerLink findOwner(String documentId) {
        return identity.url().isEmpty() ? null : router.getServingLink(router.getShard(documentId));
    }

    private List<GatewayIdentity> listCellGateways(SequencerLink owner) {
        return listGateways().stream()
                .filter(gateway -> gateway.cell().equals(owner.getCell()))
                .toList();
    }

    private List<GatewayIdentity> listGateways() {
        return health.listHealthyGateways().stream()
                .filter(gateway -> !gateway.url().isEmpty())
                .toList();
    }

    private static List<GatewayIdentity> rankGateways(String documentId, List<GatewayIdentity> gateways) {
        var ranking = new ArrayList<>(gateways);
        ranking.sort(Comparator.comparingLong(gateway -> new SplittableRandom(((long) documentId.hashCode() << 32)
                        ^ gateway.gatewayId().hashCode())
                .nextLong()));
        return ranking;
    }
}
