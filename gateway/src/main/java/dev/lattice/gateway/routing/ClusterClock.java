package dev.lattice.gateway.routing;

import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time by which a gateway judges tokens: the median of its own wall clock and those of the sequencers. One wrong
 * clock, of either role, therefore neither refuses a valid token nor accepts an expired one. It also tells each sequencer their median, by which owners stamp entries.
 */
public final class ClusterClock {
    private static final int QUERY_INTERVAL_TICKS = 50;

    /** The longest round trip of a usable answer. A smaller difference between clocks is no evidence of skew. */
    private static final long PRECISION_MILLIS = 1_000;

    /** A sample outlasts its link, so that the first link after a partition does not decide alone. */
    private static final long SAMPLE_LIFETIME_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);

    /** {@code offsetMillis} is a sequencer's wall clock minus this process's monotonic clock, so a step of the own wall clock leaves it valid. */
    private record Sample(long offsetMillis, long receivedMillis, long reportedMillis) {}

    private final EventLoop loop;
    private final ShardRouter router;
    private final LongConsumer skewListener;
    private final Set<SequencerLink> queriedLinks = new LinkedHashSet<>();

    private final Map<String, Sample> samplesByNode = new HashMap<>();
    private long[] sortedOffsetsMillis = {};
    private @Nullable Long announcedOffsetMillis;
    private long lastOwnOffsetMillis;
    private long tickCount;
    private boolean skewed;

    /** {@code skewListener} receives {@link #getSkewMillis} after each answer of a sequencer. */
    public ClusterClock(EventLoop loop, ShardRouter router, LongConsumer skewListener) {
        this.loop = loop;
        this.router = router;
        this.skewListener = skewListener;
        router.addListener(new RouterEvents());
    }

    public long getTimeMillis() {
        return loop.getWallClockMillis() - getSkewMillis();
    }

    /** Returns false while the gateway has too few links to know whether its own clock is right. */
    public boolean isVerified() {
        return router.isReady();
    }

    /** Returns how far this machine's clock is ahead. Of two middle values, the one nearer to it is the median. */
    private long getSkewMillis() {
        int count = sortedOffsetsMillis.length;
        if (count < 2) {
            return 0;
        }
        long ownMillis = loop.getWallClockMillis() - getMonotonicMillis();
        long medianMillis = Math.max(
                sortedOffsetsMillis[count / 2 - 1], Math.min(ownMillis, sortedOffsetsMillis[count - count / 2]));
        return Math.abs(ownMillis - medianMillis) < PRECISION_MILLIS ? 0 : ownMillis - medianMillis;
    }

    private long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
    }

    private void sendQuery(SequencerLink link) {
        link.send(new GatewayMessage.ClockQuery(getMonotonicMillis(), getSkewMillis()));
    }

    private void addSample(String nodeId, Sample newSample) {
        samplesByNode.put(nodeId, newSample);
        samplesByNode
                .values()
                .removeIf(sample -> newSample.receivedMillis() - sample.receivedMillis() > SAMPLE_LIFETIME_MILLIS);
        sortedOffsetsMillis = samplesByNode.values().stream()
                .mapToLong(Sample::offsetMillis)
                .sorted()
                .toArray();
        long skewMillis = getSkewMillis();
        if (skewMillis != 0 && !skewed) {
            LOGGER.warn(
                    "This machine's clock is skewMillis={} ahead of the sequencers', so tokens follow theirs",
                    skewMillis);
        }
        skewed = skewMillis != 0;
        skewListener.accept(skewMillis);
    }

    /** Sends the sequencers' median to {@code answeringLink}, or to all if it has moved. This machine's clock only breaks a tie. */
    private void sendCorrections(SequencerLink answeringLink) {
        int count = sortedOffsetsMillis.length;
        if (count < 2) {
            return;
        }
        long ownMillis = loop.getWallClockMillis() - getMonotonicMillis();
        long medianMillis =
                Math.max(sortedOffsetsMillis[(count - 1) / 2], Math.min(ownMillis, sortedOffsetsMillis[count / 2]));
        Set<SequencerLink> links = Set.of(answeringLink);
        if (announcedOffsetMillis == null || Math.abs(medianMillis - announcedOffsetMillis) >= PRECISION_MILLIS) {
            announcedOffsetMillis = medianMillis;
            links = queriedLinks;
        }
        for (SequencerLink link : links) {
            Sample sample = samplesByNode.get(link.getNodeId());
            if (sample != null) {
                link.send(new GatewayMessage.ClockCorrection(
                        sample.reportedMillis(), sample.reportedMillis() - sample.offsetMillis() + medianMillis));
            }
        }
    }

    private final class RouterEvents implements ShardRouter.Listener {
        @Override
        public void onRouteChanged(int shard) {}

        @Override
        public void onMessage(SequencerLink link, OwnerMessage message) {
            if (message instanceof OwnerMessage.ClockReply reply) {
                long nowMillis = getMonotonicMillis();
                if (nowMillis - reply.queryMillis() <= PRECISION_MILLIS && link.getNodeId() != null) {
                    addSample(
                            link.getNodeId(),
                            new Sample(
                                    reply.wallClockMillis() - (reply.queryMillis() + nowMillis) / 2,
                                    nowMillis,
                                    reply.wallClockMillis()));
                    sendCorrections(link);
                }
            } else if (message instanceof OwnerMessage.Gateways && queriedLinks.add(link)) {
                // This is the answer to Hello.
                sendQuery(link);
            }
        }

        @Override
        public void onDisconnected(SequencerLink link) {
            queriedLinks.remove(link);
        }

        @Override
        public void onTick() {
            // If every clock has stepped, as after a suspension, the samples are outdated.
            long offsetMillis = loop.getWallClockMillis() - getMonotonicMillis();
            boolean hasStepped = Math.abs(offsetMillis - lastOwnOffsetMillis) >= PRECISION_MILLIS;
            lastOwnOffsetMillis = offsetMillis;
            if (++tickCount % QUERY_INTERVAL_TICKS == 0 || hasStepped) {
                queriedLinks.forEach(ClusterClock.this::sendQuery);
            }
        }
    }
}
