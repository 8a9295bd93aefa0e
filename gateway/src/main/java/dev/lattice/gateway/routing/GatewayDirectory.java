package dev.lattice.gateway.routing;

import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.OwnerMessage;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The live gateways according to one sequencer, which lists those that it observes and hears. */
final class GatewayDirectory {
    private final String cell;
    private final Map<String, GatewayIdentity> listedGateways = new HashMap<>();
    private final Set<String> removedIds = new HashSet<>();

    GatewayDirectory(String cell) {
        this.cell = cell;
    }

    /**
     * Returns the gateways that, in some cell, more sequencers list than have removed. A sequencer that has vanished with
     * a gateway still lists it, and one that has just started has neither listed nor removed it.
     */
    static SortedMap<String, GatewayIdentity> mergeDirectories(Collection<GatewayDirectory> directories) {
        record Tally(String cell, String gatewayId) {}
        var identities = new TreeMap<String, GatewayIdentity>();
        var balances = new HashMap<Tally, Integer>();
        for (GatewayDirectory directory : directories) {
            directory.listedGateways.forEach((gatewayId, identity) -> {
                identities.put(gatewayId, identity);
                balances.merge(new Tally(directory.cell, gatewayId), 1, Integer::sum);
            });
        }
        for (GatewayDirectory directory : directories) {
            directory.removedIds.retainAll(identities.keySet());
            directory.removedIds.forEach(
                    gatewayId -> balances.merge(new Tally(directory.cell, gatewayId), -1, Integer::sum));
        }
        var liveGateways = new TreeMap<String, GatewayIdentity>();
        balances.forEach((tally, balance) -> {
            if (balance > 0) {
                liveGateways.put(tally.gatewayId(), identities.get(tally.gatewayId()));
            }
        });
        return liveGateways;
    }

    void applyChange(OwnerMessage.Gateways change) {
        for (GatewayIdentity gateway : change.added()) {
            listedGateways.put(gateway.gatewayId(), gateway);
            removedIds.remove(gateway.gatewayId());
        }
        change.removedIds().forEach(listedGateways::remove);
        removedIds.addAll(change.removedIds());
    }
}
