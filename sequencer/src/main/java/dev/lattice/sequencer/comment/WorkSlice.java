package dev.lattice.sequencer.comment;

import dev.lattice.protocol.Entry;

/** Counts the work of one turn of a comment task, in the units of a {@code CostMeter}. A replay that uses it up continues in another turn. */
final class WorkSlice {
    /** About 50 ms. */
    static final long MAX_COST = 1_000_000;

    private static final long BASE_ENTRY_COST = 4;
    private static final int BYTES_PER_COST = 8;

    private long cost;

    /** Returns the cost of reading and decoding {@code entry}. */
    static long estimateEntryCost(Entry entry) {
        return BASE_ENTRY_COST + entry.delta().length / BYTES_PER_COST;
    }

    long getCost() {
        return cost;
    }

    void addCost(long addedCost) {
        cost += addedCost;
    }

    boolean isUsedUp() {
        return cost >= MAX_COST;
    }
}
