package dev.lattice.runtime.netty;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;

/** The socket implementation: epoll on Linux, NIO elsewhere. */
public final class NettyTransport {
    private NettyTransport() {}

    public static boolean isEpoll() {
        return Epoll.isAvailable();
    }

    public static Class<? extends SocketChannel> getSocketChannelClass() {
        return isEpoll() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerSocketChannel> getServerChannelClass() {
        return isEpoll() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    static IoHandlerFactory createIoHandlerFactory(Duration pollInterval) {
        SelectStrategyFactory strategies = pollInterval.isZero()
                ? DefaultSelectStrategyFactory.INSTANCE
                : () -> new PacedSelectStrategy(pollInterval.toNanos());
        return isEpoll()
                ? EpollIoHandler.newFactory(0, strategies)
                : NioIoHandler.newFactory(SelectorProvider.provider(), strategies);
    }

    /**
     * Makes writes wait while the kernel holds {@code maxBytes} that it has not yet sent. Unlike a small send buffer, this
     * does not limit the bytes in flight. Only the epoll transport has the option.
     */
    public static void limitUnsentBytes(SocketChannel channel, long maxBytes) {
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, maxBytes);
    }
}
