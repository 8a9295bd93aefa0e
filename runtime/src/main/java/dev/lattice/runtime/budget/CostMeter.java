package dev.lattice.runtime.budget;

/**
 * Bounds the time and the memory of one task of a {@link Job}. The task charges each step before it runs. One thread at a time
 * may use it.
 *
 * <p>A charge throws a {@link TooCostlyException} past a limit, which a retry would reach too. It throws a {@link
 * BudgetException} if the job is cancelled or its user's share is in use.
 */
public final class CostMeter {
    /** About ten seconds of one thread. A unit is about 50 ns: one transformed component, or one character read from a rope. */
    public static final long MAX_COST = 200_000_000;

    /** This many characters of a {@code String} are copied or compared for one unit. */
    private static final int SCANNED_LENGTH_PER_COST = 8;

    private final Job job;
    private long maxCost;
    private long cost;
    private long byteCount;

    /** The task needs more time or memory than any one task may have. */
    public static final class TooCostlyException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private TooCostlyException(String name, long value, long limit) {
            super(name + "=" + value + " exceeds the limit of " + limit);
        }
    }

    public CostMeter(Job job) {
        this(job, MAX_COST);
    }

    public CostMeter(Job job, long maxCost) {
        this.job = job;
        this.maxCost = maxCost;
    }

    public long getByteCount() {
        return byteCount;
    }

    public long getMaxBytes() {
        return job.getMaxBytes();
    }

    /**
     * Runs {@code step} with at most {@code costFraction} of the remaining cost. If it reaches a limit, returns false and releases
     * its memory, so the caller must discard its results.
     */
    public boolean tryOptionalStep(double costFraction, Runnable step) {
        long taskMaxCost = maxCost;
        long initialBytes = byteCount;
        maxCost = cost + (long) (costFraction * (maxCost - cost));
        try {
            step.run();
            return true;
        } catch (TooCostlyException exception) {
            // The work of the refused charge has not run.
            cost = Math.min(cost, maxCost);
            releaseBytes(byteCount - initialBytes);
            return false;
        } finally {
            maxCost = taskMaxCost;
        }
    }

    public void addCost(long addedCost) {
        job.requireActive();
        cost += addedCost;
        if (cost > maxCost) {
            throw new TooCostlyException("cost", cost, maxCost);
        }
    }

    /** Charges one pass over {@code length} characters of a {@code String}. */
    public void addScanCost(long length) {
        addCost(1 + length / SCANNED_LENGTH_PER_COST);
    }

    /** Charges memory to the job, which holds it until {@link #releaseBytes} or until it is closed. The amount may be negative. */
    public void addBytes(long addedBytes) {
        if (byteCount + addedBytes > job.getMaxBytes()) {
            throw new TooCostlyException("byteCount", byteCount + addedBytes, job.getMaxBytes());
        }
        job.addBytes(addedBytes);
        byteCount += addedBytes;
    }

    /** Returns memory that {@link #addBytes} has charged. */
    public void releaseBytes(long releasedBytes) {
        job.addBytes(-releasedBytes);
        byteCount -= releasedBytes;
    }
}
