package dev.lattice.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Timers whose deadlines are rounded up to a multiple of {@code resolutionNanos}. Thousands of documents then share one
 * wakeup, and what their tasks send shares one packet. Not thread-safe.
 */
public final class CoarseTimers {
    private static final class Task implements EventLoop.Timer {
        @Nullable
        Runnable action;

        Task(Runnable action) {
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }
    }

    private final EventLoop loop;
    private final long resolutionNanos;
    private final Map<Long, List<Task>> tasksByTick = new HashMap<>();

    public CoarseTimers(EventLoop loop, long resolutionNanos) {
        this.loop = loop;
        this.resolutionNanos = resolutionNanos;
    }

    /** Like {@link EventLoop#schedule}, but up to one resolution later. */
    public EventLoop.Timer schedule(long delayNanos, Runnable action) {
        long nowNanos = loop.getNanoTime();
        long tick = (nowNanos + delayNanos + resolutionNanos - 1) / resolutionNanos;
        List<Task> tasks = tasksByTick.get(tick);
        if (tasks == null) {
            tasks = new ArrayList<>();
            tasksByTick.put(tick, tasks);
            scheduleTick(tick, tasks, nowNanos);
        }
        var task = new Task(action);
        tasks.add(task);
        return task;
    }

    private void scheduleTick(long tick, List<Task> tasks, long nowNanos) {
        loop.schedule(tick * resolutionNanos - nowNanos, () -> {
            tasksByTick.remove(tick);
            for (Task task : tasks) {
                if (task.action != null) {
                    task.action.run();
                }
            }
        });
    }
}
