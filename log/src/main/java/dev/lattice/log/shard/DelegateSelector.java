package dev.lattice.log.shard;

import dev.lattice.log.transport.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Chooses the delegates of a shard. A commit needs all of them, and a takeover any one. */
final class DelegateSelector {
    private static final int MAX_DELEGATE_COUNT = 2;

    private DelegateSelector() {}

    /** Returns no delegates if the loss of one zone would take an in-sync replica and all delegates with it. */
    static List<Peer> selectDelegates(ShardServices services, List<String> inSyncIds, Set<String> excludedIds) {
        String nodeId = services.context().getNodeId();
        Set<String> inSyncZones = inSyncIds.stream()
                .map(id -> id.equals(nodeId)
                        ? services.context().environment().zone()
                        : services.network().getPeer(id).getZone())
                .collect(Collectors.toSet());
        // The absent replica's zone may be failing as a whole. Within a zone, all shards of an owner prefer one peer,
        // so
        // that they share its frames and syncs.
        List<Peer> candidates = services.network().listPeers().stream()
                .filter(peer -> peer.isEligibleOwner() && !excludedIds.contains(peer.getNodeId()))
                .sorted(Comparator.comparing((Peer peer) -> !inSyncZones.contains(peer.getZone()))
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
}
