package dev.lattice.sequencer.comment;

import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** The memory of the threads that a node's comment workers keep between tasks. It takes only spare capacity of the budget. */
final class CacheReservation {
    /** Null while nothing is reserved. */
    private @Nullable Job job;

    private long byteCount;

    boolean tryReserveBytes(MemoryBudget budget, long addedBytes) {
        if (!budget.hasSpareCapacity(addedBytes)) {
            return false;
        }
        try {
            job = job == null ? budget.startJob(Job.NO_USER, 0) : job;
            job.resize(byteCount + addedBytes);
        } catch (BudgetException refusal) {
            return false;
        }
        byteCount += addedBytes;
        return true;
    }

    void releaseBytes(long releasedBytes) {
        byteCount -= releasedBytes;
        if (job != null && byteCount == 0) {
            job.close();
            job = null;
        } else if (job != null) {
            job.resize(byteCount);
        }
    }
}
