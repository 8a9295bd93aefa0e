package dev.lattice.sequencer.document;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a hot document's edits are sequenced. Gateways write to the readers of such a document only about once
 * per tick, so more frequent commits would cost fsyncs and wakeups without reaching a screen sooner. See
 * journal/flush-tick.md.
 */
final class CommitTick {
    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MIN_EDITS_PER_WINDOW = 12;

    /** Excludes a few fast clients, such as an import, whose throughput depends on the commit latency. */
    private static final int MIN_CLIENT_COUNT = 8;

    private long windowStartNanos;
    private int windowEditCount;
    private boolean hot;

    /** Counts an edit, and returns how long it should wait. All hot documents of a node share their ticks. */
    long recordEdit(long nowNanos, int clientCount, long tickNanos) {
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= RATE_WINDOW_NANOS) {
            hot = windowEditCount >= MIN_EDITS_PER_WINDOW
                    && windowNanos < 2 * RATE_WINDOW_NANOS
                    && clientCount >= MIN_CLIENT_COUNT;
            windowStartNanos = nowNanos;
            windowEditCount = 0;
        }
        windowEditCount++;
        return hot ? tickNanos - nowNanos % tickNanos : 0;
    }
}
