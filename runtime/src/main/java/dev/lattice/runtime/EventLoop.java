package dev.lattice.runtime;

import java.util.random.RandomGenerator;

/** The thread, clock and randomness of a state machine. Only {@link #execute} may be called from another thread. */
public interface EventLoop {
    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    /** Returns monotonic time, which is never negative. */
    long getNanoTime();

    /** Returns calendar time, which may step in either direction. */
    long getWallClockMillis();

    RandomGenerator getRandom();

    /** Runs {@code task} after the inputs that are ready now, so that one task can flush what they produced. */
    void execute(Runnable task);

    Timer schedule(long delayNanos, Runnable task);
}
