package dev.lattice.sequencer.document;

/** Bounds the bytes of the small edits that wait on a node. It admits one of any size while nothing else waits. */
public final class ByteBudget {
    private final long maxBytes;
    private long reservedBytes;

    public ByteBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public boolean tryReserve(long byteCount) {
        if (reservedBytes > 0 && reservedBytes + byteCount > maxBytes) {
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
