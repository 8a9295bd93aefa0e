package dev.lattice.sequencer.document;

import dev.lattice.ot.Meter;
import dev.lattice.runtime.budget.Job;
import org.jspecify.annotations.Nullable;

/** Counts the work of one attempt to prepare an edit, and ends it at a limit or once its sender has left. */
final class EditMeter implements Meter {
    private final long maxCost;
    private final @Nullable Job job;
    private long cost;

    /** The next step would exceed {@code maxCost}. It has not run, and is not counted. */
    static final class ExhaustedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private ExhaustedException() {
            // No stack trace: every large edit ends its attempt on the event loop this way.
            super(null, null, false, false);
        }
    }

    /** Creates the meter of an attempt on the event loop. */
    EditMeter(long maxCost) {
        this.maxCost = maxCost;
        job = null;
    }

    /** Creates the meter of an attempt on another thread. The limits of an edit and of a document bound its work. */
    EditMeter(Job job) {
        maxCost = Long.MAX_VALUE;
        this.job = job;
    }

    @Override
    public void addCost(long addedCost) {
        if (job != null) {
            job.requireActive();
        }
        if (addedCost > maxCost - cost) {
            throw new ExhaustedException();
        }
        cost += addedCost;
    }

    long getCost() {
        return cost;
    }
}
