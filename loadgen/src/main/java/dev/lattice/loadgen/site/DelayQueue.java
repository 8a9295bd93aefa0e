package dev.lattice.loadgen.site;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection: delivers its source's bytes and close, in order and after the direction's delay. It is
 * confined to one event loop.
 *
 * <p>A cut direction holds its bytes, and delivers them after the cut unless the source has closed meanwhile.
 */
final class DelayQueue {
    /** How often a cut is tested for its end: Linux's minimum retransmission timeout. */
    static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    interface Destination {
        boolean isOpen();

        void write(ByteBuf bytes);

        void flush();

        /** Closes after the bytes that were written. */
        void close();
    }

    /** @param bytes null for the source's close */
    private record Chunk(long dueNanos, @Nullable ByteBuf bytes) {}

    private final LinkDirection direction;
    private final EventLoop loop;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>(4);
    private @Nullable Destination destination;
    private long queuedBytes;
    private boolean isTimerSet;

    DelayQueue(LinkDirection direction, EventLoop loop) {
        this.direction = direction;
        this.loop = loop;
    }

    /** Starts to deliver. What has been queued so far leaves now, as it would at the end of a handshake. */
    void startDelivery(Destination newDestination) {
        destination = newDestination;
        setTimer(System.nanoTime() + direction.getDelayNanos());
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    void enqueueBytes(ByteBuf bytes) {
        queuedBytes += bytes.readableBytes();
        enqueueChunk(bytes);
    }

    void enqueueClose() {
        if (direction.isCut()) {
            discardChunks();
        }
        enqueueChunk(null);
    }

    void discardChunks() {
        queuedBytes = 0;
        for (Chunk chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            if (chunk.bytes() != null) {
                chunk.bytes().release();
            }
        }
    }

    private void enqueueChunk(@Nullable ByteBuf bytes) {
        long dueNanos = System.nanoTime() + direction.getDelayNanos();
        chunks.add(new Chunk(dueNanos, bytes));
        setTimer(dueNanos);
    }

    private void setTimer(long timerNanos) {
        Destination receiver = destination;
        if (receiver != null && !isTimerSet && !chunks.isEmpty()) {
            isTimerSet = true;
            loop.schedule(
                    () -> writeDueChunks(receiver, timerNanos), timerNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void writeDueChunks(Destination receiver, long timerNanos) {
        isTimerSet = false;
        long nowNanos = System.nanoTime();
        if (!receiver.isOpen()) {
            discardChunks();
            return;
        }
        if (direction.isCut()) {
            setTimer(nowNanos + RETRY_NANOS);
            return;
        }
        while (!chunks.isEmpty() && chunks.element().dueNanos() - nowNanos <= 0) {
            Chunk chunk = chunks.remove();
            if (chunk.bytes() == null) {
                receiver.close();
            } else {
                int byteCount = chunk.bytes().readableBytes();
                queuedBytes -= byteCount;
                direction.recordChunk(byteCount, Math.min(nowNanos - chunk.dueNanos(), nowNanos - timerNanos));
                receiver.write(chunk.bytes());
            }
        }
        receiver.flush();
        if (!chunks.isEmpty()) {
            setTimer(chunks.element().dueNanos());
        }
    }
}
