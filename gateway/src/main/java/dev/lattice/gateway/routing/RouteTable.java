package dev.lattice.gateway.routing;

import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.link.ShardRoute;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each shard's owner, merged from the shard maps of all sequencers. */
final class RouteTable {
    private static final class Route {
        long servingEpoch = -1;
        boolean epochStartSeen;

        @Nullable
        SequencerLink servingLink;

        /** Stays set when the link closes. */
        @Nullable
        SequencerLink lastServingLink;
    }

    private final List<Route> routes;

    RouteTable(int shardCount) {
        routes = Stream.generate(Route::new).limit(shardCount).toList();
    }

    int getShardCount() {
        return routes.size();
    }

    /** Returns the link to the owner with the highest epoch that has been seen serving, if it still serves. */
    @Nullable
    SequencerLink getServingLink(int shard) {
        return routes.get(shard).servingLink;
    }

    /** Returns whether the last known owner has been silent for {@code durationNanos}, without a successor. */
    boolean isOwnerSilentFor(int shard, long durationNanos) {
        SequencerLink link = routes.get(shard).lastServingLink;
        return link != null && link.isSilentFor(durationNanos);
    }

    boolean hasSeenEpochStart(int shard) {
        return getServingLink(shard) != null && routes.get(shard).epochStartSeen;
    }

    /** Merges {@code update}, and returns whether the shard's serving link or epoch changed. */
    boolean applyRoute(SequencerLink source, ShardRoute update) {
        if (update.shard() >= routes.size()) {
            throw new MalformedDataException(
                    "Route for shard=" + update.shard() + " exceeds shardCount=" + routes.size());
        }
        Route route = routes.get(update.shard());
        if (!update.serving()) {
            return clearRoute(update.shard(), source);
        }
        if (update.epoch() < route.servingEpoch
                || (update.epoch() == route.servingEpoch && route.servingLink != null)) {
            return false;
        }
        route.epochStartSeen = update.epoch() > route.servingEpoch && !source.isReadingFirstMap();
        route.servingEpoch = update.epoch();
        route.servingLink = source;
        route.lastServingLink = source;
        return true;
    }

    /** Returns whether {@code link} served the shard until now. */
    boolean clearRoute(int shard, SequencerLink link) {
        Route route = routes.get(shard);
        if (route.servingLink != link) {
            return false;
        }
        route.servingLink = null;
        return true;
    }

    int countReachableShards() {
        return (int) routes.stream()
                .filter(route -> route.servingLink != null && route.servingLink.isResponsive())
                .count();
    }
}
