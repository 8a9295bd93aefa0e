package dev.lattice.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network.Service;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NettyNetworkTest {
    private final NettyEventLoop loop = new NettyEventLoop("test");
    private final NettyNetwork network = new NettyNetwork(loop, null);
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final LinkListener recordingListener = new LinkListener() {
        @Override
        public void onFrame(Link link, ByteReader frame) {
            events.add(frame.readRaw(frame.getRemainingBytes()));
        }

        @Override
        public void onClose(Link link) {
            events.add("closed");
        }
    };

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void deliversFramesOfAnySizeInOrderIncludingThoseSentWhileConnecting() throws InterruptedException {
        var random = new SplittableRandom(1);
        List<byte[]> frames = IntStream.of(0, 1, 127, 128, 70_000, 9_000_000, 3, 16_384)
                .mapToObj(byte[]::new)
                .toList();
        frames.forEach(random::nextBytes);
        String address = "127.0.0.1:" + network.bind("127.0.0.1", 0);

        loop.execute(() -> {
            network.listen(Service.LIVE, link -> recordingListener);
            Link link = network.connect(address, Service.LIVE, recordingListener);
            frames.forEach(frame -> link.send(writer -> writer.writeRaw(frame)));
        });

        for (byte[] expectedFrame : frames) {
            assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo(expectedFrame);
        }
    }

    @Test
    void reportsProgressBeforeLargeFrameIsComplete() throws InterruptedException {
        String address = "127.0.0.1:" + network.bind("127.0.0.1", 0);
        var receiver = new LinkListener() {
            @Override
            public void onReadProgress(Link link) {
                events.add("progress");
            }

            @Override
            public void onFrame(Link link, ByteReader frame) {
                events.add("frame");
            }

            @Override
            public void onClose(Link link) {}
        };

        loop.execute(() -> {
            network.listen(Service.LIVE, link -> receiver);
            network.connect(address, Service.LIVE, recordingListener)
                    .send(writer -> writer.writeRaw(new byte[9_000_000]));
        });

        assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo("progress");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void countsSegments() throws InterruptedException {
        String address = "127.0.0.1:" + network.bind("127.0.0.1", 0);
        var links = new ArrayList<Link>();
        loop.execute(() -> {
            network.listen(Service.LIVE, link -> recordingListener);
            links.add(network.connect(address, Service.LIVE, recordingListener));
        });
        for (int count = 0; count < 20; count++) {
            loop.execute(() -> links.get(0).send(writer -> writer.writeByte(1)));
            assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo(new byte[] {1});
        }

        loop.execute(() -> events.add(links.get(0).countSegments()));

        assertThat(events.poll(20, TimeUnit.SECONDS)).isInstanceOfSatisfying(Link.SegmentCounts.class, counts -> {
            assertThat(counts.sentCount()).isBetween(20L, 30L);
            assertThat(counts.lostCount()).isLessThanOrEqualTo(1);
        });
    }

    @Test
    void keepsOrderOfFramesSentDuringLargeFrameAndThenReportsWritable() throws InterruptedException {
        var largeFrame = new byte[30_000_000];
        new SplittableRandom(1).nextBytes(largeFrame);
        String address = "127.0.0.1:" + network.bind("127.0.0.1", 0);
        var sender = new LinkListener() {
            @Override
            public void onOpen(Link link) {
                link.send(writer -> writer.writeRaw(largeFrame));
                loop.execute(() -> link.send(writer -> writer.writeByte(1)));
            }

            @Override
            public void onWritable(Link link) {
                link.send(writer -> writer.writeByte(2));
            }

            @Override
            public void onFrame(Link link, ByteReader frame) {}

            @Override
            public void onClose(Link link) {}
        };

        loop.execute(() -> {
            network.listen(Service.LIVE, link -> recordingListener);
            network.connect(address, Service.LIVE, sender);
        });

        for (byte[] expectedFrame : List.of(largeFrame, new byte[] {1}, new byte[] {2})) {
            assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo(expectedFrame);
        }
    }

    @Test
    void closesLinkToServiceThatNobodyListensFor() throws InterruptedException {
        String address = "127.0.0.1:" + network.bind("127.0.0.1", 0);

        loop.execute(() -> network.connect(address, Service.REQUEST, recordingListener));

        assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo("closed");
    }

    @Test
    void acceptsPeerUnlessItIsBoundToAnotherCluster() throws InterruptedException {
        String address = "127.0.0.1:" + network.bind("127.0.0.1", 0);
        network.getClusterIdentity().tryBind(1);
        for (long peerClusterId : new long[] {ClusterIdentity.UNKNOWN_ID, 1, 2}) {
            var peer = new NettyNetwork(loop, null);
            peer.getClusterIdentity().tryBind(peerClusterId);
            loop.execute(() -> {
                network.listen(Service.REQUEST, link -> recordingListener);
                peer.connect(address, Service.REQUEST, recordingListener).send(writer -> writer.writeByte(7));
            });

            assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo(peerClusterId == 2 ? "closed" : new byte[] {7});
        }
    }

    @Test
    void closesLinksOfOlderReleaseOnceLevelRises() throws IOException, InterruptedException {
        int port = network.bind("127.0.0.1", 0);
        CompletableFuture.runAsync(() -> network.listen(Service.LIVE, link -> recordingListener), loop::execute)
                .join();
        try (Socket socket = connectAsRelease(port, FeatureLevel.LOWEST - 1)) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(events).isEmpty();
        }
        try (Socket socket = connectAsRelease(port, FeatureLevel.LOWEST)) {
            assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo(new byte[] {7});

            loop.execute(() -> network.getClusterLevel().raiseTo(FeatureLevel.HIGHEST));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo("closed");
        }
        try (Socket socket = connectAsRelease(port, FeatureLevel.LOWEST)) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(events).isEmpty();
        }
    }

    /** Sends the greeting of a release that supports {@code maxLevel}, then one frame. */
    private static Socket connectAsRelease(int port, int maxLevel) throws IOException {
        var socket = new Socket("127.0.0.1", port);
        socket.setSoTimeout(20_000);
        socket.getOutputStream()
                .write(new ByteWriter()
                        .writeDelimited(writer -> writer.writeInt32(0x4C415454)
                                .writeVarint(maxLevel)
                                .writeString("LIVE")
                                .writeVarint(maxLevel)
                                .writeVarint(ClusterIdentity.UNKNOWN_ID))
                        .writeBytes(new byte[] {7})
                        .toByteArray());
        return socket;
    }

    @Test
    void closesConnectionThatSpeaksAnotherProtocol() throws IOException {
        try (var socket = new Socket("127.0.0.1", network.bind("127.0.0.1", 0))) {
            socket.setSoTimeout(20_000);
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }
}
