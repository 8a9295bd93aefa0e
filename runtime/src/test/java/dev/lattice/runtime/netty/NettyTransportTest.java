package dev.lattice.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class NettyTransportTest {
    private static final int CHUNK_BYTES = 64 << 10;

    @Test
    void kernelQueuesLittleForStalledReader() throws Exception {
        assumeTrue(NettyTransport.isEpoll());
        try (var loop = new NettyEventLoop("writer");
                var stalledServer = new ServerSocket()) {
            stalledServer.setReceiveBufferSize(CHUNK_BYTES);
            stalledServer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            SocketChannel channel = new ReflectiveChannelFactory<>(NettyTransport.getSocketChannelClass()).newChannel();
            NettyTransport.limitUnsentBytes(channel, CHUNK_BYTES);
            loop.getNettyLoop().register(channel).sync();
            channel.connect(stalledServer.getLocalSocketAddress()).sync();

            int writtenBytes = 0;
            while (channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[CHUNK_BYTES]))
                    .await(500)) {
                writtenBytes += CHUNK_BYTES;
            }

            assertThat(writtenBytes).isLessThan(8 * CHUNK_BYTES);
        }
    }
}
