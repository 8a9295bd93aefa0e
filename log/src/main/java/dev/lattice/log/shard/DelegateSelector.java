package dev.lattice.log.shard;

import dev.lattice.log.transport.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the delegates of a shard. A commit needs all of them, and a takeover any one. */
final class DelegateSelector {
    private static final int MAX_DELEGATE_COUNT = 2;

    /** A peer is slow if its mean queueing delay exceeds this, plus twice that of another candidate in its zone. */
    private static final long SLOW_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private DelegateSelector() {}

    /** Returns whether a candidate in the zone of {@code peer} answers much sooner. */
    static boolean isSlow(ShardServices services, Peer peer, Set<String> excludedIds) {
        long excessNanos = peer.getMeanQueueingNanos() - SLOW_QUEUEING_NANOS;
        return excessNanos > 0
                && streamCandidates(services, excludedIds)
                        .anyMatch(other -> other.getZone().equals(peer.getZone())
                                && 2 * other.getMeanQueueingNanos() < excessNanos);
    }

    /** Returns no delegates if the loss of one zone would take an in-sync replica and all delegates with it. */
    static List<Peer> selectDelegates(ShardServices services, List<String> inSyncIds, Set<String> excludedIds) {
        String nodeId = services.context().getNodeId();
        Set<String> inSyncZones = inSyncIds.stream()
                .map(id -> id.equals(nodeId)
                        ? services.context().environment().zone()
                        : services.network().getPeer(id).getZone())
                .collect(Collectors.toSet());
        // The absent replica's zone may be failing as a whole.
        // Within a zone, all shards of an owner prefer one peer, so that they share its frames and syncs.
        List<Peer> candidates = streamCandidates(services, excludedIds)
                .sorted(Comparator.comparing((Peer peer) -> !inSyncZones.contains(peer.getZone()))
                        .thenComparing(peer -> isSlow(services, peer, excludedIds))
                        .thenComparing(peer -> Integer.reverse((nodeId + peer.getNodeId()).hashCode() * 0x9E3779B1)))
                .toList();
        var delegates = new ArrayList<Peer>();
        for (Peer candidate : candidates) {
            boolean sharesZone = inSyncZones.size() > 1
                    && delegates.stream()
                            .anyMatch(delegate -> delegate.getZone().equals(candidate.getZone()));
            if (!sharesZone && delegates.size() < MAX_DELEGATE_COUNT) {
                delegates.add(candidate);
            }
        }
        boolean failsWithReplica = delegates.size() == 1
                && inSyncZones.size() > 1
                && inSyncZones.contains(delegates.get(0).getZone());
        return failsWithReplica ? List.of() : delegates;
    }

    private static Stream<Peer> streamCandidates(ShardServices services, Set<String> excludedIds) {
        return services.network().listPeers().stream()
                .filter(peer -> peer.isEligibleOwner() && !excludedIds.contains(peer.getNodeId()));
    }
}
