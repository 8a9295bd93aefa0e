package dev.lattice.loadgen.report;

/** A fault that happened. Times are seconds since typing started. */
public record FaultEvent(String label, Kind kind, double startSecond, double endSecond) {
    /** Promise 4: how long a fault may delay edits. */
    static final int RECOVERY_SECONDS = 10;

    /** How long a slow node may keep its work. */
    private static final int DEGRADATION_SECONDS = 5;

    /** How long a stalling node may keep its work. */
    public static final int STALL_DETECTION_SECONDS = 15;

    public enum Kind {
        /** The cluster must recover within 10 s of the start, even while the fault lasts. */
        FAILURE,
        /** The failure of a zone, which has targets for its pauses and for its return. */
        ZONE,
        /** A zone whose links are cut, which also has a target for the latency without it. It ends when they return. */
        SITE,
        /** A node stalls periodically, and the cluster must recover within 15 s of the start. */
        STALL,
        /** A node is slow, and the cluster must recover within 5 s of the start. */
        SLOWNESS,
        /** The cluster cannot serve while the fault lasts, and must recover within 10 s of the end. */
        OUTAGE,
        /** Like an outage, but without a bound on the delay of edits that were typed during it. */
        OVERLOAD,
        /** An operation such as a deploy, during which every bound of steady state holds. */
        PLANNED
    }

    /** Returns the time from which the bounds of steady state apply again. */
    double computeRecoverySecond() {
        return switch (kind) {
            case FAILURE, ZONE, SITE -> startSecond + RECOVERY_SECONDS;
            case STALL -> startSecond + STALL_DETECTION_SECONDS;
            case SLOWNESS -> startSecond + DEGRADATION_SECONDS;
            case OUTAGE, OVERLOAD -> endSecond + RECOVERY_SECONDS;
            case PLANNED -> startSecond;
        };
    }

    /** Returns whether promise 5 leaves out keystrokes that were scheduled in {@code second}. */
    boolean excludesSecond(int second) {
        return kind != Kind.PLANNED && overlaps(second, computeRecoverySecond());
    }

    /** Returns whether {@code second} belongs in this fault's own figures, which also cover the node's return. */
    boolean affectsSecond(int second) {
        return overlaps(second, Math.max(computeRecoverySecond(), endSecond + 2));
    }

    private boolean overlaps(int second, double untilSecond) {
        // A keystroke from just before the fault may still have been in flight.
        return second + 1 > startSecond - 0.2 && second < untilSecond;
    }
}
