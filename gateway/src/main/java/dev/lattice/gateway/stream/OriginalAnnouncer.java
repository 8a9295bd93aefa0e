package dev.lattice.gateway.stream;

import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import java.util.concurrent.TimeUnit;

/**
 * Finds the edits of one connection that may precede their original, for a client that sends no provisional copies. Such a
 * client starts each attempt with its pending edits, and the last carries the original. See
 * docs/protocol.md#provisional-originals.
 */
final class OriginalAnnouncer {
    private static final int WINDOW_EDIT_COUNT = 8;

    /** A client whose edits were not overtaken sends no original. */
    private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(10);

    private long attempt = -1;
    private long firstBaseSeq;
    private long startNanos;
    private int windowEditCount;

    /** Whether further pending edits may have waited for an acknowledgement. */
    private boolean hasBacklog;

    /** Call it for each edit in order. Returns whether a later edit may carry the original of this one. */
    boolean expectsOriginal(ClientMessage.Submit submit, long nowNanos) {
        if (submit.attempt() != attempt) {
            attempt = submit.attempt();
            firstBaseSeq = submit.baseSeq();
            startNanos = nowNanos;
            windowEditCount = 0;
        }
        boolean isInFirstWindow = submit.baseSeq() == firstBaseSeq;
        hasBacklog |= isInFirstWindow
                && (++windowEditCount >= WINDOW_EDIT_COUNT || submit.delta().length > Limits.PART_BYTES);
        hasBacklog &= submit.originalsBytes() == 0 && nowNanos - startNanos < MAX_BACKLOG_NANOS;
        return isInFirstWindow || hasBacklog;
    }
}
