package dev.lattice.loadgen.site;

import dev.lattice.runtime.netty.NettyEventLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.UnixChannelOption;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Forwards TCP connections with the delays and faults of a wide-area network. It needs Linux. Several processes may
 * listen on the same routes, and the kernel then divides the connections among them. See journal/local-sites.md.
 */
public final class SiteRelay implements AutoCloseable {
    /** The source of administrative connections, which no fault names and no metric counts. */
    public static final String TOOLS = "tools";

    /** A packet that leaves more than this after its due time counts as late. */
    public static final int MAX_LAG_MILLIS = 5;

    public static final String BYTES_METRIC = "lattice_relay_bytes_total";
    public static final String PACKETS_METRIC = "lattice_relay_packets_total";
    public static final String LATE_PACKETS_METRIC = "lattice_relay_late_packets_total";
    public static final String LAG_METRIC = "lattice_relay_lag_seconds_total";

    /** The values of those metrics' label {@code link}. */
    public static final String SITE_LINK = "sites";

    public static final String CLIENT_LINK = "clients";

    /** A wakeup costs more than forwarding a packet. The wait adds to the clients' round trip. */
    private static final long CLIENT_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** All routes between two endpoints must have the same {@code roundTripMillis}. */
    public record Route(
            String source,
            String destination,
            int roundTripMillis,
            InetSocketAddress listenAddress,
            InetSocketAddress targetAddress) {}

    /** Links between sites have their own thread, so that a broadcast to clients does not delay a commit. */
    private final EventLoopGroup siteLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());

    private final NettyEventLoop clientLoop = new NettyEventLoop("relay-clients");
    private final LinkTable links = new LinkTable();

    public SiteRelay() {
        clientLoop.setPollInterval(() -> CLIENT_POLL_INTERVAL_NANOS);
    }

    /** Lets the forwarding threads preempt nodes and generators, as a network does not wait for its endpoints' cores. */
    public void requestRealTimePriority() {
        siteLoops.submit(RealTimePriority::requestForCurrentThread).syncUninterruptibly();
        clientLoop
                .getNettyLoop()
                .submit(RealTimePriority::requestForCurrentThread)
                .syncUninterruptibly();
    }

    /** Returns once {@code route.listenAddress()} accepts connections. */
    public void addRoute(Route route) {
        Link link = links.addLink(route);
        new ServerBootstrap()
                .group(
                        List.of(LinkFault.CLIENTS, TOOLS).contains(route.source())
                                ? clientLoop.getNettyLoop()
                                : siteLoops)
                .channel(EpollServerSocketChannel.class)
                .option(UnixChannelOption.SO_REUSEPORT, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        new Connection(channel, link).scheduleHandshake(link.getRoundTripNanos());
                    }
                })
                .bind(route.listenAddress())
                .syncUninterruptibly();
    }

    public LinkTable getLinks() {
        return links;
    }

    @Override
    public void close() {
        siteLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        clientLoop.close();
    }

    /** The kernel accepts at once, so the relay adds the handshake's round trip before it connects to the target. */
    private static final class Connection {
        private final Channel accepted;
        private final Link link;
        private final DelayPipe forwardPipe;

        Connection(Channel accepted, Link link) {
            this.accepted = accepted;
            this.link = link;
            forwardPipe = new DelayPipe(link.forward(), accepted);
            accepted.pipeline().addLast(forwardPipe);
        }

        void scheduleHandshake(long delayNanos) {
            accepted.eventLoop().schedule(this::finishHandshake, delayNanos, TimeUnit.NANOSECONDS);
        }

        private void finishHandshake() {
            boolean isCut = link.isEitherDirectionCut();
            if (!accepted.isOpen() && (isCut || !forwardPipe.hasBytes())) {
                forwardPipe.discardChunks();
            } else if (isCut) {
                scheduleHandshake(DelayQueue.RETRY_NANOS);
            } else {
                connectToTarget();
            }
        }

        private void connectToTarget() {
            ChannelFuture connection = new Bootstrap()
                    .group(accepted.eventLoop())
                    .channel(EpollSocketChannel.class)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            var backwardPipe = new DelayPipe(link.backward(), channel);
                            channel.pipeline().addLast(backwardPipe);
                            backwardPipe.startDelivery(accepted);
                        }
                    })
                    .connect(link.targetAddress());
            connection.addListener(result -> {
                if (result.isSuccess()) {
                    forwardPipe.startDelivery(connection.channel());
                } else {
                    accepted.close();
                    forwardPipe.discardChunks();
                }
            });
        }
    }
}
