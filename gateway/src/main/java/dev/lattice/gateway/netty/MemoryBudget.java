package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the large requests and responses that all connections hold together. */
final class MemoryBudget {
    /** Every connection may hold this much, so that large requests cannot crowd out keystrokes. */
    private static final int UNCOUNTED_BYTES = 64 << 10;

    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** One connection's share. Not thread-safe. */
    final class Reservation {
        private long countedBytes;

        /** Sets the share to {@code byteCount}, or releases it and throws {@code OVERLOADED}. */
        void resize(long byteCount) {
            long increase = Math.max(0, byteCount - UNCOUNTED_BYTES) - countedBytes;
            if (increase == 0) {
                return;
            }
            countedBytes += increase;
            long totalBytes = usedBytes.addAndGet(increase);
            // A request that is alone always fits, or it could never succeed.
            if (increase > 0 && totalBytes > maxBytes && totalBytes > countedBytes) {
                release();
                throw new RefusalException(ErrorCode.OVERLOADED, "The gateway holds too many large messages", 1_000);
            }
        }

        void release() {
            resize(0);
        }
    }
}
