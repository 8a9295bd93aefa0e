package dev.lattice.gateway.netty;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.gateway.http.AdmittedRequest;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.gateway.http.Json;
import dev.lattice.gateway.stream.ConnectionListener;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.budget.Job;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection without a WebSocket. One endless response carries the frames that a WebSocket would, so both
 * transports share {@link WebSocketOutput}. The client's messages arrive as the bodies of numbered requests.
 */
final class HttpStream extends ChannelInboundHandlerAdapter {
    private final Worker worker;
    private final WebSocketOutput output;
    private final ConnectionListener listener;
    private String key = "";
    private long nextRequestIndex;
    /** A stream, like a WebSocket, holds one incomplete large message at most. */
    private boolean receivingLargeBody;

    private HttpStream(Worker worker, SocketChannel channel, boolean isProxied, String documentId) {
        this.worker = worker;
        output = new WebSocketOutput(channel, worker.frameBuffer(), isProxied, this::handleWritable);
        listener = worker.core().acceptConnection(documentId, output);
    }

    /** Takes over {@code channel}, and starts the response. The caller then removes the HTTP handlers. */
    static void install(
            Worker worker,
            SocketChannel channel,
            boolean isProxied,
            String documentId,
            @Nullable String allowedOrigin) {
        var stream = new HttpStream(worker, channel, isProxied, documentId);
        stream.key = worker.httpStreams().addStream(stream);
        channel.pipeline().addLast("stream", stream);
        // The gateway reads no credentials. A browser that includes them takes the connection from a separate pool.
        String corsHeaders = allowedOrigin == null
                ? ""
                : "Access-Control-Allow-Origin: " + allowedOrigin + "\r\nAccess-Control-Allow-Credentials: true\r\n";
        String head = "HTTP/1.1 200 OK\r\nContent-Type: application/octet-stream\r\nConnection: close\r\n"
                + "Cache-Control: no-store, no-transform\r\nX-Accel-Buffering: no\r\nX-Content-Type-Options: nosniff\r\n"
                + corsHeaders + "\r\n";
        stream.output.sendRaw(head.getBytes(StandardCharsets.US_ASCII));
        stream.output.send(worker.httpStreams().encodeGreeting(stream.key));
    }

    /** May be called on any thread. Runs {@code onAdmitted} on {@code requestLoop}. */
    void admitRequest(Executor requestLoop, Consumer<AdmittedRequest> onAdmitted) {
        worker.loop().execute(() -> {
            var request = new MessageRequest(
                    requestLoop, listener.getUser(), listener.isAuthenticated() && !receivingLargeBody);
            receivingLargeBody |= request.mayBeLarge;
            requestLoop.execute(() -> onAdmitted.accept(request));
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ReferenceCountUtil.release(message);
        listener.fail(Json.createMalformed("The connection of an HTTP stream carries no further request"));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        worker.httpStreams().removeStream(key);
        listener.onClose();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HttpConnection.closeAfterFailure(context, cause);
    }

    private void handleWritable() {
        listener.onWritable();
    }

    private void handleBody(ByteReader body) {
        try {
            long requestIndex = body.readVarint();
            if (requestIndex > nextRequestIndex) {
                throw new MalformedDataException(
                        "requestIndex=" + requestIndex + " is ahead of the expected " + nextRequestIndex);
            }
            // A lower index is a proxy's repetition.
            if (requestIndex == nextRequestIndex) {
                nextRequestIndex++;
                listener.onMessage(body);
            }
        } catch (MalformedDataException exception) {
            listener.fail(Json.createMalformed("Malformed request body: " + exception.getMessage()));
        } catch (RuntimeException exception) {
            listener.fail(RefusalException.fromException(exception));
        }
    }

    private final class MessageRequest implements AdmittedRequest {
        private final Executor requestLoop;
        private final String user;
        private final boolean mayBeLarge;

        MessageRequest(Executor requestLoop, String user, boolean mayBeLarge) {
            this.user = user;
            this.requestLoop = requestLoop;
            this.mayBeLarge = mayBeLarge;
        }

        @Override
        public String getUser() {
            return user;
        }

        @Override
        public int getMaxBodyBytes() {
            return mayBeLarge ? WebSocketHandler.MAX_MESSAGE_BYTES : WebSocketHandler.MAX_UNAUTHENTICATED_BYTES;
        }

        @Override
        public void execute(
                ByteChunks body,
                Supplier<Job> getJob,
                Consumer<ApiResponse> onResponse,
                Consumer<RefusalException> onRefused) {
            worker.loop().execute(() -> {
                receivingLargeBody &= !mayBeLarge;
                handleBody(new ByteReader(body.joinChunks()));
                requestLoop.execute(() -> onResponse.accept(ApiResponse.createText(204, "")));
            });
        }
    }
}
