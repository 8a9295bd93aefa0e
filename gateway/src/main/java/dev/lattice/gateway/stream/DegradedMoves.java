package dev.lattice.gateway.stream;

import dev.lattice.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Moves the clients of a degraded gateway's event loop at a rate that other gateways can accept: each costs them a TLS
 * handshake and a resume. Clients of active documents go at once, and an idle one joins them with its document's next
 * edit. Beyond the first few, the others stay unless the gateway remains degraded, since they would return after a short eviction. The allowances grow with time and not with turns, because this loop may get few. See journal/site-faults.md.
 */
final class DegradedMoves<T> {
    static final int ACTIVE_MOVES_PER_SECOND = 200;
    static final int MIN_IDLE_MOVES_PER_SECOND = 20;
    static final int IDLE_SPREAD_SECONDS = 60;
    private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final Predicate<T> isOpen;
    private final Predicate<T> isActive;
    private final Consumer<T> move;
    private final double idleMovesPerSecond;
    private final long idleStartNanos;
    private List<T> remainingClients;
    private double activeAllowance = ACTIVE_MOVES_PER_SECOND;
    private double idleAllowance = MIN_IDLE_MOVES_PER_SECOND;
    private long lastRunNanos;

    DegradedMoves(EventLoop loop, Collection<T> clients, Predicate<T> isOpen, Predicate<T> isActive, Consumer<T> move) {
        this.loop = loop;
        this.isOpen = isOpen;
        this.isActive = isActive;
        this.move = move;
        remainingClients = List.copyOf(clients);
        idleMovesPerSecond = Math.max(MIN_IDLE_MOVES_PER_SECOND, (double) clients.size() / IDLE_SPREAD_SECONDS);
        lastRunNanos = loop.getNanoTime();
        idleStartNanos = lastRunNanos + IDLE_DELAY_NANOS;
    }

    /** Moves the clients that the allowances cover, and repeats that until none remains. */
    void moveDueClients() {
        double seconds = (loop.getNanoTime() - lastRunNanos) / 1e9;
        lastRunNanos = loop.getNanoTime();
        activeAllowance = Math.min(ACTIVE_MOVES_PER_SECOND, activeAllowance + seconds * ACTIVE_MOVES_PER_SECOND);
        if (lastRunNanos > idleStartNanos) {
            idleAllowance = Math.min(idleMovesPerSecond, idleAllowance + seconds * idleMovesPerSecond);
        }
        var waitingClients = new ArrayList<T>();
        for (T client : remainingClients) {
            if (!isOpen.test(client)) {
                continue;
            }
            if (takeAllowance(client)) {
                move.accept(client);
            } else {
                waitingClients.add(client);
            }
        }
        remainingClients = waitingClients;
        if (!remainingClients.isEmpty()) {
            loop.schedule(INTERVAL_NANOS, this::moveDueClients);
        }
    }

    /** Leaves the remaining clients on this gateway. */
    void cancelMoves() {
        remainingClients = List.of();
    }

    private boolean takeAllowance(T client) {
        if (activeAllowance >= 1 && isActive.test(client)) {
            activeAllowance--;
            return true;
        }
        if (idleAllowance >= 1) {
            idleAllowance--;
            return true;
        }
        return false;
    }
}
