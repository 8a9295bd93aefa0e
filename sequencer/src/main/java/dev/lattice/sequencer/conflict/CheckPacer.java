package dev.lattice.sequencer.conflict;

import dev.lattice.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Spaces the starts of a node's conflict checks. An overload makes every edit late, and so due for a check, and checks
 * at full speed would keep that overload going. See journal/cold-start.md.
 */
final class CheckPacer {
    /** The pause after a check's first read, as a multiple of that read, which takes longer on a busy machine. */
    private static final int PAUSE_MULTIPLE = 8;

    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * An idle pacer saves one pause per {@link #MAX_PAUSE_NANOS}. It so makes up for a handover, or for a check that has
     * blocked the later ones of its document while it waited for typing to end.
     */
    private static final long MAX_SKIPPED_PAUSE_COUNT =
            TimeUnit.MILLISECONDS.toNanos(JunctionTracker.QUIET_MILLIS) / MAX_PAUSE_NANOS;

    private final EventLoop loop;
    private final ArrayDeque<Consumer<Runnable>> waitingReads = new ArrayDeque<>();
    private boolean isBusy;
    private long idleStartNanos;
    private long skippablePauseCount;

    CheckPacer(EventLoop loop) {
        this.loop = loop;
        this.idleStartNanos = loop.getNanoTime();
    }

    /** Calls {@code startRead} in its turn. It must run its argument once, when the read has ended. */
    void addRead(Consumer<Runnable> startRead) {
        waitingReads.add(startRead);
        if (!isBusy) {
            skippablePauseCount = Math.min(
                    skippablePauseCount + (loop.getNanoTime() - idleStartNanos) / MAX_PAUSE_NANOS,
                    MAX_SKIPPED_PAUSE_COUNT);
            startNextRead();
        }
    }

    private void startNextRead() {
        isBusy = !waitingReads.isEmpty();
        if (isBusy) {
            long startNanos = loop.getNanoTime();
            waitingReads.remove().accept(() -> {
                long pauseNanos = PAUSE_MULTIPLE * (loop.getNanoTime() - startNanos);
                if (skippablePauseCount > 0) {
                    skippablePauseCount--;
                    pauseNanos = 0;
                }
                loop.schedule(Math.min(pauseNanos, MAX_PAUSE_NANOS), this::startNextRead);
            });
        } else {
            idleStartNanos = loop.getNanoTime();
        }
    }
}
