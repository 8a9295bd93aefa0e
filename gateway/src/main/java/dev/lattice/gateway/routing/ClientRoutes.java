package dev.lattice.gateway.routing;

import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.link.GatewayIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    /** The key of a route that keeps a client outside its pool. It is not 0, so the client returns here after a restart. */
    public static final int PROVISIONAL_KEY = Integer.MAX_VALUE;

    /** With more clients of a document on one gateway, busy documents would load the gateways unevenly. */
    static final int MAX_SHARING_CLIENT_COUNT = 8;

    /** Beyond this on its first gateway, a room spreads over all cells. A few such rooms would overload one cell. */
    static final int MAX_POOLED_CLIENT_COUNT = 12;

    /** Each costs the room's owner a packet per commit. */
    private static final int MAX_ROOM_GATEWAY_COUNT = 48;

    /** After these a client tries its other configured URLs. */
    private static final int FALLBACK_COUNT = 4;

    private final ShardRouter router;
    private final GatewayHealth health;
    private final GatewayIdentity identity;
    private final Supplier<RandomGenerator> getRandom;

    public ClientRoutes(
            ShardRouter router, GatewayHealth health, GatewayIdentity identity, Supplier<RandomGenerator> getRandom) {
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

    /** Returns whether this gateway is on the minority side of a partition, and the document's owner on the other. */
    public boolean isCutOff(String documentId) {
        return router.isCutOff(router.getShard(documentId));
    }

    /** Returns whether another gateway might reach an owner of the document that this one does not. */
    public boolean mayMissOwner(String documentId) {
        return router.mayMissOwner(router.getShard(documentId));
    }

    public boolean isOwnerSilentFor(String documentId, long durationNanos) {
        return router.isOwnerSilentFor(router.getShard(documentId), durationNanos);
    }

    /**
     * Returns the route of one client, or null if there is no advice.
     *
     * @param routeKey the key of the route from which the client chose this gateway, or 0
     * @param clientCount the document's clients on this gateway, that one included
     * @param mayRedirect if false, a client that belongs elsewhere is kept, with {@link #PROVISIONAL_KEY}
     */
    public ServerMessage.@Nullable Route findRoute(
            String documentId, int routeKey, int clientCount, boolean mayRedirect) {
        SequencerLink owner = findOwner(documentId);
        if (owner == null) {
            return null;
        }
        List<GatewayIdentity> ranking = rankGateways(documentId);
        List<GatewayIdentity> pool = ranking.stream()
                .filter(gateway -> gateway.cell().equals(owner.getCell()))
                .toList();
        if (pool.isEmpty()) {
            return null;
        }
        int key = computePoolKey(owner.getCell());
        boolean isCrowded = clientCount > MAX_SHARING_CLIENT_COUNT;
        GatewayIdentity target;
        if (isSelf(pool.get(0)) && isCrowded) {
            // This gateway keeps its share of the clients that it spreads, so its own count tells the room's size.
            List<GatewayIdentity> candidates = clientCount > MAX_POOLED_CLIENT_COUNT ? ranking : pool;
            target = candidates.get(getRandom.get().nextInt(Math.min(candidates.size(), MAX_ROOM_GATEWAY_COUNT)));
        } else {
            target = routeKey == key || (isCrowded && pool.stream().anyMatch(this::isSelf)) ? identity : pool.get(0);
        }
        if (isSelf(target) || mayRedirect) {
            return createRoute(documentId, target, key);
        }
        return createRoute(documentId, identity, PROVISIONAL_KEY);
    }

    private ServerMessage.Route createRoute(String documentId, GatewayIdentity target, int key) {
        var urls = new ArrayList<>(List.of(target.url()));
        urls.addAll(listFallbackUrls(documentId, target));
        return new ServerMessage.Route(!isSelf(target), urls, key, false);
    }

    /** Returns the route that makes a client leave. A gateway that is cut off knows only its own side, and lists none. */
    public ServerMessage.Route createMoveRoute(String documentId) {
        return isCutOff(documentId)
                ? ServerMessage.Route.MOVE_ANYWHERE
                : new ServerMessage.Route(
                        false, listFallbackUrls(documentId, identity), identifyPool(documentId), true);
    }

    /** Keeps the lowest bit, in which the hashes of consecutively numbered cells differ. */
    static int computePoolKey(String cell) {
        return Math.min(PROVISIONAL_KEY - 1, Math.max(1, cell.hashCode() & Integer.MAX_VALUE));
    }

    private @Nullable SequencerLink findOwner(String documentId) {
        return identity.url().isEmpty() ? null : router.getServingLink(router.getShard(documentId));
    }

    /**
     * Returns where the clients of {@code target} go if it fails. Zones alternate, and so do its cell and the others,
     * because either can fail as a whole. Each gateway of a large room has its own order, which keeps the room spread.
     */
    private List<String> listFallbackUrls(String documentId, GatewayIdentity target) {
        List<GatewayIdentity> candidates = rankGateways(documentId + "/" + target.gatewayId());
        candidates.removeIf(gateway -> isSelf(gateway) || gateway.gatewayId().equals(target.gatewayId()));
        var useCountsByZone = new HashMap<String, Integer>(Map.of(target.zone(), 1));
        useCountsByZone.put(identity.zone(), 1);
        var urls = new ArrayList<String>();
        while (urls.size() < FALLBACK_COUNT && !candidates.isEmpty()) {
            boolean expectsSameCell = urls.size() % 2 == 0;
            GatewayIdentity next = Collections.min(
                    candidates,
                    Comparator.<GatewayIdentity>comparingInt(gateway -> useCountsByZone.getOrDefault(gateway.zone(), 0))
                            .thenComparing(gateway -> gateway.cell().equals(target.cell()) != expectsSameCell));
            candidates.remove(next);
            useCountsByZone.merge(next.zone(), 1, Integer::sum);
            urls.add(next.url());
        }
        return urls;
    }

    private boolean isSelf(GatewayIdentity gateway) {
        return gateway.gatewayId().equals(identity.gatewayId());
    }

    private List<GatewayIdentity> rankGateways(String seed) {
        var ranking = new ArrayList<>(health.listHealthyGateways());
        ranking.removeIf(gateway -> gateway.url().isEmpty());
        ranking.sort(Comparator.comparingLong(gateway -> new SplittableRandom(
                        ((long) seed.hashCode() << 32) ^ gateway.gatewayId().hashCode())
                .nextLong()));
        return ranking;
    }
}
