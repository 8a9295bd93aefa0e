package dev.lattice.runtime.netty;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.BackgroundExecutor;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cluster links over TCP, with mutual TLS if there are credentials. The first frame of a link has the sender's feature level, which the receiver must support, then the service, the highest level that the sender supports, and its cluster ID. */
public final class NettyNetwork implements Network {
    private static final int MAGIC = 0x4C415454;

    private static final int CONNECT_TIMEOUT_MILLIS = 1500;

    /** Without this limit, retransmission backoff would keep a link silent for long after a partition has healed. */
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 5000;

    private final NettyEventLoop loop;
    private final BackgroundExecutor resolverExecutor;
    private final @Nullable SslContext clientContext;
    private final @Nullable SslContext serverContext;
    private final Map<String, Function<Link, LinkListener>> acceptors = new HashMap<>();
    private final ClusterLevel clusterLevel = new ClusterLevel();
    private final ClusterIdentity clusterIdentity;

    /** The accepted links of older releases, with the level that each supports. */
    private final Map<NettyLink, Integer> olderLinks = new HashMap<>();

    public NettyNetwork(NettyEventLoop loop, @Nullable ClusterCredentials credentials) {
        this(loop, credentials, new ClusterIdentity());
    }

    public NettyNetwork(
            NettyEventLoop loop, @Nullable ClusterCredentials credentials, ClusterIdentity clusterIdentity) {
        this.loop = loop;
        this.clusterIdentity = clusterIdentity;
        this.resolverExecutor = loop.createExecutor("resolver", 2);
        this.clientContext = credentials == null ? null : credentials.createClientContext();
        this.serverContext = credentials == null ? null : credentials.createServerContext();
        clusterLevel.addListener(this::closeOutdatedLinks);
    }

    /** Starts accepting connections, and returns the bound port. Call it from outside the event loop. */
    public int bind(String host, int port) {
        Channel channel = new ServerBootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyTransport.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(serverContext, this::createAcceptedLink))
                .bind(host, port)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    @Override
    public Link connect(String address, Service service, LinkListener listener) {
        var link = new NettyLink(loop, listener, Link.MAX_FRAME_BYTES);
        link.send(writer -> writer.writeInt32(MAGIC)
                .writeVarint(clusterLevel.getLevel())
                .writeString(service.name())
                .writeVarint(FeatureLevel.HIGHEST)
                .writeVarint(clusterIdentity.getClusterId()));
        resolverExecutor.submit(
                () -> resolveAddress(address), socketAddress -> connectChannel(link, socketAddress), link::failLink);
        return link;
    }

    @Override
    public void listen(Service service, Function<Link, LinkListener> acceptor) {
        acceptors.put(service.name(), acceptor);
    }

    @Override
    public ClusterLevel getClusterLevel() {
        return clusterLevel;
    }

    @Override
    public ClusterIdentity getClusterIdentity() {
        return clusterIdentity;
    }

    private static InetSocketAddress resolveAddress(String address) {
        int separatorIndex = address.lastIndexOf(':');
        try {
            return new InetSocketAddress(
                    InetAddress.getByName(address.substring(0, separatorIndex)),
                    Integer.parseInt(address.substring(separatorIndex + 1)));
        } catch (UnknownHostException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void connectChannel(NettyLink link, InetSocketAddress address) {
        new Bootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyTransport.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(createInitializer(clientContext, () -> link))
                .connect(address)
                .addListener(future -> {
                    if (!future.isSuccess()) {
                        link.failLink(future.cause());
                    }
                });
    }

    private NettyLink createAcceptedLink() {
        var greetingListener = new LinkListener() {
            @Override
            public void onFrame(Link link, ByteReader frame) {
                if (frame.readInt32() != MAGIC) {
                    throw new MalformedDataException("The peer does not use the cluster link protocol");
                }
                int peerLevel = frame.readVarint32();
                var acceptor = acceptors.get(frame.readString());
                admitPeer((NettyLink) link, peerLevel, FeatureLevel.readAppended(frame));
                requireSameCluster(frame.readVarint());
                if (acceptor == null) {
                    link.close();
                } else {
                    ((NettyLink) link).acceptLink(acceptor.apply(link));
                }
            }

            @Override
            public void onClose(Link link) {}
        };
        return new NettyLink(loop, greetingListener, 64);
    }

    private void requireSameCluster(long peerClusterId) {
        long clusterId = clusterIdentity.getClusterId();
        if (peerClusterId != clusterId
                && peerClusterId != ClusterIdentity.UNKNOWN_ID
                && clusterId != ClusterIdentity.UNKNOWN_ID) {
            throw new MalformedDataException(
                    "The peer has clusterId=%d, but this node has clusterId=%d".formatted(peerClusterId, clusterId));
        }
    }

    private void admitPeer(NettyLink link, int peerLevel, int peerMaxLevel) {
        int level = Math.max(peerLevel, clusterLevel.getLevel());
        if (level > Math.min(peerMaxLevel, FeatureLevel.HIGHEST)) {
            throw new MalformedDataException(
                    "The cluster has featureLevel=%d, but the peer supports maxFeatureLevel=%d and this node %d"
                            .formatted(level, peerMaxLevel, FeatureLevel.HIGHEST));
        }
        if (peerMaxLevel < FeatureLevel.HIGHEST) {
            olderLinks.keySet().removeIf(NettyLink::isClosed);
            olderLinks.put(link, peerMaxLevel);
        }
    }

    /** A node of an older release may have connected between the operator's check and the rise of the level. */
    private void closeOutdatedLinks() {
        olderLinks.forEach((link, peerMaxLevel) -> {
            if (peerMaxLevel < clusterLevel.getLevel()) {
                link.failLink(new IOException("The peer supports only maxFeatureLevel=" + peerMaxLevel));
            }
        });
    }

    private static ChannelInitializer<Channel> createInitializer(
            @Nullable SslContext sslContext, Supplier<NettyLink> linkSupplier) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                if (NettyTransport.isEpoll()) {
                    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
                    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 10);
                    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 2);
                }
                if (sslContext != null) {
                    channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(linkSupplier.get());
            }
        };
    }
}
