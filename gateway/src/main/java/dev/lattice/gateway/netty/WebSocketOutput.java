package dev.lattice.gateway.netty;

import dev.lattice.gateway.stream.ClientConnection;
import dev.lattice.runtime.netty.NettyTransport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a WebSocket. On an epoll socket a message is one system call on the loop's shared
 * {@link FrameBuffer}, after its encryption if there is TLS, and bypasses the pipeline. What the socket does not take at
 * once, and everything under NIO, goes through Netty one chunk at a time, so a slow reader holds one chunk and
 * references to shared arrays.
 */
final class WebSocketOutput implements ClientConnection {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final byte[] NORMAL_CLOSURE = {0x03, (byte) 0xE8};
    /** Closing with unread input resets the connection, which could discard the last message before the client reads it. */
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private static final int MAX_RETRANSMISSION_MILLIS = 1_000;

    private final SocketChannel channel;
    private final @Nullable Socket directSocket;
    private final @Nullable SSLEngine tlsEngine;
    /** Holds the records that the TLS handler itself has written, such as a key update, while the socket is full. */
    private final ChannelOutboundBuffer outboundBuffer;

    private final FrameBuffer frameBuffer;
    private final Runnable onWritable;
    private final boolean retransmitsPromptly;
    private final ArrayDeque<ByteBuffer> backlog = new ArrayDeque<>(1);
    /** Netty holds a chunk. Nothing may be written past it. */
    private boolean writing;

    private boolean closed;

    /** @param isProxied whether a proxy has the TCP connection to the client, whose options this gateway cannot set */
    WebSocketOutput(SocketChannel channel, FrameBuffer frameBuffer, boolean isProxied, Runnable onWritable) {
        retransmitsPromptly =
                !isProxied && NettyTransport.tryLimitRetransmissionTimeout(channel, MAX_RETRANSMISSION_MILLIS);
        this.channel = channel;
        this.frameBuffer = frameBuffer;
        this.onWritable = onWritable;
        SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
        tlsEngine = tlsHandler == null ? null : tlsHandler.engine();
        outboundBuffer = channel.unsafe().outboundBuffer();
        directSocket = channel instanceof UnixChannel unixChannel ? (Socket) unixChannel.fd() : null;
    }

    @Override
    public void send(byte[] message) {
        if (closed) {
            return;
        }
        // A closed descriptor's number may already belong to another client.
        if (writing
                || directSocket == null
                || message.length
                        > (tlsEngine == null ? FrameBuffer.MAX_MESSAGE_BYTES : FrameBuffer.MAX_RECORD_MESSAGE_BYTES)
                || (tlsEngine != null && outboundBuffer.totalPendingWriteBytes() > 0)
                || !directSocket.isOpen()) {
            sendFrame(FrameBuffer.BINARY_OPCODE, message);
            return;
        }
        ByteBuffer frame = frameBuffer.getFrame(message);
        try {
            if (tlsEngine == null) {
                sendRemainder(frame, directSocket.send(frame, 0, frame.limit()));
            } else {
                sendEncrypted(tlsEngine, directSocket, frame);
            }
        } catch (IOException exception) {
            abort();
        }
    }

    @Override
    public boolean isWritable() {
        return !writing && !closed;
    }

    @Override
    public boolean retransmitsPromptly() {
        return retransmitsPromptly;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            sendFrame(FrameBuffer.CLOSE_OPCODE, NORMAL_CLOSURE);
            var timeout = channel.eventLoop().schedule(this::abort, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            channel.closeFuture().addListener(future -> timeout.cancel(false));
        }
    }

    boolean isClosed() {
        return closed;
    }

    void sendRaw(byte[] bytes) {
        backlog.add(ByteBuffer.wrap(bytes));
        writeBacklog();
    }

    void sendFrame(int opcode, byte[] payload) {
        backlog.add(FrameBuffer.createHeader(opcode, payload.length));
        sendRaw(payload);
    }

    private void sendEncrypted(SSLEngine engine, Socket socket, ByteBuffer frame) throws IOException {
        ByteBuffer record = frameBuffer.clearRecord();
        int consumedBytes;
        try {
            consumedBytes = engine.wrap(frame, record).bytesConsumed();
        } finally {
            frame.rewind();
        }
        record.flip();
        int sentBytes = socket.send(record, 0, record.limit());
        if (sentBytes < record.limit()) {
            // These bytes are encrypted already, so they enter the pipeline after the TLS handler.
            ByteBuf remainder = channel.alloc().ioBuffer().writeBytes(record.position(sentBytes));
            awaitWrite(channel.pipeline().context(SslHandler.class).writeAndFlush(remainder));
        }
        sendRemainder(frame, consumedBytes);
    }

    private void sendRemainder(ByteBuffer frame, int offset) {
        if (offset < frame.limit()) {
            var remainder = new byte[frame.limit() - offset];
            frame.get(offset, remainder);
            sendRaw(remainder);
        }
    }

    private void awaitWrite(ChannelFuture write) {
        if (!write.isSuccess()) {
            writing = true;
            // Deferred, because a write that has already failed notifies its listener at once.
            write.addListener(future -> channel.eventLoop().execute(() -> finishWrite(future.isSuccess())));
        }
    }

    private void writeBacklog() {
        while (!writing && !backlog.isEmpty()) {
            awaitWrite(channel.writeAndFlush(takeChunk()));
        }
        if (closed && !writing) {
            channel.shutdownOutput();
        }
    }

    private void finishWrite(boolean succeeded) {
        if (!succeeded) {
            abort();
            return;
        }
        writing = false;
        writeBacklog();
        if (isWritable()) {
            onWritable.run();
        }
    }

    private ByteBuf takeChunk() {
        long backlogBytes = 0;
        for (ByteBuffer buffer : backlog) {
            backlogBytes += buffer.remaining();
        }
        int chunkBytes = (int) Math.min(backlogBytes, CHUNK_BYTES);
        ByteBuf chunk = channel.alloc().ioBuffer(chunkBytes);
        while (chunk.readableBytes() < chunkBytes
                || (!backlog.isEmpty() && !backlog.peek().hasRemaining())) {
            ByteBuffer buffer = backlog.element();
            int length = Math.min(buffer.remaining(), chunkBytes - chunk.readableBytes());
            chunk.writeBytes(buffer.array(), buffer.arrayOffset() + buffer.position(), length);
            if (!buffer.position(buffer.position() + length).hasRemaining()) {
                backlog.remove();
            }
        }
        return chunk;
    }

    /** Netty reports the closure to the handlers in a later task. */
    private void abort() {
        closed = true;
        backlog.clear();
        channel.close();
    }
}
