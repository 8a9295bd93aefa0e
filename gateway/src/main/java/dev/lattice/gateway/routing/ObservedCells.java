package dev.lattice.gateway.routing;

import dev.lattice.protocol.link.GatewayIdentity;
import java.util.Collection;
import java.util.Comparator;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * The cells whose sequencers one gateway observes, and is observed by. Each cell has its own gateways and a fixed number
 * of others, so probes grow linearly with the cluster.
 *
 * @param homeCell the gateway's own cell or, if that has no sequencer, one on which all gateways of its cell agree
 * @param cells includes {@code homeCell}
 */
record ObservedCells(String homeCell, Set<String> cells) {
    /** They judge a cell without gateways, and are the standard for a cell's only gateway. Two outvote a faulty third. */
    static final int OUTSIDE_OBSERVER_COUNT = 3;

    static ObservedCells selectCells(
            GatewayIdentity self, Set<String> sequencerCells, Collection<GatewayIdentity> healthyGateways) {
        String homeCell = sequencerCells.contains(self.cell())
                ? self.cell()
                : sequencerCells.stream()
                        .min(Comparator.comparingLong(cell -> computeRank(cell, self.cell())))
                        .orElse(self.cell());
        return new ObservedCells(
                homeCell,
                sequencerCells.stream()
                        .filter(cell -> cell.equals(homeCell) || isOutsideObserver(self, cell, healthyGateways))
                        .collect(Collectors.toSet()));
    }

    private static boolean isOutsideObserver(GatewayIdentity self, String cell, Collection<GatewayIdentity> gateways) {
        long ownRank = computeRank(cell, self.gatewayId());
        return gateways.stream()
                        .filter(gateway ->
                                !gateway.cell().equals(cell) && computeRank(cell, gateway.gatewayId()) < ownRank)
                        .count()
                < OUTSIDE_OBSERVER_COUNT;
    }

    private static long computeRank(String cell, String name) {
        return new SplittableRandom(((long) cell.hashCode() << 32) ^ name.hashCode()).nextLong();
    }
}
