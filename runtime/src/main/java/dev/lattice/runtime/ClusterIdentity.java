package dev.lattice.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** The ID of the cluster that a process belongs to. Once bound, it never changes. Thread-safe. */
public final class ClusterIdentity {
    public static final long UNKNOWN_ID = 0;

    private final AtomicLong clusterId = new AtomicLong(UNKNOWN_ID);

    public long getClusterId() {
        return clusterId.get();
    }

    /** Adopts {@code candidateId} if the ID is unknown, and returns whether the ID now equals it. */
    public boolean tryBind(long candidateId) {
        clusterId.compareAndSet(UNKNOWN_ID, candidateId);
        return clusterId.get() == candidateId;
    }
}
