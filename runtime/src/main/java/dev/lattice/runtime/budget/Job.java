package dev.lattice.runtime.budget;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a user's work: the memory that it holds of a {@link MemoryBudget}, and whether its requester still waits. A
 * {@link TaskQueue} runs its tasks. Thread-safe.
 */
public final class Job {
    /** The user of the node's own work, and of requests from gateways that name none. It has no share of threads. */
    public static final String NO_USER = "";

    /** What a {@link CostMeter} allows a job that has no budget. */
    private static final long MAX_UNMETERED_BYTES = 128 << 20;

    private final String user;
    private final long maxBytes;
    private @Nullable MemoryBudget budget;
    private long byteCount;
    private long chargedBytes;
    private volatile boolean cancelled;
    private volatile OptionalLong tokenIssuedAtMillis = OptionalLong.empty();

    Job(String user, @Nullable MemoryBudget budget) {
        this.user = user;
        this.budget = budget;
        maxBytes = budget == null ? MAX_UNMETERED_BYTES : budget.getMaxJobBytes();
    }

    /** Creates a job of the keystroke path, whose memory is bounded elsewhere. It need not be closed. */
    public static Job createUnmetered(String user) {
        return new Job(user, null);
    }

    public String getUser() {
        return user;
    }

    /** Returns the issue time of the token that has requested this job, if one token has. Owners compare it with the revocations. */
    public OptionalLong findTokenIssuedAtMillis() {
        return tokenIssuedAtMillis;
    }

    public void setTokenIssuedAtMillis(long issuedAtMillis) {
        tokenIssuedAtMillis = OptionalLong.of(issuedAtMillis);
    }

    long getMaxBytes() {
        return maxBytes;
    }

    /** Sets the memory that this job holds, or throws a {@link BudgetException} and changes nothing. */
    public synchronized void resize(long newByteCount) {
        if (budget != null) {
            long newChargedBytes = budget.computeCharge(newByteCount);
            budget.addCharge(user, newChargedBytes - chargedBytes);
            chargedBytes = newChargedBytes;
            byteCount = newByteCount;
        }
    }

    /** Like {@link #resize}, by {@code addedBytes}. */
    public synchronized void addBytes(long addedBytes) {
        resize(byteCount + addedBytes);
    }

    /** Like {@link #resize}, but never shrinks. */
    public synchronized void growTo(long minByteCount) {
        resize(Math.max(byteCount, minByteCount));
    }

    /** Marks the requester as gone. The job holds its memory until its owner, who may await a task, closes it. */
    public void cancel() {
        cancelled = true;
    }

    public boolean isCancelled() {
        return cancelled;
    }

    /** Throws a {@link BudgetException} if the job is cancelled. Long tasks call it between their steps. */
    public void requireActive() {
        if (cancelled) {
            throw BudgetException.createCancellation();
        }
    }

    /** Releases the memory for good, and cancels what still runs. */
    public synchronized void close() {
        cancel();
        if (budget != null) {
            budget.addCharge(user, -chargedBytes);
            budget = null;
        }
    }
}
