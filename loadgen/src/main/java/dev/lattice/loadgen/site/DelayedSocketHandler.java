package dev.lattice.loadgen.site;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The first handler of a connecting channel, below TLS: delays its handshake, and the bytes and close of both ends. */
final class DelayedSocketHandler extends ChannelDuplexHandler {
    private final Link link;
    private final DelayQueue outboundQueue;
    private final DelayQueue inboundQueue;
    private boolean isClosedLocally;

    DelayedSocketHandler(Link link, Channel channel) {
        this.link = link;
        outboundQueue = new DelayQueue(link.forward(), channel.eventLoop());
        inboundQueue = new DelayQueue(link.backward(), channel.eventLoop());
        // The pipeline must outlive the peer's close or reset, until inboundQueue has delivered it.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setAutoClose(false);
    }

    @Override
    public void connect(
            ChannelHandlerContext context,
            SocketAddress remoteAddress,
            @Nullable SocketAddress localAddress,
            ChannelPromise promise) {
        scheduleHandshake(context, promise, link.getRoundTripNanos());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        outboundQueue.startDelivery(new Peer(context));
        inboundQueue.startDelivery(new Application(context));
        context.fireChannelActive();
    }

    /** Succeeds at once, like a write to a socket's send buffer. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        var bytes = (ByteBuf) message;
        if (isClosedLocally || !context.channel().isOpen()) {
            bytes.release();
            promise.tryFailure(new ClosedChannelException());
        } else {
            outboundQueue.enqueueBytes(bytes);
            promise.trySuccess();
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        // The outboundQueue flushes what it delivers.
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (!context.channel().isActive()) {
            outboundQueue.discardChunks();
            context.close(promise);
            return;
        }
        if (!isClosedLocally) {
            isClosedLocally = true;
            inboundQueue.discardChunks();
            outboundQueue.enqueueClose();
        }
        context.channel().closeFuture().addListener(unused -> promise.trySuccess());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        if (isClosedLocally) {
            bytes.release();
        } else {
            inboundQueue.enqueueBytes(bytes);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // The inboundQueue reports the reads that it delivers.
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inboundQueue.enqueueClose();
        }
    }

    /** A reset arrives as a close, as it does through a relay. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        inboundQueue.enqueueClose();
    }

    private void scheduleHandshake(ChannelHandlerContext context, ChannelPromise promise, long delayNanos) {
        context.executor().schedule(() -> finishHandshake(context, promise), delayNanos, TimeUnit.NANOSECONDS);
    }

    private void finishHandshake(ChannelHandlerContext context, ChannelPromise promise) {
        if (!context.channel().isOpen()) {
            promise.tryFailure(new ClosedChannelException());
        } else if (link.isEitherDirectionCut()) {
            scheduleHandshake(context, promise, DelayQueue.RETRY_NANOS);
        } else {
            context.connect(link.targetAddress(), promise);
        }
    }

    private record Peer(ChannelHandlerContext context) implements DelayQueue.Destination {
        @Override
        public boolean isOpen() {
            return context.channel().isOpen();
        }

        @Override
        public void write(ByteBuf bytes) {
            context.write(bytes);
        }

        @Override
        public void flush() {
            context.flush();
        }

        @Override
        public void close() {
            context.write(Unpooled.EMPTY_BUFFER).addListener(unused -> context.close());
        }
    }

    private record Application(ChannelHandlerContext context) implements DelayQueue.Destination {
        @Override
        public boolean isOpen() {
            return context.channel().isOpen();
        }

        @Override
        public void write(ByteBuf bytes) {
            context.fireChannelRead(bytes);
        }

        @Override
        public void flush() {
            context.fireChannelReadComplete();
        }

        @Override
        public void close() {
            context.close();
        }
    }
}
