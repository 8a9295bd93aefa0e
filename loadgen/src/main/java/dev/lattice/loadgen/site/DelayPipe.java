package dev.lattice.loadgen.site;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** One direction of a relayed connection: a {@link DelayQueue} between two channels of one event loop. */
final class DelayPipe extends ChannelInboundHandlerAdapter {
    /** The source is not read while this much is queued. Linux's largest default send buffer. */
    private static final int WINDOW_BYTES = 4 << 20;

    private final Channel source;
    private final DelayQueue queue;
    private long pendingWriteBytes;

    DelayPipe(LinkDirection direction, Channel source) {
        this.source = source;
        queue = new DelayQueue(direction, source.eventLoop());
    }

    void startDelivery(Channel destination) {
        queue.startDelivery(new DelayQueue.Destination() {
            @Override
            public boolean isOpen() {
                return destination.isOpen();
            }

            @Override
            public void write(ByteBuf bytes) {
                int byteCount = bytes.readableBytes();
                pendingWriteBytes += byteCount;
                destination.write(bytes).addListener(unused -> {
                    pendingWriteBytes -= byteCount;
                    updateAutoRead();
                });
            }

            @Override
            public void flush() {
                destination.flush();
            }

            @Override
            public void close() {
                destination.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            }
        });
    }

    boolean hasBytes() {
        return queue.getQueuedBytes() > 0;
    }

    void discardChunks() {
        queue.discardChunks();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        queue.enqueueBytes((ByteBuf) message);
        updateAutoRead();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        queue.enqueueClose();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void updateAutoRead() {
        source.config().setAutoRead(queue.getQueuedBytes() + pendingWriteBytes < WINDOW_BYTES);
    }
}
