package dev.lattice.gateway.netty;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assigns accepted connections to the workers in turn. */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
    /** Few reads per turn, so that one flooding client cannot hold the event loop. */
    private static final RecvByteBufAllocator READ_ALLOCATOR =
            new AdaptiveRecvByteBufAllocator(256, 1_024, 64 << 10).maxMessagesPerRead(2);

    private static final long TLS_BACKLOG_PAUSE_MILLIS = 10;
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionAcceptor.class);

    private final List<Worker> workers;
    private final @Nullable ClientTls tls;
    private int nextWorkerIndex;

    ConnectionAcceptor(List<Worker> workers, @Nullable ClientTls tls) {
        this.workers = workers;
        this.tls = tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Worker worker = workers.get(nextWorkerIndex);
        nextWorkerIndex = (nextWorkerIndex + 1) % workers.size();
        var accepted = (SocketChannel) message;
        accepted.config().setRecvByteBufAllocator(READ_ALLOCATOR);
        accepted.pipeline().addLast("initializer", new ChannelInitializer<SocketChannel>() {
            @Override
            protected void initChannel(SocketChannel channel) {
                if (tls != null) {
                    channel.pipeline().addLast("tls", tls.createHandler(channel));
                }
                HttpConnection.install(worker, channel);
            }
        });
        worker.loop().getNettyLoop().register(accepted);
        if (tls != null && tls.isBacklogged()) {
            pauseAccepting(context, TLS_BACKLOG_PAUSE_MILLIS);
        }
    }

    /** The usual cause is the limit on open files, which retrying at once would only hit again. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.warn("Cannot accept a connection; pausing for 1 s: {}", cause.toString());
        pauseAccepting(context, 1_000);
    }

    private static void pauseAccepting(ChannelHandlerContext context, long pauseMillis) {
        context.channel().config().setAutoRead(false);
        context.executor()
                .schedule(() -> context.channel().config().setAutoRead(true), pauseMillis, TimeUnit.MILLISECONDS);
    }
}
