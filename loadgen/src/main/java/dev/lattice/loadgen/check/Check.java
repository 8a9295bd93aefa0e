package dev.lattice.loadgen.check;

/** The properties that a run checks. */
public enum Check {
    DURABILITY("promise 1, acknowledged edits are stored under their numbers", false),
    ORDER("promise 2, one order without gaps or duplicates", false),
    COPIES("promise 3, connected copies equal the stored documents", false),
    CONVERGENCE_TIME("promise 3, within 2 s of the last keystroke", true),
    FAILOVER_TIME("promise 4, a fault delays edits by at most 10 s", true),
    LATENCY("promise 5, p99 under 200 ms in steady state", true),
    TARGETS("the targets of this workload", true),
    WORK("the SDK's work per entry is flat and within its limit", false),
    TEXT("each entry inserts and deletes what was typed", false),
    CLIENT_ERRORS("every client opens, saves and sees no error", false),
    WORKLOAD("faults and counters behave as the workload states", false);

    private final String description;
    private final boolean timeBound;

    Check(String description, boolean timeBound) {
        this.description = description;
        this.timeBound = timeBound;
    }

    public String getDescription() {
        return description;
    }

    public boolean isTimeBound() {
        return timeBound;
    }
}
