package dev.lattice.gateway.stream;

import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.health.BatchDelay;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each document's new entries are written to its readers. A socket write costs far more than the entries
 * in it, so a document waits for the {@link BatchDelay} from its first unflushed entry, less that entry's wait for its
 * commit. On a quiet loop that is zero, and {@link EntryDensity} adapts it to the document.
 */
final class FlushScheduler {
    private static final int MAX_WRITES_PER_TURN = 256;

    /** Limits one room to about a third of the loop's time. */
    private static final long INTERVAL_PER_READER_NANOS = TimeUnit.MICROSECONDS.toNanos(30);

    /** Keeps an audience within 100 ms. If its writes take longer than this, the due flushes run in turn. */
    private static final long MAX_ROOM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(64);

    /** What a flush costs apart from its writes, in writes: reading and forwarding an edit, and receiving its entry. */
    private static final int OVERHEAD_WRITE_COUNT = 10;

    /** Due times are rounded down to this, so that documents share a wakeup. */
    private static final long SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The fastest commit is forgotten at 1 ms a second. */
    private static final int MINIMUM_DRIFT_PERIOD = 1_000;

    /** The interval between the commits of an owner that is over its CPU budget. */
    private static final long MAX_MEAN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    /** Keeps one stall of an owner from raising the mean for long. */
    private static final long MAX_WAIT_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int WAIT_SAMPLE_COUNT = 512;

    private record Flush(FanOut fanOut, long dueNanos) {}

    private final EventLoop loop;
    private final BatchDelay batchDelay;
    private final ArrayDeque<Flush> dueFlushes = new ArrayDeque<>();
    private final PriorityQueue<Flush> delayedFlushes = new PriorityQueue<>(Comparator.comparingLong(Flush::dueNanos));
    private final Runnable queuedTurn = this::runQueuedTurn;
    private boolean turnQueued;
    private EventLoop.@Nullable Timer timer;
    private long timerNanos;
    private long minReplicationNanos = Long.MAX_VALUE / 2;
    private long meanWaitNanos;
    private long lastCommitNanos;

    FlushScheduler(EventLoop loop, BatchDelay batchDelay) {
        this.batchDelay = batchDelay;
        this.loop = loop;
    }

    /** Calls {@link FanOut#flush} once for each of a document's groups that has new entries and is not scheduled already. */
    void scheduleFlushes(List<FanOut> fanOuts, EntryDensity density, int readerCount, int replicationMicros) {
        long nowNanos = loop.getNanoTime();
        long delayNanos = density.recordCommit(nowNanos, batchDelay.getNanos(nowNanos));
        long earliestNanos = nowNanos + delayNanos - computeCommitWaitNanos(replicationMicros, nowNanos);
        long intervalNanos = Math.min(MAX_ROOM_INTERVAL_NANOS, readerCount * INTERVAL_PER_READER_NANOS);
        int writeCount = 0;
        for (FanOut fanOut : fanOuts) {
            if (fanOut.tryRequestFlush(nowNanos)) {
                writeCount += fanOut.getReaderCount();
                scheduleFlush(fanOut, Math.max(earliestNanos, fanOut.getLastFlushNanos() + intervalNanos), nowNanos);
            }
        }
        if (writeCount > 0) {
            batchDelay.recordItems(writeCount + OVERHEAD_WRITE_COUNT, nowNanos);
        }
    }

    /**
     * Returns the part of this commit's time that counts toward the delay. The distance between sites does not, nor does
     * a slowness of all commits, which would use up the delay and leave the writes unbounded.
     */
    private long computeCommitWaitNanos(int replicationMicros, long nowNanos) {
        if (replicationMicros == 0) {
            return 0;
        }
        long replicationNanos = TimeUnit.MICROSECONDS.toNanos(replicationMicros);
        minReplicationNanos =
                Math.min(replicationNanos, minReplicationNanos + (nowNanos - lastCommitNanos) / MINIMUM_DRIFT_PERIOD);
        lastCommitNanos = nowNanos;
        long waitNanos = replicationNanos - minReplicationNanos;
        meanWaitNanos += (Math.min(waitNanos, MAX_WAIT_SAMPLE_NANOS) - meanWaitNanos) / WAIT_SAMPLE_COUNT;
        return Math.max(0, waitNanos - Math.max(0, meanWaitNanos - MAX_MEAN_WAIT_NANOS));
    }

    private void scheduleFlush(FanOut fanOut, long dueNanos, long nowNanos) {
        var flush = new Flush(fanOut, dueNanos - dueNanos % SLOT_NANOS);
        if (flush.dueNanos() > nowNanos) {
            delayedFlushes.add(flush);
            armTimer(flush.dueNanos(), nowNanos);
        } else {
            dueFlushes.add(flush);
            if (!turnQueued) {
                turnQueued = true;
                loop.execute(queuedTurn);
            }
        }
    }

    private void runQueuedTurn() {
        turnQueued = false;
        runTurn();
    }

    private void runTurn() {
        long startNanos = loop.getNanoTime();
        while (!delayedFlushes.isEmpty() && delayedFlushes.peek().dueNanos() <= startNanos) {
            dueFlushes.add(delayedFlushes.remove());
        }
        // The batch grows with the backlog, or arrivals could outpace the turns.
        int maxWriteCount = Math.max(MAX_WRITES_PER_TURN, dueFlushes.size());
        for (int writeCount = 0; writeCount < maxWriteCount && !dueFlushes.isEmpty(); ) {
            FanOut fanOut = dueFlushes.remove().fanOut();
            writeCount += fanOut.getReaderCount();
            fanOut.flush(startNanos);
        }
        long endNanos = loop.getNanoTime();

        if (!dueFlushes.isEmpty()) {
            armTimer(endNanos + EventLoop.YIELD_NANOS, endNanos);
        } else if (!delayedFlushes.isEmpty()) {
            armTimer(delayedFlushes.peek().dueNanos(), endNanos);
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
