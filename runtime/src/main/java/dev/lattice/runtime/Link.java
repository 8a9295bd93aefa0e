package dev.lattice.runtime;

import dev.lattice.protocol.codec.Encodable;

/**
 * An ordered, framed connection. The peer receives a prefix of the frames sent, without gaps or duplicates. A link to a
 * paused or partitioned peer stays open and silent; the link of a dead process closes.
 */
public interface Link {
    /** Counts of data segments since the link opened. They may wrap around. */
    record SegmentCounts(long sentCount, long lostCount) {
        public static final SegmentCounts NONE = new SegmentCounts(0, 0);
    }

    /** The largest encoded frame. */
    int MAX_FRAME_BYTES = 128 << 20;

    /**
     * Encodes {@code frame} now. The frames of one event loop iteration share one socket write. Frames sent while
     * connecting are buffered, and frames sent after closing are dropped.
     */
    void send(Encodable frame);

    /** Returns false while connecting, after closing and while the send buffer is full. Senders must then pause. */
    boolean isWritable();

    /** Returns what TCP has sent and lost on this link, or {@link SegmentCounts#NONE} where the system does not say. */
    SegmentCounts countSegments();

    /** Closes the link, dropping unsent frames. The listener receives no further call, not even {@code onClose}. */
    void close();
}
