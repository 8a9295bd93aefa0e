package dev.lattice.archive.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.Link.SegmentCounts;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import dev.lattice.runtime.Network.Service;
import dev.lattice.runtime.netty.NettyEventLoop;
import dev.lattice.sequencer.admin.AdminRequest;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SequencerConnectionTest {
    private static final int TRANSFER_POLL_COUNT = 50;

    private enum Traffic {
        UPLOAD,
        DOWNLOAD,
        NONE
    }

    @Test
    void waitsWhileFrameIsInTransit() throws InterruptedException {
        assertThat(sendRequest(Traffic.UPLOAD).readByte()).isEqualTo(7);
        assertThat(sendRequest(Traffic.DOWNLOAD).readByte()).isEqualTo(7);
    }

    @Test
    void timesOutOnIdleLink() {
        assertThatThrownBy(() -> sendRequest(Traffic.NONE)).isInstanceOf(RetryableException.class);
    }

    private static ByteReader sendRequest(Traffic traffic) throws InterruptedException {
        try (var loop = new NettyEventLoop("test");
                var connection = new SequencerConnection(
                        loop,
                        new SlowNetwork(traffic),
                        new NodeRecord("sequencer", "sequencer", "a", 1, -1),
                        new Throttle(Double.POSITIVE_INFINITY),
                        Duration.ofMillis(1))) {
            return connection.sendRequest(new AdminRequest.ReadValues());
        }
    }

    /** Its link delivers the response once it has been polled {@link #TRANSFER_POLL_COUNT} times. */
    private record SlowNetwork(Traffic traffic) implements Network {
        @Override
        public Link connect(String address, Service service, LinkListener listener) {
            return new Link() {
                private int pollCount;

                @Override
                public SegmentCounts countSegments() {
                    if (traffic == Traffic.DOWNLOAD) {
                        listener.onBytesReceived(this);
                    }
                    if (++pollCount == TRANSFER_POLL_COUNT) {
                        listener.onFrame(this, new ByteReader(new byte[] {1, 7}));
                    }
                    return new SegmentCounts(traffic == Traffic.UPLOAD ? pollCount : 1, 0);
                }

                @Override
                public void send(Encodable frame) {}

                @Override
                public boolean isWritable() {
                    return true;
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void listen(Service service, Function<Link, LinkListener> acceptor) {
            throw new UnsupportedOperationException();
        }

        @Override
        public ClusterLevel getClusterLevel() {
            return new ClusterLevel();
        }

        @Override
        public ClusterIdentity getClusterIdentity() {
            return new ClusterIdentity();
        }
    }
}
