package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.stream.ConnectionListener;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.ByteReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.io.IOException;

/** The receiving half of a WebSocket: passes complete messages to the core, and bounds incomplete ones. */
final class WebSocketHandler extends ChannelInboundHandlerAdapter {
    static final int MAX_UNAUTHENTICATED_BYTES = 16 << 10;
    static final int MAX_MESSAGE_BYTES = Limits.MAX_EDIT_BYTES + (64 << 10);
    private static final int CONTROL_HEADER_BYTES = 6;
    private static final WebSocketDecoderConfig DECODER_CONFIG = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .closeOnProtocolViolation(false)
            .withUTF8Validator(false)
            .build();

    private final WebSocketOutput output;
    private final ConnectionListener listener;
    private final Reservation reservation;
    /** What the decoder and the aggregator hold of the next message, too low by at most one read. */
    private int bufferedBytes;

    private WebSocketHandler(Worker worker, SocketChannel channel, boolean isProxied, String documentId) {

        output = new WebSocketOutput(channel, worker.frameBuffer(), isProxied, this::handleWritable);
        listener = worker.core().acceptConnection(documentId, output);
        reservation = new Reservation(worker.budget(), listener::getUser);
    }

    /** Adds the WebSocket handlers, and sends {@code handshakeResponse}. The caller then removes the HTTP handlers. */
    static void install(
            Worker worker, SocketChannel channel, boolean isProxied, String documentId, byte[] handshakeResponse) {
        var handler = new WebSocketHandler(worker, channel, isProxied, documentId);
        // Explicit names spare the pipeline a search for unused ones.
        channel.pipeline()
                .addLast("limiter", handler.new InputLimiter())
                .addLast("decoder", new WebSocket13FrameDecoder(DECODER_CONFIG))
                .addLast("aggregator", new WebSocketFrameAggregator(MAX_MESSAGE_BYTES))
                .addLast("websocket", handler);
        handler.output.sendRaw(handshakeResponse);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var frame = (WebSocketFrame) message;
        try {
            if (!output.isClosed()) {
                handleFrame(frame);
            }
        } finally {
            frame.release();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        reservation.release();
        listener.onClose();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof TooLongFrameException
                || (cause instanceof CorruptedWebSocketFrameException corrupted
                        && corrupted.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG))) {
            listener.fail(new RefusalException(
                    ErrorCode.EDIT_TOO_LARGE, "The message exceeds the limit of " + MAX_MESSAGE_BYTES + " bytes"));
        } else if (cause instanceof DecoderException) {
            listener.fail(new RefusalException(
                    ErrorCode.MALFORMED_REQUEST, "Invalid WebSocket frame: " + cause.getMessage()));
        } else if (cause instanceof IOException) {
            context.close();
        } else {
            listener.fail(RefusalException.fromException(cause));
        }
    }

    private void handleWritable() {
        listener.onWritable();
    }

    private void handleFrame(WebSocketFrame frame) {
        byte[] payload = ByteBufUtil.getBytes(frame.content());
        if (frame instanceof BinaryWebSocketFrame) {
            bufferedBytes = 0;
            listener.onMessage(new ByteReader(payload));
        } else if (frame instanceof TextWebSocketFrame) {
            listener.fail(new RefusalException(ErrorCode.MALFORMED_REQUEST, "WebSocket messages must be binary"));
        } else if (frame instanceof CloseWebSocketFrame) {
            listener.onClose();
            output.close();
        } else {
            bufferedBytes = Math.max(0, bufferedBytes - CONTROL_HEADER_BYTES - payload.length);
            if (frame instanceof PingWebSocketFrame && output.isWritable()) {
                output.sendFrame(FrameBuffer.PONG_OPCODE, payload);
            }
        }
    }

    /** Sits before the decoder, which buffers a whole frame before it reports anything. */
    private final class InputLimiter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var bytes = (ByteBuf) message;
            if (output.isClosed()) {
                bytes.release();
                return;
            }
            bufferedBytes += bytes.readableBytes();
            context.fireChannelRead(bytes);
            try {
                if (bufferedBytes > MAX_UNAUTHENTICATED_BYTES && !listener.isAuthenticated()) {
                    throw new RefusalException(
                            ErrorCode.REQUEST_TOO_LARGE,
                            "Before authentication a message is limited to " + MAX_UNAUTHENTICATED_BYTES + " bytes");
                }
                reservation.resize(bufferedBytes);
            } catch (RefusalException refusal) {
                listener.fail(refusal);
            }
        }
    }
}
