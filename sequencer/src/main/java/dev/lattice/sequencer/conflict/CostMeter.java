package dev.lattice.sequencer.conflict;

/** Bounds the work of one check. A unit is about one transformed component. */
final class CostMeter {
    /** About ten seconds of one thread. */
    private static final long MAX_COST = 200_000_000;

    private long cost;

    static final class TooCostlyException extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooCostlyException() {
            super("The check exceeds maxCost=" + MAX_COST);
        }
    }

    void addCost(long addedCost) {
        cost += addedCost;
        if (cost > MAX_COST) {
            throw new TooCostlyException();
        }
    }
}
