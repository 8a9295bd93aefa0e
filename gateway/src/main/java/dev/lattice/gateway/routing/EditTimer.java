package dev.lattice.gateway.routing;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.client.ClientMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times one document's edits from the submit to the owner's entry, as samples of the owner's health. It times at most one
 * a second, so that every document has the same weight, and only those that a healthy owner commits at once.
 */
final class EditTimer {
    /** The result of {@link #finishTiming} if the timed edit is not among the entries. */
    static final long NONE = Long.MIN_VALUE;

    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An edit that was a duplicate gets no answer. */
    private static final long TIMEOUT_NANOS = 10 * INTERVAL_NANOS;

    /** The owner transforms an edit past this many entries without yielding to other documents. */
    private static final int MAX_LAG_ENTRY_COUNT = 256;

    private @Nullable String clientId;
    private long clientSeq;
    private long startNanos = NONE;

    /** Whether the owner has committed an edit since the last {@link #reset}, and so has the document in memory. */
    private boolean isActive;

    /** Starts to time {@code edit} if it is due and suitable. {@code headSeq} is the owner's latest entry. */
    void recordSubmit(long nowNanos, String authorClientId, ClientMessage.Submit edit, long headSeq) {
        if (edit.delta().length > Limits.MAX_SMALL_EDIT_BYTES || headSeq - edit.baseSeq() > MAX_LAG_ENTRY_COUNT) {
            // The document's next edits wait for this one.
            reset();
        } else if (isActive
                && (startNanos == NONE
                        || nowNanos - startNanos >= (clientId == null ? INTERVAL_NANOS : TIMEOUT_NANOS))) {
            clientId = authorClientId;
            clientSeq = edit.clientSeq();
            startNanos = nowNanos;
        }
    }

    /** Returns when the timed edit was submitted if it is among {@code entries}, or else {@link #NONE}. */
    long finishTiming(List<byte[]> entries) {
        isActive |= !entries.isEmpty();
        if (clientId != null) {
            for (byte[] entry : entries) {
                if (Entry.hasEditId(entry, clientId, clientSeq)) {
                    clientId = null;
                    return startNanos;
                }
            }
        }
        return NONE;
    }

    /** Abandons the timed edit, and times none until the owner's next entry. */
    void reset() {
        clientId = null;
        isActive = false;
    }
}
