package dev.lattice.client.netty;

import dev.lattice.client.ClientTransport;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.runtime.netty.NettyEventLoop;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The receiving side of a WebSocket channel: performs the upgrade, then passes messages to the client. */
final class WebSocketHandler extends SimpleChannelInboundHandler<Object> {
    private static final int MAX_MESSAGE_BYTES = 64 << 20;

    private final WebSocketTransport transport;
    private final ClientTransport.Listener listener;

    /** Null after the upgrade. */
    private @Nullable WebSocketClientHandshaker handshaker;

    private boolean closeReported;

    WebSocketHandler(WebSocketTransport transport, URI streamUrl, ClientTransport.Listener listener) {
        this.transport = transport;
        this.listener = listener;
        this.handshaker = WebSocketClientHandshakerFactory.newHandshaker(
                streamUrl,
                WebSocketVersion.V13,
                ClientMessage.SUBPROTOCOL,
                /* allowExtensions= */ false,
                EmptyHttpHeaders.INSTANCE,
                MAX_MESSAGE_BYTES,
                /* performMasking= */ true,
                /* allowMaskMismatch= */ false,
                /* forceCloseTimeoutMillis= */ -1,
                /* absoluteUpgradeUrl= */ false,
                /* generateOriginHeader= */ false);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Objects.requireNonNull(handshaker).handshake(context.channel());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (message instanceof BinaryWebSocketFrame frame) {
            try {
                listener.onMessage(transport.createReader(frame.content()));
            } catch (RuntimeException exception) {
                // A bug in the client or its listener is not a network failure, and must not pass as one.
                NettyEventLoop.reportUncaughtException(exception);
                throw exception;
            }
        } else if (message instanceof FullHttpResponse response) {
            finishUpgrade(context, response);
        } else if (message instanceof PingWebSocketFrame ping) {
            context.writeAndFlush(new PongWebSocketFrame(ping.content().retain()));
        } else if (message instanceof CloseWebSocketFrame close) {
            reportClose("The gateway sent close statusCode=" + close.statusCode());
            context.close();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        listener.onReadProgress();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        reportClose("The connection was closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        reportClose(cause.toString());
        context.close();
    }

    /** Reports in a separate task, because Netty can fail a connect or a write within the client's own call. */
    void reportClose(String cause) {
        if (!closeReported) {
            closeReported = true;
            transport.getLoop().execute(() -> listener.onClose(cause));
        }
    }

    private void finishUpgrade(ChannelHandlerContext context, FullHttpResponse response) {
        String body = response.content().toString(StandardCharsets.UTF_8);
        // Any other refusal, such as a proxy's own 400, fails only this attempt.
        if (response.status().equals(HttpResponseStatus.BAD_REQUEST)
                && body.contains('"' + ErrorCode.UNSUPPORTED_PROTOCOL.getWireName() + '"')) {
            listener.onUpgradeRejected("The upgrade was answered with status=400: " + body);
            return;
        }
        Objects.requireNonNull(handshaker).finishHandshake(context.channel(), response);
        handshaker = null;
        context.pipeline().addBefore(context.name(), null, new WebSocketFrameAggregator(MAX_MESSAGE_BYTES));
        listener.onOpen();
    }
}
