package dev.lattice.gateway.stream;

import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.health.BatchDelay;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each document's new entries are written to its readers. A socket write costs far more than the entries
 * in it, so all documents are flushed on one tick, whose length is the {@link BatchDelay}. The first entry after a pause
 * is flushed at once.
 */
final class FlushScheduler {

    private static final int MAX_WRITES_PER_TURN = 256;

    /** Limits one room to about a third of the loop's time, even if nothing else is waiting. */
    private static final long INTERVAL_PER_READER_NANOS = TimeUnit.MICROSECONDS.toNanos(30);

    private final EventLoop loop;
    private final BatchDelay batchDelay;
    private final ArrayDeque<FanOut> dueFlushes = new ArrayDeque<>();
    private final PriorityQueue<FanOut> delayedFlushes =
            new PriorityQueue<>(Comparator.comparingLong(fanOut -> fanOut.dueNanos));
    private final Runnable queuedTurn = this::runQueuedTurn;
    private boolean turnQueued;
    private EventLoop.@Nullable Timer timer;
    private long timerNanos;
    private long tickNanos;

    FlushScheduler(EventLoop loop, BatchDelay batchDelay) {
        this.batchDelay = batchDelay;
        this.loop = loop;
    }

    /** Calls {@link FanOut#flush} once. {@code fanOut} must not be scheduled already. */
    void scheduleFlush(FanOut fanOut, long nowNanos) {
        fanOut.dueNanos = computeDueNanos(fanOut, nowNanos);
        if (fanOut.dueNanos > nowNanos) {
            delayedFlushes.add(fanOut);
            armTimer(fanOut.dueNanos, nowNanos);
        } else {
            dueFlushes.add(fanOut);
            if (!turnQueued) {
                turnQueued = true;
                loop.execute(queuedTurn);
            }
        }
    }

    private long computeDueNanos(FanOut fanOut, long nowNanos) {
        if (tickNanos < nowNanos) {
            tickNanos = Math.max(nowNanos, tickNanos + batchDelay.getNanos());
        }
        return Math.max(tickNanos, fanOut.getLastFlushNanos() + fanOut.getReaderCount() * INTERVAL_PER_READER_NANOS);
    }

    private void runQueuedTurn() {
        turnQueued = false;
        runTurn();
    }

    private void runTurn() {
        long startNanos = loop.getNanoTime();
        while (!delayedFlushes.isEmpty() && delayedFlushes.peek().dueNanos <= startNanos) {
            dueFlushes.add(delayedFlushes.remove());
        }
        // The batch grows with the backlog, or arrivals could outpace the turns.
        int maxWriteCount = Math.max(MAX_WRITES_PER_TURN, dueFlushes.size());
        for (int writeCount = 0; writeCount < maxWriteCount && !dueFlushes.isEmpty(); ) {
            FanOut fanOut = dueFlushes.remove();
            writeCount += fanOut.getReaderCount();
            fanOut.flush(startNanos);
        }
        long endNanos = loop.getNanoTime();

        if (!dueFlushes.isEmpty()) {
            armTimer(endNanos + EventLoop.YIELD_NANOS, endNanos);
        } else if (!delayedFlushes.isEmpty()) {
            armTimer(delayedFlushes.peek().dueNanos, endNanos);
        }
    }

    private void armTimer(long deadlineNanos, long nowNanos) {
        if (timer != null) {
            if (timerNanos <= deadlineNanos) {
                return;
            }
            timer.cancel();
        }
        timerNanos = deadlineNanos;
        timer = loop.schedule(Math.max(0, deadlineNanos - nowNanos), () -> {
            timer = null;
            runTurn();
        });
    }
}
