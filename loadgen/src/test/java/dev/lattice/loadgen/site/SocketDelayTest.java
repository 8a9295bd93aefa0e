package dev.lattice.loadgen.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.runtime.netty.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Asserts only lower bounds of times, which no load can break. */
@EnabledOnOs(OS.LINUX)
class SocketDelayTest {
    private static final int ROUND_TRIP_MILLIS = 40;
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final int SILENCE_MILLIS = 300;
    private static final int END_OF_STREAM = -1;

    private final ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    private final ServerSocket bypassedRelay = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    private final NettyEventLoop loop = new NettyEventLoop("socket-delay-test");
    private final LinkTable links = new LinkTable();
    private final BlockingQueue<Integer> receivedBytes = new LinkedBlockingQueue<>();
    private final SocketDelay delay = new SocketDelay(
            links,
            List.of(new SiteRelay.Route(
                    "a",
                    "b",
                    ROUND_TRIP_MILLIS,
                    (InetSocketAddress) bypassedRelay.getLocalSocketAddress(),
                    (InetSocketAddress) listener.getLocalSocketAddress())));

    SocketDelayTest() throws IOException {
        listener.setSoTimeout(TIMEOUT_MILLIS);
    }

    @AfterEach
    void closeSockets() throws IOException {
        loop.close();
        listener.close();
        bypassedRelay.close();
    }

    @Test
    void delaysHandshakeEachDirectionAndTheClientsClose() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Channel client = connectClient();
        try (Socket server = acceptClient()) {
            assertElapsedAtLeast(startNanos, ROUND_TRIP_MILLIS);

            startNanos = System.nanoTime();
            server.getOutputStream().write(1);
            assertThat(receiveByte(TIMEOUT_MILLIS)).isEqualTo(1);
            assertElapsedAtLeast(startNanos, ROUND_TRIP_MILLIS / 2);

            startNanos = System.nanoTime();
            client.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {2, 3}));
            client.close();
            assertThat(server.getInputStream().read()).isEqualTo(2);
            assertElapsedAtLeast(startNanos, ROUND_TRIP_MILLIS / 2);
            assertThat(server.getInputStream().readAllBytes()).containsExactly(3);
        }
        assertThat(links.formatMetrics())
                .contains(SiteRelay.BYTES_METRIC + "{link=\"sites\",source=\"a\",destination=\"b\"} 2");
    }

    @Test
    void deliversTheServersBytesBeforeItsClose() throws IOException, InterruptedException {
        connectClient();
        try (Socket server = acceptClient()) {
            server.getOutputStream().write(7);
        }

        assertThat(receiveByte(TIMEOUT_MILLIS)).isEqualTo(7);
        assertThat(receiveByte(TIMEOUT_MILLIS)).isEqualTo(END_OF_STREAM);
    }

    @Test
    void holdsHandshakeAndResetWhileTheirDirectionIsCut() throws IOException, InterruptedException {
        List<LinkFault> cut = List.of(new LinkFault("b", "a", true, 0));
        links.setFaults(cut);
        connectClient();
        listener.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);

        links.setFaults(List.of());
        listener.setSoTimeout(TIMEOUT_MILLIS);
        try (Socket server = acceptClient()) {
            server.getOutputStream().write(1);
            assertThat(receiveByte(TIMEOUT_MILLIS)).isEqualTo(1);
            links.setFaults(cut);
            server.setSoLinger(true, 0);
        }
        assertThat(receiveByte(SILENCE_MILLIS)).isNull();

        links.setFaults(List.of());
        assertThat(receiveByte(TIMEOUT_MILLIS)).isEqualTo(END_OF_STREAM);
    }

    private static void assertElapsedAtLeast(long startNanos, long expectedMillis) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis()).isGreaterThanOrEqualTo(expectedMillis);
    }

    private @Nullable Integer receiveByte(int timeoutMillis) throws InterruptedException {
        return receivedBytes.poll(timeoutMillis, TimeUnit.MILLISECONDS);
    }

    private Channel connectClient() {
        var recorder = new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                while (bytes.isReadable()) {
                    receivedBytes.add((int) bytes.readUnsignedByte());
                }
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                receivedBytes.add(END_OF_STREAM);
            }
        };
        return new Bootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyTransport.getSocketChannelClass())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        delay.configureChannel(channel);
                        channel.pipeline().addLast(recorder);
                    }
                })
                .connect(bypassedRelay.getLocalSocketAddress())
                .channel();
    }

    private Socket acceptClient() throws IOException {
        Socket socket = listener.accept();
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }
}
