package dev.lattice.loadgen.site;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a relayed connection: writes what its source channel reads to the destination channel, in order and
 * after the direction's delay. The source's close is delayed likewise. Both channels belong to one event loop.
 *
 * <p>A cut direction holds its bytes, and delivers them after the cut unless the source has closed meanwhile.
 */
final class DelayPipe extends ChannelInboundHandlerAdapter {
    /** How often a cut is tested for its end: Linux's minimum retransmission timeout. */
    static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The source is not read while this much is queued. Linux's largest default send buffer. */
    private static final int WINDOW_BYTES = 4 << 20;

    /** @param bytes null for the source's close */
    private record Chunk(long dueNanos, @Nullable ByteBuf bytes) {}

    private final LinkDirection direction;
    private final Channel source;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>(4);
    private @Nullable Channel destination;
    private long unwrittenBytes;
    private boolean isTimerSet;

    DelayPipe(LinkDirection direction, Channel source) {
        this.direction = direction;
        this.source = source;
    }

    /** Starts to deliver. What has been read so far leaves now, as it would at the end of a handshake. */
    void startDelivery(Channel destinationChannel) {
        destination = destinationChannel;
        setTimer(System.nanoTime() + direction.getDelayNanos());
    }

    boolean hasBytes() {
        return unwrittenBytes > 0;
    }

    void discardChunks() {
        for (Chunk chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            if (chunk.bytes() != null) {
                addUnwrittenBytes(-chunk.bytes().readableBytes());
                chunk.bytes().release();
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        addUnwrittenBytes(bytes.readableBytes());
        enqueueChunk(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (direction.isCut()) {
            discardChunks();
        }
        enqueueChunk(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void enqueueChunk(@Nullable ByteBuf bytes) {
        long dueNanos = System.nanoTime() + direction.getDelayNanos();
        chunks.add(new Chunk(dueNanos, bytes));
        setTimer(dueNanos);
    }

    private void setTimer(long timerNanos) {
        Channel channel = destination;
        if (channel != null && !isTimerSet && !chunks.isEmpty()) {
            isTimerSet = true;
            source.eventLoop()
                    .schedule(
                            () -> writeDueChunks(channel, timerNanos),
                            timerNanos - System.nanoTime(),
                            TimeUnit.NANOSECONDS);
        }
    }

    private void writeDueChunks(Channel channel, long timerNanos) {
        isTimerSet = false;
        long nowNanos = System.nanoTime();
        if (!channel.isOpen()) {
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
                channel.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            } else {
                int byteCount = chunk.bytes().readableBytes();
                direction.recordChunk(byteCount, Math.min(nowNanos - chunk.dueNanos(), nowNanos - timerNanos));
                channel.write(chunk.bytes()).addListener(unused -> addUnwrittenBytes(-byteCount));
            }
        }
        channel.flush();
        if (!chunks.isEmpty()) {
            setTimer(chunks.element().dueNanos());
        }
    }

    private void addUnwrittenBytes(int byteCount) {
        unwrittenBytes += byteCount;
        source.config().setAutoRead(unwrittenBytes < WINDOW_BYTES);
    }
}
