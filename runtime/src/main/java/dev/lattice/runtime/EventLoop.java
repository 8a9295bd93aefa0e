package dev.lattice.runtime;

import java.util.random.RandomGenerator;

/** The thread, clock and randomness of a state machine. Only {@link #execute} may be called from another thread. */
public interface EventLoop {
    /** The delay between turns of long work. A timer lets the loop read its sockets first; a task that is queued by a task may not. */
    long YIELD_NANOS = 50_000;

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
