package dev.lattice.log.shard;

import dev.lattice.log.NodeContext;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The reads that wait for a quorum to confirm the owner's epoch. The calls between two flushes share one round. */
final class EpochConfirmations {
    private record Confirmation(long round, long startNanos, Consumer<Boolean> callback) {}

    private final NodeContext context;
    private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
    private long startedRound;

    EpochConfirmations(NodeContext context) {
        this.context = context;
    }

    boolean isEmpty() {
        return confirmations.isEmpty();
    }

    /** Adds a call to the next round, because a round that has started may have been answered before the call. */
    void addConfirmation(Consumer<Boolean> callback) {
        confirmations.addLast(new Confirmation(startedRound + 1, context.clock().getNanos(), callback));
    }

    /** Returns the round that covers every waiting call. There must be one. */
    long startRound() {
        startedRound = confirmations.getLast().round();
        return startedRound;
    }

    void completeRounds(long confirmedRound) {
        long lastRound = Math.min(confirmedRound, startedRound);
        while (!confirmations.isEmpty() && confirmations.getFirst().round() <= lastRound) {
            confirmations.removeFirst().callback().accept(true);
        }
    }

    void failExpired() {
        while (!confirmations.isEmpty()
                && !context.isWithinLeaseTimeout(confirmations.getFirst().startNanos())) {
            confirmations.removeFirst().callback().accept(false);
        }
    }

    void failAll() {
        while (!confirmations.isEmpty()) {
            confirmations.removeFirst().callback().accept(false);
        }
    }
}
