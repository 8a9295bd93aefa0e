package dev.lattice.gateway.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyTransport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.socket.ServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionAcceptorTest {
    private static final int CONNECTION_COUNT = 50;

    @Test
    void acceptsEveryQueuedConnectionInOneTurn() throws Exception {
        try (var loop = new NettyEventLoop("acceptor")) {
            ServerSocketChannel server =
                    new ReflectiveChannelFactory<>(NettyTransport.getServerChannelClass()).newChannel();
            var counter = new AcceptCounter();
            server.config().setAutoRead(false);
            server.pipeline()
                    .addLast(counter, new ConnectionAcceptor(List.of(), null, new ConnectionLimit(CONNECTION_COUNT)));
            loop.getNettyLoop().register(server).sync();
            server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .sync();
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                new Socket(
                                InetAddress.getLoopbackAddress(),
                                server.localAddress().getPort())
                        .close();
            }

            server.config().setAutoRead(true);

            assertThat(counter.firstTurnCount.get(30, TimeUnit.SECONDS)).isEqualTo(CONNECTION_COUNT);
        }
    }

    @Test
    void closesConnectionBeyondLimitAtOnce() throws Exception {
        try (var loop = new NettyEventLoop("acceptor")) {
            ServerSocketChannel server =
                    new ReflectiveChannelFactory<>(NettyTransport.getServerChannelClass()).newChannel();
            server.pipeline().addLast(new ConnectionAcceptor(List.of(), null, new ConnectionLimit(0)));
            loop.getNettyLoop().register(server).sync();
            server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .sync();

            try (var socket = new Socket(
                    InetAddress.getLoopbackAddress(), server.localAddress().getPort())) {
                socket.setSoTimeout(30_000);

                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    private static final class AcceptCounter extends ChannelInboundHandlerAdapter {
        final CompletableFuture<Integer> firstTurnCount = new CompletableFuture<>();
        private int acceptedCount;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            acceptedCount++;
            ((Channel) message).unsafe().closeForcibly();
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            firstTurnCount.complete(acceptedCount);
        }
    }
}
