package dev.lattice.ot;

/**
 * Gets the cost of each step before it runs, and may throw to end the work. A unit is about 25 ns: one transformed component, or one
 * parsed byte of a mark.
 */
@FunctionalInterface
public interface Meter {
    Meter UNLIMITED = cost -> {};

    /** Of reading one run from a rope. */
    int RUN_COST = 4;

    /** Of finding an index in a rope. */
    int SEARCH_COST = 32;

    void addCost(long cost);
}
