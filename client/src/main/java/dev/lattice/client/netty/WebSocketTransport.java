package dev.lattice.client.netty;

import dev.lattice.client.ClientTransport;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** WebSocket connections, plain or with TLS, for any number of clients on one event loop. */
public final class WebSocketTransport implements ClientTransport {
    private static final int HTTP_PORT = 80;
    private static final int HTTPS_PORT = 443;
    private static final int MAX_UPGRADE_RESPONSE_BYTES = 16 << 10;
    private static final int SHARED_BUFFER_BYTES = 256 << 10;

    private final NettyEventLoop loop;
    private final Consumer<Channel> configureChannel;
    private final byte[] sharedBuffer = new byte[SHARED_BUFFER_BYTES];
    private @Nullable SslContext sslContext;

    /** Creates a transport that verifies TLS gateways against the JDK's trust store. */
    public WebSocketTransport(NettyEventLoop loop) {
        this(loop, null);
    }

    /** Creates a transport that uses {@code sslContext}, if not null, for {@code https} and {@code wss} URLs. */
    public WebSocketTransport(NettyEventLoop loop, @Nullable SslContext sslContext) {
        this(loop, sslContext, channel -> {});
    }

    /** @param configureChannel is called for each new channel, before the transport adds its handlers */
    public WebSocketTransport(
            NettyEventLoop loop, @Nullable SslContext sslContext, Consumer<Channel> configureChannel) {
        this.loop = loop;
        this.configureChannel = configureChannel;
        this.sslContext = sslContext;
    }

    @Override
    public Socket connect(URI gatewayUrl, String documentId, Listener listener) {
        boolean secure =
                gatewayUrl.getScheme().equals("https") || gatewayUrl.getScheme().equals("wss");
        String host = gatewayUrl.getHost();
        int defaultPort = secure ? HTTPS_PORT : HTTP_PORT;
        int port = gatewayUrl.getPort() >= 0 ? gatewayUrl.getPort() : defaultPort;
        String basePath = gatewayUrl.getRawPath();
        URI streamUrl = URI.create((secure ? "wss://" : "ws://") + host + ":" + port + basePath
                + (basePath.endsWith("/") ? "" : "/") + "v1/documents/" + documentId + "/stream"
                + (gatewayUrl.getRawQuery() == null ? "" : "?" + gatewayUrl.getRawQuery()));
        var handler = new WebSocketHandler(this, streamUrl, listener);
        var connectFuture = new Bootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyTransport.getSocketChannelClass())
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) throws SSLException {
                        configureChannel.accept(channel);
                        if (secure) {
                            channel.pipeline().addLast(getSslContext().newHandler(channel.alloc(), host, port));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_UPGRADE_RESPONSE_BYTES),
                                        handler);
                    }
                })
                .connect(host, port);
        connectFuture.addListener(future -> {
            if (!future.isSuccess()) {
                handler.reportClose(String.valueOf(future.cause()));
            }
        });
        return new ChannelSocket(connectFuture.channel());
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    /** Returns a reader of {@code content} that is valid until the next call, so connections need no buffers. */
    ByteReader createReader(ByteBuf content) {
        int length = content.readableBytes();
        byte[] buffer = length <= sharedBuffer.length ? sharedBuffer : new byte[length];
        content.readBytes(buffer, 0, length);
        return new ByteReader(buffer, 0, length);
    }

    private SslContext getSslContext() throws SSLException {
        if (sslContext == null) {
            sslContext = SslContextBuilder.forClient()
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        }
        return sslContext;
    }
}
