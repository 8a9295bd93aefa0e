package dev.lattice.runtime.budget;

import dev.lattice.protocol.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * The memory of all work outside a node's keystroke path. Thread-safe.
 *
 * <p>A user may hold as much as remains free. One user therefore gets half, {@code n} users converge to {@code 1/(n+1)}
 * each, and whoever holds little always finds room. See journal/fair-shares.md.
 */
public final class MemoryBudget {
    /** Each job counts as at least this fraction of the capacity, which also bounds the number of jobs. */
    private static final int MAX_JOB_COUNT = 16_384;

    /** No job counts as more, so that two users can each run one of the largest size on any heap. */
    private static final int MAX_JOB_PERCENT = 30;

    private final long capacityBytes;
    private final Map<String, Long> bytesByUser = new HashMap<>();
    private volatile long usedBytes;

    public MemoryBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns a job that holds {@code byteCount} until it is closed, or throws a {@link BudgetException}. */
    public Job startJob(String user, long byteCount) {
        var job = new Job(user, this);
        job.resize(byteCount);
        return job;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns whether {@code byteCount} more of cached data may be kept, which then leaves every user most of a share. */
    public boolean hasSpareCapacity(long byteCount) {
        return usedBytes + byteCount < capacityBytes / 8;
    }

    /** Returns what a job of {@code byteCount} counts as. */
    long computeCharge(long byteCount) {
        return Math.min(Math.max(byteCount, capacityBytes / MAX_JOB_COUNT), getMaxJobBytes());
    }

    long getMaxJobBytes() {
        return capacityBytes * MAX_JOB_PERCENT / 100;
    }

    /** Changes what {@code user} holds. Only an increase can throw. */
    synchronized void addCharge(String user, long byteCount) {
        long heldBytes = bytesByUser.getOrDefault(user, 0L);
        long freeBytes = capacityBytes - usedBytes - byteCount;
        if (byteCount > 0 && heldBytes + byteCount > freeBytes) {
            // The user is the cause if another could make the same request, or if the user holds most of what is used.
            boolean isCause = heldBytes > 0 && (byteCount <= freeBytes || 2 * heldBytes >= usedBytes);
            throw isCause && !user.equals(Job.NO_USER)
                    ? new BudgetException(
                            ErrorCode.RATE_LIMITED,
                            "The user's requests hold heldBytes=%d, and requestedBytes=%d more exceed the user's share of memory"
                                    .formatted(heldBytes, byteCount))
                    : new BudgetException(
                            ErrorCode.OVERLOADED, "The node has no memory for requestedBytes=" + byteCount);
        }
        usedBytes = capacityBytes - freeBytes;
        if (heldBytes + byteCount == 0) {
            bytesByUser.remove(user);
        } else {
            bytesByUser.put(user, heldBytes + byteCount);
        }
    }
}
