package dev.lattice.gateway.stream;

import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each document's new entries are written to its readers. A socket write costs far more than the entries
 * in it, so a document waits longer between flushes the more readers it has and the busier the event loop is. Unless the
 * loop is busy, the first entry after a pause is flushed at once.
 */
final class FlushScheduler {

    private static final int MAX_WRITES_PER_TURN = 256;

    private static final int UNBATCHED_READER_COUNT = 8;
    private static final long INTERVAL_PER_READER_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
    /** Half the tick on which an owner commits a hot document, so that even a late commit does not delay the next. */
    private static final long ROOM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    /** Limits one very large room to about a third of the loop's time. */
    private static final long LARGE_ROOM_INTERVAL_PER_READER_NANOS = TimeUnit.MICROSECONDS.toNanos(30);

    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    private final EventLoop loop;
    private final LoadDelay loadDelay = new LoadDelay();
    private final ArrayDeque<FanOut> dueFlushes = new ArrayDeque<>();
    private final PriorityQueue<FanOut> delayedFlushes =
            new PriorityQueue<>(Comparator.comparingLong(fanOut -> fanOut.dueNanos));
    private final Runnable queuedTurn = this::runQueuedTurn;
    private boolean turnQueued;
    private EventLoop.@Nullable Timer timer;
    private long timerNanos;

    FlushScheduler(EventLoop loop) {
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
        int readerCount = fanOut.getReaderCount();
        if (readerCount <= UNBATCHED_READER_COUNT) {
            // Entries are sparse here. For the same longest wait, counting from the first one saves a third of the
            // writes.
            return nowNanos + loadDelay.getNanos();
        }
        long roomNanos = Math.max(
                Math.min(readerCount * INTERVAL_PER_READER_NANOS, ROOM_INTERVAL_NANOS),
                readerCount * LARGE_ROOM_INTERVAL_PER_READER_NANOS);
        return fanOut.getLastFlushNanos() + Math.min(Math.max(roomNanos, loadDelay.getNanos()), MAX_INTERVAL_NANOS);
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
        loadDelay.recordWriteTime(endNanos - startNanos, endNanos);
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
