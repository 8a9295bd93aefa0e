package dev.lattice.conflict;

/** Counts work in units of about 100 ns, so that limits and tests need no clock. */
final class WorkCounter {
    private long unitCount;

    void addUnits(long count) {
        unitCount += count;
    }

    long getUnitCount() {
        return unitCount;
    }
}
