package dev.lattice.testkit;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;

/** Counts the work of the simulated processes whose host names start with {@code hostPrefix}. */
public final class WorkMeter {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final String hostPrefix;
    private long taskCount;
    private long backgroundTaskCount;
    private long allocatedBytes;
    private long backgroundAllocatedBytes;

    public WorkMeter(String hostPrefix) {
        this.hostPrefix = hostPrefix;
    }

    /** Returns the number of frames, timers, tasks and callbacks that those processes have run. */
    public long getTaskCount() {
        return taskCount;
    }

    /** Returns how many tasks they have handed to other threads. */
    public long getBackgroundTaskCount() {
        return backgroundTaskCount;
    }

    /** Returns what their tasks have allocated, the simulated disk and network included. */
    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the part of {@link #getAllocatedBytes} that no other thread would have allocated. */
    public long getLoopAllocatedBytes() {
        return allocatedBytes - backgroundAllocatedBytes;
    }

    boolean includesHost(String host) {
        return host.startsWith(hostPrefix);
    }

    void runTask(Runnable task) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        task.run();
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        taskCount++;
    }

    /** Runs the part of a task that stands for another thread. */
    <T> T runBackgroundTask(Supplier<T> task) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        try {
            return task.get();
        } finally {
            backgroundAllocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        }
    }

    void countBackgroundTask() {
        backgroundTaskCount++;
    }
}
