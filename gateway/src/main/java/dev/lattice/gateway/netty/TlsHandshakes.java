package dev.lattice.gateway.netty;

import dev.lattice.runtime.netty.NettyEventLoop;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Completes TLS handshakes on event loops of their own, and then moves each channel to its worker. A handshake takes
 * about a millisecond, and BoringSSL signs and exchanges keys on the channel's thread, even with a task executor.
 */
final class TlsHandshakes implements AutoCloseable {
    private static final int THREADS_PER_WORKER = 2;
    private static final int MAX_QUEUED_CHANNELS_PER_THREAD = 32;

    private final ClientTls tls;
    private final List<NettyEventLoop> loops;
    private final AtomicInteger queuedCount = new AtomicInteger();
    private int nextLoopIndex;

    TlsHandshakes(ClientTls tls, int workerCount) {
        this.tls = tls;
        loops = IntStream.range(0, THREADS_PER_WORKER * workerCount)
                .mapToObj(index -> new NettyEventLoop("gateway-tls-" + index))
                .toList();
    }

    /** Returns whether new connections should wait, so that their handshake timeout does not include this queue. */
    boolean isBacklogged() {
        return queuedCount.get() >= MAX_QUEUED_CHANNELS_PER_THREAD * loops.size();
    }

    /** Call it on one thread only, with a channel that has no event loop. */
    void startHandshake(SocketChannel accepted, Worker worker) {
        accepted.pipeline().addLast("initializer", new ChannelInitializer<SocketChannel>() {
            @Override
            protected void initChannel(SocketChannel channel) {
                channel.pipeline()
                        .addLast("tls", tls.createHandler(channel))
                        .addLast("handover", new Handover(channel, worker));
            }
        });
        queuedCount.incrementAndGet();
        nextLoopIndex = (nextLoopIndex + 1) % loops.size();
        loops.get(nextLoopIndex).getNettyLoop().register(accepted).addListener(future -> queuedCount.decrementAndGet());
    }

    @Override
    public void close() {
        loops.forEach(NettyEventLoop::close);
    }

    /** Holds the input that arrives with the end of the handshake until the worker has the channel. */
    private static final class Handover extends ChannelInboundHandlerAdapter {
        private final SocketChannel channel;
        private final Worker worker;
        private final ArrayDeque<Object> heldInput = new ArrayDeque<>(1);

        Handover(SocketChannel channel, Worker worker) {
            this.channel = channel;
            this.worker = worker;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            heldInput.add(message);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
                // Netty defers this until the current read has ended.
                channel.deregister().addListener(deregistered -> registerWithWorker(context));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            HttpConnection.closeAfterFailure(context, cause);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            heldInput.forEach(ReferenceCountUtil::release);
            heldInput.clear();
        }

        private void registerWithWorker(ChannelHandlerContext context) {
            // The tasks that the last read has queued must finish before another thread uses the channel.
            context.executor().execute(() -> {
                if (channel.isOpen()) {
                    worker.loop().getNettyLoop().register(channel);
                }
            });
        }

        @Override
        public void channelRegistered(ChannelHandlerContext context) {
            if (context.executor() != worker.loop().getNettyLoop()) {
                return;
            }
            HttpConnection.install(worker, channel);
            while (!heldInput.isEmpty()) {
                context.fireChannelRead(heldInput.remove());
            }
            context.fireChannelReadComplete();
            channel.pipeline().remove(this);
        }
    }
}
