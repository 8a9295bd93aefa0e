package dev.lattice.gateway.stream;

import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each document's new entries are written to its readers. A socket write costs far more than the entries
 * in it, so a document waits longer between flushes the more readers it has and the busier the event loop is. The first
 * entry after a pause is flushed at once.
 */
final class FlushScheduler {
    /** A timer lets the loop read its sockets first; a task that is queued by a task may not. */
    static final long YIELD_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final int MAX_WRITES_PER_TURN = 256;

    private static final int UNBATCHED_READER_COUNT = 8;
    private static final long INTERVAL_PER_READER_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    /** Shorter than the tick on which an owner commits a hot document, so that the two waits do not add up. */
    private static final long ROOM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(11);
    /** Limits one very large room to about a seventh of the loop's time. */
    private static final long LARGE_ROOM_INTERVAL_PER_READER_NANOS = TimeUnit.MICROSECONDS.toNanos(35);

    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    private static final long LOAD_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LOAD_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final double HIGH_WRITE_SHARE = 0.35;
    private static final double LOW_WRITE_SHARE = 0.25;

    private final EventLoop loop;
    private final ArrayDeque<FanOut> dueFlushes = new ArrayDeque<>();
    private final PriorityQueue<FanOut> delayedFlushes =
            new PriorityQueue<>(Comparator.comparingLong(fanOut -> fanOut.dueNanos));
    private final Runnable queuedTurn = this::runQueuedTurn;
    private boolean turnQueued;
    private EventLoop.@Nullable Timer timer;
    private long timerNanos;
    /** The interval that the loop's load imposes on every document. */
    private long loadIntervalNanos;

    private long windowStartNanos;
    private long windowWriteNanos;

    FlushScheduler(EventLoop loop) {
        this.loop = loop;
    }

    /** Calls {@link FanOut#flush} once. {@code fanOut} must not be scheduled already. */
    void scheduleFlush(FanOut fanOut, long nowNanos) {
        fanOut.dueNanos = fanOut.getLastFlushNanos() + getIntervalNanos(fanOut.getReaderCount());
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

    private long getIntervalNanos(int readerCount) {
        long roomNanos = readerCount <= UNBATCHED_READER_COUNT
                ? 0
                : Math.max(
                        Math.min(readerCount * INTERVAL_PER_READER_NANOS, ROOM_INTERVAL_NANOS),
                        readerCount * LARGE_ROOM_INTERVAL_PER_READER_NANOS);
        return Math.min(Math.max(roomNanos, loadIntervalNanos), MAX_INTERVAL_NANOS);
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
        recordWriteTime(endNanos - startNanos, endNanos);
        if (!dueFlushes.isEmpty()) {
            armTimer(endNanos + YIELD_NANOS, endNanos);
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

    private void recordWriteTime(long writeNanos, long nowNanos) {
        windowWriteNanos += writeNanos;
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos < LOAD_WINDOW_NANOS) {
            return;
        }
        double writeShare = (double) windowWriteNanos / windowNanos;
        if (writeShare > HIGH_WRITE_SHARE) {
            loadIntervalNanos = Math.min(loadIntervalNanos * 5 / 4 + LOAD_STEP_NANOS, MAX_INTERVAL_NANOS);
        } else if (writeShare < LOW_WRITE_SHARE) {
            loadIntervalNanos =
                    writeShare < LOW_WRITE_SHARE / 4 ? 0 : Math.max(0, loadIntervalNanos * 7 / 8 - LOAD_STEP_NANOS / 4);
        }
        windowStartNanos = nowNanos;
        windowWriteNanos = 0;
    }
}
