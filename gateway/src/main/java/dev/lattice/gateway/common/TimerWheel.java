package dev.lattice.gateway.common;

import dev.lattice.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Coarse timers for connections and documents, driven by one event loop timer. Scheduling allocates nothing, and the
 * tasks of one slot share one wakeup. A task may run early, so it must check its own deadlines.
 */
public final class TimerWheel {
    public static final long SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final int SLOT_COUNT = 256;
    private static final long NOT_SCHEDULED = Long.MAX_VALUE;

    /** A task with at most one pending execution. */
    public abstract static class Task {
        private long dueTick = NOT_SCHEDULED;

        protected abstract void handleTimer(long nowNanos);
    }

    private final EventLoop loop;
    private final List<List<Task>> slots = new ArrayList<>();
    private long completedTick;

    public TimerWheel(EventLoop loop) {
        this.loop = loop;
        for (int index = 0; index < SLOT_COUNT; index++) {
            slots.add(new ArrayList<>());
        }
        completedTick = loop.getNanoTime() / SLOT_NANOS;
    }

    public void start() {
        loop.schedule(SLOT_NANOS, this::runDueSlots);
    }

    /** Runs {@code task} by the first slot after {@code deadlineNanos}, unless it is already scheduled earlier. */
    public void schedule(Task task, long deadlineNanos) {
        long tick = Math.min(Math.max(deadlineNanos / SLOT_NANOS, completedTick) + 1, completedTick + SLOT_COUNT - 1);
        if (tick < task.dueTick) {
            task.dueTick = tick;
            getSlot(tick).add(task);
        }
    }

    /** Runs every overdue slot: on a saturated loop, one slot per wakeup would delay heartbeats without bound. */
    private void runDueSlots() {
        long nowNanos = loop.getNanoTime();
        loop.schedule(SLOT_NANOS - nowNanos % SLOT_NANOS, this::runDueSlots);
        while (completedTick < nowNanos / SLOT_NANOS) {
            runSlot(++completedTick, nowNanos);
        }
    }

    private void runSlot(long tick, long nowNanos) {
        List<Task> slot = getSlot(tick);
        for (Task task : slot) {
            if (task.dueTick == tick) {
                task.dueTick = NOT_SCHEDULED;
                task.handleTimer(nowNanos);
            }
        }
        if (!slot.isEmpty()) {
            // A cleared list would keep the capacity of the largest burst that ever passed through the slot.
            slots.set((int) (tick % SLOT_COUNT), new ArrayList<>());
        }
    }

    private List<Task> getSlot(long tick) {
        return slots.get((int) (tick % SLOT_COUNT));
    }
}
