package dev.lattice.gateway.http;

import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.budget.FairQueue;
import dev.lattice.runtime.budget.TaskQueue;

/**
 * The threads that parse and render for one event loop.
 *
 * @param general runs the conversions that need little memory besides their input and output
 * @param large runs those that decode a large input whole, which takes several times its size
 */
public record ConversionQueues(TaskQueue general, TaskQueue large) {
    private static final int GENERAL_THREAD_COUNT = 4;

    public static final int THREAD_COUNT = GENERAL_THREAD_COUNT + 1;

    /** What the event loops of one gateway share. */
    public static final class Permits {
        private final FairQueue general = new FairQueue(GENERAL_THREAD_COUNT, 1);
        private final FairQueue large = new FairQueue(1, 1);

        /** @param executor has {@link #THREAD_COUNT} threads */
        public ConversionQueues createQueues(EventLoop loop, BackgroundExecutor executor) {
            return new ConversionQueues(new TaskQueue(loop, executor, general), new TaskQueue(loop, executor, large));
        }
    }
}
