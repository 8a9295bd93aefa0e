package dev.lattice.runtime.netty;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Link} over one channel. Frames are length-delimited, and are decoded in place from one heap buffer. */
final class NettyLink extends ChannelInboundHandlerAdapter implements Link {
    private static final Logger LOGGER = LoggerFactory.getLogger(NettyLink.class);
    private static final int HIGH_WATER_BYTES = 2 << 20;
    private static final int INITIAL_OUTPUT_BYTES = 64;
    private static final int CHUNK_BYTES = 256 << 10;

    /** A sender that ignores {@link #isWritable} loses the link at this backlog. */
    private static final long MAX_BACKLOG_BYTES = 2L * MAX_FRAME_BYTES;

    private final NettyEventLoop loop;
    private final FrameAccumulator input = new FrameAccumulator();
    private final Runnable flushTask = this::flushFrames;
    /** Large output, which is copied to pooled buffers only as the socket drains. See journal/large-creations.md. */
    private final ArrayDeque<ByteBuffer> deferredOutput = new ArrayDeque<>(1);

    private long deferredBytes;
    private LinkListener listener;
    private int maxFrameBytes;
    private ByteWriter output = ByteWriter.createGathering(INITIAL_OUTPUT_BYTES);
    private @Nullable Channel channel;
    private boolean flushScheduled;
    private boolean wasFull;
    private boolean closed;

    NettyLink(NettyEventLoop loop, LinkListener listener, int maxFrameBytes) {
        this.loop = loop;
        this.listener = listener;
        this.maxFrameBytes = maxFrameBytes;
    }

    @Override
    public void send(Encodable frame) {
        if (closed) {
            return;
        }
        output.writeDelimited(frame);
        wasFull |= output.size() >= HIGH_WATER_BYTES;
        if (!flushScheduled) {
            flushScheduled = true;
            loop.execute(flushTask);
        }
    }

    @Override
    public boolean isWritable() {
        return !closed
                && channel != null
                && channel.isWritable()
                && deferredBytes == 0
                && output.size() < HIGH_WATER_BYTES;
    }

    @Override
    public SegmentCounts countSegments() {
        return channel == null ? SegmentCounts.NONE : NettyTransport.countSegments(channel);
    }

    @Override
    public void close() {
        closed = true;
        deferredOutput.clear();
        if (channel != null) {
            channel.close();
        }
    }

    boolean isClosed() {
        return closed;
    }

    /** Hands an accepted link to its service. */
    void acceptLink(LinkListener serviceListener) {
        listener = serviceListener;
        maxFrameBytes = MAX_FRAME_BYTES;
        if (!closed) {
            listener.onOpen(this);
        }
    }

    /** Closes the link and tells the listener, from a task of its own. */
    void failLink(Throwable cause) {
        LOGGER.debug("Link failed: channel={}", channel, cause);
        loop.execute(this::notifyClose);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        if (closed) {
            context.close();
            return;
        }
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(HIGH_WATER_BYTES / 2, HIGH_WATER_BYTES));
        flushFrames();
        listener.onOpen(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            input.appendBytes(bytes);
        } finally {
            bytes.release();
        }
        if (!closed) {
            listener.onBytesReceived(this);
        }
        try {
            boolean hasFrame = false;
            ByteReader frame;
            while (!closed && (frame = input.pollFrame(maxFrameBytes)) != null) {
                hasFrame = true;
                listener.onFrame(this, frame);
            }
            if (!hasFrame && !closed) {
                listener.onReadProgress(this);
            }
        } catch (MalformedDataException exception) {
            LOGGER.warn("Closing the link to {}: {}", context.channel().remoteAddress(), exception.getMessage());
            notifyClose();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            loop.execute(this::notifyWritable);
        } else {
            wasFull = true;
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        notifyClose();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof DecoderException) {
            LOGGER.warn("TLS failed with {}: {}", context.channel().remoteAddress(), cause.getMessage());
        } else if (!(cause instanceof IOException)) {
            NettyEventLoop.reportUncaughtException(cause);
        }
        context.close();
    }

    private void flushFrames() {
        flushScheduled = false;
        if (closed || channel == null || output.size() == 0) {
            return;
        }
        // A closed channel reports an infinite backlog.
        if (channel.isActive() && channel.bytesBeforeWritable() + deferredBytes > MAX_BACKLOG_BYTES) {
            LOGGER.warn(
                    "Closing the link to {}: its backlog exceeds {} bytes", channel.remoteAddress(), MAX_BACKLOG_BYTES);
            notifyClose();
            return;
        }
        if (deferredBytes > 0 || output.size() > HIGH_WATER_BYTES || output.hasReferences()) {
            deferredOutput.addAll(output.listSegments());
            deferredBytes += output.size();
            output = ByteWriter.createGathering(INITIAL_OUTPUT_BYTES);
            wasFull = true;
        } else {
            ByteBuf bytes = copyToDirectBuffer(channel, output.getBuffer(), 0, output.size());
            if (output.getBuffer().length > HIGH_WATER_BYTES) {
                output = ByteWriter.createGathering(INITIAL_OUTPUT_BYTES);
            }
            output.clear();
            channel.writeAndFlush(bytes, channel.voidPromise());
        }
        if (wasFull) {
            loop.execute(this::notifyWritable);
        }
    }

    private void writeDeferredOutput() {
        while (channel != null && channel.isWritable() && !deferredOutput.isEmpty()) {
            ByteBuffer source = deferredOutput.element();
            int byteCount = Math.min(source.remaining(), CHUNK_BYTES);
            ByteBuf bytes =
                    copyToDirectBuffer(channel, source.array(), source.arrayOffset() + source.position(), byteCount);
            source.position(source.position() + byteCount);
            deferredBytes -= byteCount;
            if (!source.hasRemaining()) {
                deferredOutput.remove();
            }
            channel.writeAndFlush(bytes, channel.voidPromise());
        }
    }

    private static ByteBuf copyToDirectBuffer(Channel channel, byte[] source, int offset, int byteCount) {
        return channel.alloc().directBuffer(byteCount).writeBytes(source, offset, byteCount);
    }

    private void notifyWritable() {
        writeDeferredOutput();
        if (wasFull && isWritable()) {
            wasFull = false;
            listener.onWritable(this);
        }
    }

    private void notifyClose() {
        if (!closed) {
            close();
            listener.onClose(this);
        }
    }
}
