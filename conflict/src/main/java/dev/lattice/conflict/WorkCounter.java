package dev.lattice.conflict;

/** Counts work in units of about 100 ns, so that limits and tests need no clock. */
final class WorkCounter {
    private long unitCount;
    private long maxUnitCount = Long.MAX_VALUE;
    private String user = "";

    /** Throws {@link WorkLimitException} beyond the limit. */
    void addUnits(long count) {
        unitCount += count;
        if (unitCount > maxUnitCount) {
            throw new WorkLimitException(user);
        }
    }

    long getUnitCount() {
        return unitCount;
    }

    /** Permits {@code count} further units. */
    void setLimit(long count) {
        maxUnitCount = unitCount + Math.min(count, Long.MAX_VALUE - unitCount);
    }

    /** Names the author of the entry that causes the next work. */
    void setUser(String newUser) {
        user = newUser;
    }
}
