package dev.lattice.sequencer.document;

/** Bounds the bytes of input that wait on a node. It admits one item of any size while nothing else waits. */
public final class ByteBudget {
    /** Items under this size may use the budget's last quarter, so that large pastes cannot shut out keystrokes. */
    private static final int SMALL_ITEM_BYTES = 4096;

    private final long maxBytes;
    private long reservedBytes;

    public ByteBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public boolean tryReserve(long byteCount) {
        long limitBytes = byteCount < SMALL_ITEM_BYTES ? maxBytes : maxBytes / 4 * 3;
        if (reservedBytes > 0 && reservedBytes + byteCount > limitBytes) {
            return false;
        }
        reservedBytes += byteCount;
        return true;
    }

    public void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }
}
