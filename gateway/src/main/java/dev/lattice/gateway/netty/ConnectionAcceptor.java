package dev.lattice.gateway.netty;

import dev.lattice.runtime.netty.NettyTransport;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes connections from the kernel at once, and assigns them to the workers a few at a time. In a reconnect storm they
 * must wait here: the kernel's queue is short, and a client that overflows it retries only after a second or more. The
 * limit on open files bounds the queue. See journal/reconnect-storm.md.
 */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
    private static final int ACCEPTS_PER_TURN = 512;
    private static final int REGISTRATIONS_PER_TURN = 128;
    private static final long TURN_INTERVAL_MICROS = 200;
    private static final long TLS_BACKLOG_INTERVAL_MICROS = 5_000;
    /** By default, Linux would queue up to 4 MiB for each reader that has stalled. */
    private static final long MAX_UNSENT_BYTES = 128 << 10;

    /** Few reads per turn, so that one flooding client cannot hold the event loop. */
    private static final RecvByteBufAllocator READ_ALLOCATOR =
            new AdaptiveRecvByteBufAllocator(256, 1_024, 64 << 10).maxMessagesPerRead(2);

    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionAcceptor.class);

    private final List<Worker> workers;
    private final @Nullable TlsHandshakes handshakes;
    private final ArrayDeque<SocketChannel> waitingChannels = new ArrayDeque<>();
    private final ConnectionLimit limit;
    private int nextWorkerIndex;
    private boolean turnScheduled;

    ConnectionAcceptor(List<Worker> workers, @Nullable TlsHandshakes handshakes, ConnectionLimit limit) {
        this.workers = workers;
        this.handshakes = handshakes;
        this.limit = limit;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // With respectMaybeMoreData, Netty's epoll transport stops after one accept per turn of the event loop.
        context.channel()
                .config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false))
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(ACCEPTS_PER_TURN);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var channel = (SocketChannel) message;
        if (!limit.tryAddConnection()) {
            // Closing sends the client to another gateway at once, instead of after its timeout.
            channel.unsafe().closeForcibly();
            return;
        }
        waitingChannels.add(channel);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!turnScheduled) {
            runTurn(context);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        // A channel without an event loop cannot be closed through its pipeline.
        waitingChannels.forEach(channel -> channel.unsafe().closeForcibly());
        waitingChannels.clear();
    }

    /** The usual cause is the limit on open files, which retrying at once would only hit again. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.warn("Cannot accept a connection; pausing for 1 s: {}", cause.toString());
        context.channel().config().setAutoRead(false);
        context.executor().schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }

    private void runTurn(ChannelHandlerContext context) {
        for (int count = 0; !isBacklogged() && count < REGISTRATIONS_PER_TURN && !waitingChannels.isEmpty(); count++) {
            registerChannel(waitingChannels.remove());
        }
        turnScheduled = !waitingChannels.isEmpty();
        if (turnScheduled) {
            context.executor()
                    .schedule(
                            () -> runTurn(context),
                            isBacklogged() ? TLS_BACKLOG_INTERVAL_MICROS : TURN_INTERVAL_MICROS,
                            TimeUnit.MICROSECONDS);
        }
    }

    private boolean isBacklogged() {
        return handshakes != null && handshakes.isBacklogged();
    }

    private void registerChannel(SocketChannel accepted) {
        if (handshakes != null && NettyTransport.isClosedByPeer(accepted)) {
            // Its client has timed out in the queue. Handshakes for such clients would make all later ones time out
            // too.
            accepted.unsafe().closeForcibly();
            limit.removeConnection();
            return;
        }
        Worker worker = workers.get(nextWorkerIndex);
        nextWorkerIndex = (nextWorkerIndex + 1) % workers.size();
        accepted.config().setRecvByteBufAllocator(READ_ALLOCATOR);
        NettyTransport.limitUnsentBytes(accepted, MAX_UNSENT_BYTES);
        accepted.closeFuture().addListener(future -> limit.removeConnection());
        if (handshakes != null) {
            handshakes.startHandshake(accepted, worker);
            return;
        }
        accepted.pipeline().addLast("initializer", new ChannelInitializer<SocketChannel>() {
            @Override
            protected void initChannel(SocketChannel channel) {
                HttpConnection.install(worker, channel);
            }
        });

        worker.loop().getNettyLoop().register(accepted);
    }
}
