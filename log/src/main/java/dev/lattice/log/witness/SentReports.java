package dev.lattice.log.witness;

import dev.lattice.protocol.cluster.WitnessRecord.Report;

/** The reports that this process has created for one witness. */
final class SentReports {
    /** More than a node sends on a dead link before the link's timeout. */
    private static final int RETAINED_COUNT = 4096;

    private final long[] createdAtNanos = new long[RETAINED_COUNT];
    private long count;

    Report createReport(long incarnation, long writeCounter, long nowNanos) {
        createdAtNanos[getSlot(++count)] = nowNanos;
        return new Report(incarnation, writeCounter, count, nowNanos);
    }

    /** Returns false only if this process, as it remembers, has not created {@code report}. */
    boolean mayContain(Report report) {
        return report.number() <= count - RETAINED_COUNT
                || (report.number() <= count && createdAtNanos[getSlot(report.number())] == report.createdAtNanos());
    }

    private static int getSlot(long number) {
        return Math.floorMod(number, RETAINED_COUNT);
    }
}
