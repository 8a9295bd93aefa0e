package dev.lattice.archive.write;

import dev.lattice.archive.format.ArchiveHead;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when an archiver replaces the writer of the head: once that has stopped, or reaches less of the cluster. */
final class TakeoverPolicy {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A failover or a late answer lowers the reach of one round. */
    private static final long REACH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The requests of one round, by which a slow destination extends the timeout. */
    private static final int ROUND_REQUEST_COUNT = 4;

    private final ArchiverEnvironment environment;
    private final ClusterTime time;
    private @Nullable ArchiveHead previousHead;
    private long previousReadNanos;
    private long changeNanos;
    private long equalReachNanos;

    TakeoverPolicy(ArchiverEnvironment environment, ClusterTime time) {
        this.environment = environment;
        this.time = time;
    }

    /** {@code head} is another archiver's, and its read took {@code readNanos}. {@code reachCount} is this archiver's. */
    boolean isTakeoverDue(ArchiveHead head, long readNanos, int reachCount) {
        long nowNanos = environment.getNanoTime();
        if (!head.equals(previousHead)) {
            long ageNanos = time.isKnown()
                    ? TimeUnit.MILLISECONDS.toNanos(Math.max(0, time.getTimeMillis() - head.writtenMillis()))
                    : 0;
            // The writer's time may be wrong, but the head has changed since the previous read.
            changeNanos =
                    nowNanos - (previousHead == null ? ageNanos : Math.min(ageNanos, nowNanos - previousReadNanos));
        }
        if (previousHead == null || reachCount <= head.reachCount()) {
            equalReachNanos = nowNanos;
        }
        long allowanceNanos = ROUND_REQUEST_COUNT * readNanos;
        boolean isDue = nowNanos - changeNanos >= TIMEOUT_NANOS + allowanceNanos
                || nowNanos - equalReachNanos >= REACH_TIMEOUT_NANOS + allowanceNanos;
        previousHead = head;
        previousReadNanos = nowNanos;
        return isDue;
    }

    /** Records that this archiver is active. */
    void clearObservations() {
        previousHead = null;
    }
}
