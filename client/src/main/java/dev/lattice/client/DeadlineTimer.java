package dev.lattice.client;

import dev.lattice.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * A timer for deadlines that usually move later. Moving one later costs nothing: the task runs at the earlier time,
 * finds that nothing is due, and schedules itself again.
 */
final class DeadlineTimer {
    private final EventLoop loop;
    private final Runnable task;
    private EventLoop.@Nullable Timer timer;
    private long scheduledNanos;

    DeadlineTimer(EventLoop loop, Runnable task) {
        this.loop = loop;
        this.task = task;
    }

    /** Makes the task run at {@code deadlineNanos} or earlier. */
    void scheduleBy(long deadlineNanos) {
        if (timer == null || deadlineNanos < scheduledNanos) {
            cancel();
            scheduledNanos = deadlineNanos;
            timer = loop.schedule(Math.max(0, deadlineNanos - loop.getNanoTime()), this::runTask);
        }
    }

    void cancel() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void runTask() {
        timer = null;
        task.run();
    }
}
