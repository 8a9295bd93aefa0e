package dev.lattice.gateway.stream;

import dev.lattice.gateway.common.GatewayMetrics;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.MemoryBudget;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the snapshots and large entries that readers are receiving. One that many share counts once, against its
 * earliest remaining holder, so whoever keeps it in memory longest pays for it.
 */
final class SharedReservations {
    interface Holder {
        String getUser();

        /** The holder has been removed, because its user's share has no room. */
        void fail(RefusalException refusal);
    }

    private static final class Reservation {
        final int byteCount;
        final Set<Holder> holders = new LinkedHashSet<>(2);

        @Nullable
        Job job;

        Reservation(int byteCount) {
            this.byteCount = byteCount;
        }
    }

    private final MemoryBudget budget;
    private final GatewayMetrics metrics;
    private final IdentityHashMap<Object, Reservation> reservations = new IdentityHashMap<>();

    SharedReservations(MemoryBudget budget, GatewayMetrics metrics) {
        this.budget = budget;
        this.metrics = metrics;
    }

    /** Returns whether {@code holder} may keep {@code data}, and otherwise fails it. */
    boolean tryAddHolder(Object data, int byteCount, Holder holder) {
        Reservation reservation = reservations.computeIfAbsent(data, key -> new Reservation(byteCount));
        reservation.holders.add(holder);
        if (reservation.job == null) {
            chargeFirstHolder(data, reservation);
        }
        return reservation.holders.contains(holder);
    }

    void removeHolder(Object data, Holder holder) {
        Reservation reservation = reservations.get(data);
        if (reservation == null || !reservation.holders.contains(holder)) {
            return;
        }
        boolean isPayer = reservation.holders.iterator().next().equals(holder);
        reservation.holders.remove(holder);
        if (isPayer) {
            Objects.requireNonNull(reservation.job).close();
            reservation.job = null;
            metrics.snapshotCacheBytes.add(-reservation.byteCount);
            chargeFirstHolder(data, reservation);
        }
    }

    private void chargeFirstHolder(Object data, Reservation reservation) {
        Map<Holder, BudgetException> refusals = new LinkedHashMap<>();
        for (var iterator = reservation.holders.iterator(); reservation.job == null && iterator.hasNext(); ) {
            Holder holder = iterator.next();
            try {
                reservation.job = budget.startJob(holder.getUser(), reservation.byteCount);
                metrics.snapshotCacheBytes.add(reservation.byteCount);
            } catch (BudgetException refusal) {
                iterator.remove();
                refusals.put(holder, refusal);
            }
        }
        if (reservation.job == null) {
            reservations.remove(data);
        }
        refusals.forEach((holder, refusal) -> holder.fail(RefusalException.fromException(refusal)));
    }
}
