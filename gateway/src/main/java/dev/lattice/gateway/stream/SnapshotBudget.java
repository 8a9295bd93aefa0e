package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.runtime.budget.FairQueue;
import dev.lattice.runtime.budget.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** What the snapshot loaders of one event loop share. */
final class SnapshotBudget {
    final FairQueue loads = new FairQueue(64, 16);
    private final GatewayMetrics metrics;
    private @Nullable SharedReservations reservations;

    SnapshotBudget(long unusedMaxBytes, GatewayMetrics metrics) {
        this.metrics = metrics;
    }

    SharedReservations getReservations(MemoryBudget budget) {
        if (reservations == null) {
            reservations = new SharedReservations(budget, metrics);
        }
        return reservations;
    }
}
