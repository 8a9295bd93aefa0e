package dev.lattice.client.netty;

import dev.lattice.client.ClientTransport;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;

/** The sending side of a WebSocket channel. */
record ChannelSocket(Channel channel) implements ClientTransport.Socket {
    @Override
    public void send(byte[] message) {
        // With the void promise, a failed write reaches exceptionCaught, which closes the channel.
        channel.writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(message)), channel.voidPromise());
    }

    @Override
    public void setReadingPaused(boolean paused) {
        channel.config().setAutoRead(!paused);
    }

    @Override
    public void close() {
        // A channel that could not be created, for example without a free file descriptor, cannot be closed.
        if (channel.isRegistered()) {
            channel.close();
        }
    }
}
