package dev.lattice.runtime.netty;

import dev.lattice.runtime.Link.SegmentCounts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.IoHandlerFactory;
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
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The socket implementation: epoll on Linux, NIO elsewhere. */
public final class NettyTransport {
    /** {@code getsockopt(IPPROTO_TCP, TCP_INFO)}. Netty's {@code EpollTcpInfo} ends before two of the fields below. */
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption("LATTICE_TCP_INFO", 6, 11, 220);

    /** {@code setsockopt(IPPROTO_TCP, TCP_RTO_MAX_MS)}, from Linux 6.15. */
    private static final IntegerUnixChannelOption TCP_RTO_MAX_MS =
            new IntegerUnixChannelOption("LATTICE_TCP_RTO_MAX_MS", 6, 44);

    private static final int TCP_ESTABLISHED = 1;

    // Offsets in Linux's struct tcp_info.
    private static final int TOTAL_RETRANS_OFFSET = 100;
    private static final int DATA_SEGS_OUT_OFFSET = 156;
    private static final int DSACK_DUPS_OFFSET = 216;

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

    /** Counts a retransmission as a loss unless the peer reported it as a duplicate. Only the epoll transport can count. */
    static SegmentCounts countSegments(Channel channel) {
        if (!isEpoll() || !channel.isActive()) {
            return SegmentCounts.NONE;
        }
        ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
        return new SegmentCounts(
                Integer.toUnsignedLong(info.getInt(DATA_SEGS_OUT_OFFSET)),
                info.getInt(TOTAL_RETRANS_OFFSET) - info.getInt(DSACK_DUPS_OFFSET));
    }

    /** Returns whether the peer has closed or reset the connection, even behind unread input. Only epoll can tell. */
    public static boolean isClosedByPeer(SocketChannel channel) {
        return channel instanceof EpollSocketChannel epollChannel
                && epollChannel.tcpInfo().state() != TCP_ESTABLISHED;
    }

    static IoHandlerFactory createIoHandlerFactory() {
        return isEpoll() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Caps the backoff of TCP's retransmissions at {@code maxMillis}, at least 1,000. Returns false without kernel support. */
    public static boolean tryLimitRetransmissionTimeout(SocketChannel channel, int maxMillis) {
        try {
            return isEpoll() && channel.config().setOption(TCP_RTO_MAX_MS, maxMillis);
        } catch (ChannelException exception) {
            return false;
        }
    }

    /**
     * Makes writes wait while the kernel holds {@code maxBytes} that it has not yet sent. Unlike a small send buffer, this
     * does not limit the bytes in flight. Only the epoll transport has the option.
     */
    public static void limitUnsentBytes(SocketChannel channel, long maxBytes) {
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, maxBytes);
    }
}
