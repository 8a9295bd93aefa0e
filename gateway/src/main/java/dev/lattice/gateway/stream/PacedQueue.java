package dev.lattice.gateway.stream;

import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;

/** Runs tasks in order, at most {@code batchSize} per interval, so that they leave the event loop to live edits. */
final class PacedQueue {
    private final EventLoop loop;
    private final long intervalNanos;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private int batchSize;
    private boolean running;

    PacedQueue(EventLoop loop, int batchSize, long intervalNanos) {
        this.loop = loop;
        this.batchSize = batchSize;
        this.intervalNanos = intervalNanos;
    }

    void setBatchSize(int batchSize) {
        this.batchSize = batchSize;
    }

    /** Runs {@code task} later, after the inputs that are ready now. The caller bounds the number of tasks. */
    void add(Runnable task) {
        tasks.add(task);
        if (!running) {
            running = true;
            loop.execute(this::runBatch);
        }
    }

    private void runBatch() {
        try {
            for (int count = 0; count < batchSize && !tasks.isEmpty(); count++) {
                tasks.remove().run();
            }
        } finally {
            running = !tasks.isEmpty();
            if (running) {
                loop.schedule(intervalNanos, this::runBatch);
            }
        }
    }
}
