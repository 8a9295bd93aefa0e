package dev.lattice.client.netty;

import dev.lattice.client.ClientSettings;
import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.ServerMessage;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A loopback gateway for one client of the empty document {@code deal-42}. It acknowledges each edit as sent, except
 * that inserting {@link #REJECTED_TEXT} is rejected and inserting {@link #DISCONNECT_TEXT} closes the first connection.
 */
final class EchoGateway implements AutoCloseable {
    static final String TOKEN = "valid";
    static final String REJECTED_TEXT = "rejected";
    static final String DISCONNECT_TEXT = "disconnect";

    /** Each is the body of a response with status 400 to one handshake. */
    final Queue<String> handshakeRefusals = new ConcurrentLinkedQueue<>();

    private final ByteWriter upload = new ByteWriter();
    private final NettyEventLoop loop = new NettyEventLoop("echo-gateway");
    private final int port;
    private long seq = 1;
    private long lastClientSeq;
    private String clientId = "";
    private boolean hasDisconnected;

    EchoGateway(@Nullable SslContext sslContext) {
        Channel serverChannel = new ServerBootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyTransport.getServerChannelClass())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null) {
                            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpObjectAggregator(1024),
                                        new HandshakeFilter(),
                                        new WebSocketServerProtocolHandler(
                                                "/v1/documents/deal-42/stream",
                                                ClientMessage.SUBPROTOCOL,
                                                false,
                                                1 << 24),
                                        new FrameHandler());
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    ClientSettings createSettings(String scheme, String host) {
        return ClientSettings.forGateways(List.of(URI.create(scheme + "://" + host + ":" + port)));
    }

    @Override
    public void close() {
        loop.close();
    }

    private void handleOpen(Channel channel, ClientMessage.Open open) {
        if (!open.token().equals(TOKEN)) {
            sendMessage(channel, new ServerMessage.Failure("invalid_token", "Wrong signature", false, 0));
            return;
        }
        lastClientSeq = open.clientId().equals(clientId) ? lastClientSeq : 0;
        clientId = open.clientId();
        sendMessage(channel, new ServerMessage.Opened("alice", "editor", 60_000, 1, seq, new byte[1], open.seq() == 0));
        if (open.seq() == 0) {
            byte[] content = DeltaCodec.encode(Delta.insertAt(0, "\n"));
            sendMessage(channel, new ServerMessage.Snapshot(1, '\n', content.length, content));
        }
    }

    private void handlePart(Channel channel, ClientMessage.SubmitPart part) {
        if (part.offset() == 0) {
            upload.clear();
        }
        upload.writeRaw(part.submit().delta());
        sendMessage(channel, new ServerMessage.Uploaded(part.uploadId(), upload.size()));
        if (upload.size() == part.totalBytes()) {
            handleSubmit(channel, part.submit().withDelta(upload.toByteArray()));
        }
    }

    private void handleSubmit(Channel channel, ClientMessage.Submit submit) {
        Delta delta = DeltaCodec.readDelta(new ByteReader(submit.delta()));
        String text = delta.getInsertedText();
        if (text.equals(REJECTED_TEXT)) {
            sendMessage(channel, new ServerMessage.Rejected("document_frozen", "", clientId, lastClientSeq, seq));
        } else if (text.equals(DISCONNECT_TEXT) && !hasDisconnected) {
            hasDisconnected = true;
            channel.close();
        } else if (submit.clientSeq() == lastClientSeq + 1) {
            var entry = new Entry("alice", clientId, ++lastClientSeq, 0, DeltaCodec.encode(delta));
            sendMessage(channel, new ServerMessage.Edits(++seq, List.of(entry.toBytes())));
        }
    }

    private static void sendMessage(Channel channel, ServerMessage message) {
        channel.writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message.toBytes())));
    }

    private final class HandshakeFilter extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            String body = handshakeRefusals.poll();
            if (body == null) {
                context.fireChannelRead(request.retain());
                return;
            }
            context.writeAndFlush(new DefaultFullHttpResponse(
                    request.protocolVersion(),
                    HttpResponseStatus.BAD_REQUEST,
                    Unpooled.copiedBuffer(body, StandardCharsets.UTF_8)));
            context.close();
        }
    }

    private final class FrameHandler extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
            ClientMessage message = ClientMessage.readFrom(new ByteReader(ByteBufUtil.getBytes(frame.content())));
            if (message instanceof ClientMessage.Open open) {
                handleOpen(context.channel(), open);
            } else if (message instanceof ClientMessage.SubmitPart part) {
                handlePart(context.channel(), part);
            } else if (message instanceof ClientMessage.Submit submit) {
                handleSubmit(context.channel(), submit);
            }
        }
    }
}
