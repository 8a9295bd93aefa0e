package dev.lattice.loadgen.site;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adds the delays and faults of a {@link SiteRelay} inside the connecting process, which saves two of a connection's four
 * sockets and half of its system calls. See journal/local-sites.md.
 */
public final class SocketDelay {
    private final Map<SocketAddress, Link> linksByListenAddress;

    public SocketDelay(LinkTable links, List<SiteRelay.Route> routes) {
        linksByListenAddress =
                routes.stream().collect(Collectors.toMap(SiteRelay.Route::listenAddress, links::addLink));
    }

    /** Makes the new {@code channel} bypass the relay if it connects to a route's listen address. */
    public void configureChannel(Channel channel) {
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void connect(
                    ChannelHandlerContext context,
                    SocketAddress remoteAddress,
                    @Nullable SocketAddress localAddress,
                    ChannelPromise promise) {
                Link link = linksByListenAddress.get(remoteAddress);
                if (link != null) {
                    context.pipeline().addFirst(new DelayedSocketHandler(link, channel));
                }
                context.connect(remoteAddress, localAddress, promise);
                context.pipeline().remove(this);
            }
        });
    }
}
