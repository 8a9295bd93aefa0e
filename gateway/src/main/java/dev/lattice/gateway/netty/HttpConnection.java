package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.TimerWheel;
import dev.lattice.gateway.http.Json;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a connection's HTTP requests one at a time and in order, until it closes or becomes a stream. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final long FIRST_REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** Longer than the 60 s for which common load balancers keep an idle connection. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(75);

    /** The slowest supported link carries 3 kB/s. */
    private static final long MAX_NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / 3_000;
    /** Closing with unread input resets the connection, which could discard the response before the client reads it. */
    private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int BODY_SLICE_BYTES = 256 << 10;
    private static final HttpDecoderConfig DECODER_CONFIG =
            new HttpDecoderConfig().setMaxHeaderSize(16 << 10).setMaxChunkSize(64 << 10);
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

    private final Worker worker;
    private final SocketChannel channel;

    private final ArrayDeque<HttpObject> pendingInput = new ArrayDeque<>(2);
    private final Timeout timeout = new Timeout();
    private @Nullable HttpExchange exchange;
    private @Nullable Runnable upgrade;
    private boolean suspended;
    private boolean processing;
    private boolean closing;

    private HttpConnection(Worker worker, SocketChannel channel) {
        this.worker = worker;
        this.channel = channel;
    }

    /** Must run on the worker's loop. */
    static void install(Worker worker, SocketChannel channel) {
        var connection = new HttpConnection(worker, channel);
        channel.pipeline().addLast("codec", new HttpServerCodec(DECODER_CONFIG)).addLast("http", connection);
        connection.timeout.restart(FIRST_REQUEST_TIMEOUT_NANOS);
    }

    boolean isOpen() {
        return channel.isActive();
    }

    /** Holds further input until {@link #resumeInput} is called or a response has been written. */
    void suspendInput() {
        suspended = true;
    }

    void resumeInput(boolean sendsContinue) {
        if (sendsContinue) {
            channel.writeAndFlush(new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
        }
        suspended = false;
        processInput();
    }

    void sendResponse(HttpResponse head, ByteChunks body, boolean keepAlive) {
        suspended = true;
        channel.write(head);
        writeBody(body, 0, keepAlive);
    }

    /** Netty copies each write to direct memory, so a large body takes one turn of the event loop per slice. */
    private void writeBody(ByteChunks body, int offset, boolean keepAlive) {
        int endOffset = Math.min(body.size(), offset + BODY_SLICE_BYTES);
        ByteBuf slice = Unpooled.wrappedBuffer(body.copyRange(offset, BODY_SLICE_BYTES));
        boolean isLast = endOffset == body.size();
        channel.writeAndFlush(isLast ? new DefaultLastHttpContent(slice) : new DefaultHttpContent(slice))
                .addListener(write -> {
                    if (write.isSuccess() && !isLast) {
                        timeout.extendForTransfer(BODY_SLICE_BYTES);
                        worker.loop().schedule(EventLoop.YIELD_NANOS, () -> writeBody(body, endOffset, keepAlive));
                    } else {
                        finishResponse(keepAlive && write.isSuccess());
                    }
                });
    }

    private void finishResponse(boolean keepAlive) {
        releaseExchange();
        if (keepAlive) {
            timeout.restart(IDLE_TIMEOUT_NANOS);
        } else {
            closeGracefully();
        }
        resumeInput(false);
    }

    /** Passes the channel to a stream's handlers. The decoder must reach the end of the request before it is removed. */
    void upgradeAfterRequest(Consumer<SocketChannel> installHandlers) {
        upgrade = () -> {
            timeout.cancel();
            channel.pipeline().get(HttpServerCodec.class).removeOutboundHandler();
            installHandlers.accept(channel);
            channel.pipeline().remove(this).remove(HttpServerCodec.class);
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpObject input) {
            pendingInput.add(input);
            processInput();
        } else {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        closing = true;
        timeout.cancel();
        releaseExchange();
        exchange = null;
        upgrade = null;
        pendingInput.forEach(ReferenceCountUtil::release);
        pendingInput.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfterFailure(context, cause);
    }

    static void closeAfterFailure(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOGGER.debug("HTTP connection failed", cause);
        } else {
            LOGGER.error("HTTP connection failed unexpectedly", cause);
        }
        context.close();
    }

    private void processInput() {
        if (processing) {
            return;
        }
        processing = true;
        try {
            while (!suspended && !pendingInput.isEmpty()) {
                HttpObject input = pendingInput.remove();
                try {
                    if (!closing) {
                        handleInput(input);
                    }
                } finally {
                    ReferenceCountUtil.release(input);
                }
            }
        } finally {
            processing = false;
        }
        // One queued object is normal: the end of a request whose head is being authenticated.
        channel.config().setAutoRead(pendingInput.size() <= 1);
    }

    private void handleInput(HttpObject input) {
        if (input instanceof HttpRequest head) {
            timeout.restart(worker.exchangeTimeout().toNanos());
            exchange = new HttpExchange(worker, this, head);
            exchange.start();
        } else if (exchange != null && input.decoderResult().isFailure()) {
            exchange.refuse(Json.createMalformed(
                    "Invalid HTTP body: " + input.decoderResult().cause().getMessage()));
            closeGracefully();
        } else if (upgrade != null && input instanceof LastHttpContent) {
            upgrade.run();
        } else if (exchange != null) {
            ByteBuf content = ((HttpContent) input).content();
            if (exchange.hasValidToken()) {
                timeout.extendForTransfer(content.readableBytes());
            }
            exchange.handleContent(content, input instanceof LastHttpContent);
        }
    }

    private void releaseExchange() {
        if (exchange != null) {
            exchange.release();
        }
    }

    private void closeGracefully() {
        if (!closing) {
            closing = true;
            timeout.restart(CLOSE_TIMEOUT_NANOS);
            channel.shutdownOutput();
        }
    }

    private final class Timeout extends TimerWheel.Task {
        private static final long CANCELLED = Long.MAX_VALUE;

        private long deadlineNanos = CANCELLED;

        void restart(long delayNanos) {
            deadlineNanos = worker.loop().getNanoTime() + delayNanos;
            worker.core().getWheel().schedule(this, deadlineNanos);
        }

        void extendForTransfer(int byteCount) {
            if (deadlineNanos != CANCELLED) {
                deadlineNanos = Math.min(
                        deadlineNanos + byteCount * MAX_NANOS_PER_BYTE,
                        worker.loop().getNanoTime() + worker.exchangeTimeout().toNanos());
            }
        }

        void cancel() {
            deadlineNanos = CANCELLED;
        }

        @Override
        protected void handleTimer(long nowNanos) {
            if (nowNanos >= deadlineNanos) {
                channel.close();
            } else if (deadlineNanos != CANCELLED) {
                worker.core().getWheel().schedule(this, deadlineNanos);
            }
        }
    }
}
