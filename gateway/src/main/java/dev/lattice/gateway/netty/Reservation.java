package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.budget.MemoryBudget;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The memory of one connection's current message or exchange. Not thread-safe. */
final class Reservation {
    /** Every connection may hold this much, so that a keystroke or a refusal needs no budget. */
    private static final int UNCOUNTED_BYTES = 128 << 10;

    private final MemoryBudget budget;
    private final Supplier<String> getUser;
    private @Nullable Job job;

    Reservation(MemoryBudget budget, Supplier<String> getUser) {
        this.budget = budget;
        this.getUser = getUser;
    }

    /** Returns the job that holds this memory, or throws a {@link BudgetException}. */
    Job getJob() {
        if (job == null) {
            job = budget.startJob(getUser.get(), 0);
        }
        return job;
    }

    /** Holds exactly {@code byteCount}, or throws a {@link RefusalException}. A small size ends the job. */
    void resize(long byteCount) {
        if (byteCount <= UNCOUNTED_BYTES) {
            release();
            return;
        }
        try {
            getJob().resize(byteCount);
        } catch (BudgetException refusal) {
            release();
            throw RefusalException.fromException(refusal);
        }
    }

    void cancel() {
        if (job != null) {
            job.cancel();
        }
    }

    void release() {
        if (job != null) {
            job.close();
            job = null;
        }
    }
}
