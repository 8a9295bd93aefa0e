package dev.lattice.sequencer.link;

import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.health.DegradedNodes;
import dev.lattice.runtime.health.LatencyMeter;
import dev.lattice.runtime.health.LossMeter;
import dev.lattice.runtime.health.OutlierDetector;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sequencer's part in finding degraded nodes. It observes the gateways, tells them which of them are live and which
 * are outliers, and judges the sequencers by what the gateways report.
 */
public final class HealthMonitor {
    private static final int PROBE_TICKS = 2;
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

    /** The state of one live link. Each event loop of a gateway has its own. */
    private static final class GatewayState {
        final GatewayIdentity identity;
        final LatencyMeter meter = new LatencyMeter();
        final LossMeter loss = new LossMeter();
        GatewayMessage.@Nullable Probe lastProbe;

        GatewayState(GatewayIdentity identity) {
            this.identity = identity;
        }
    }

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final ShardDirectory directory;
    private final Map<LiveSession, GatewayState> gateways = new LinkedHashMap<>();
    private final OutlierDetector gatewayOutliers = new OutlierDetector();
    private final DegradedNodes degradedSequencers = new DegradedNodes();
    private Map<String, GatewayIdentity> liveGateways = Map.of();
    private List<String> degradedGateways = List.of();
    private Runnable changeListener = () -> {};
    private long tickCount;

    public HealthMonitor(EventLoop loop, ReplicatedLog log, ShardDirectory directory) {
        this.directory = directory;
        this.loop = loop;
        this.log = log;
    }

    /** Sets the task that runs when a node becomes degraded or recovers. */
    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    public List<String> listDegradedSequencers() {
        return degradedSequencers.listNodeIds();
    }

    /** Returns the live gateways that some gateway has judged degraded. */
    public List<String> listDegradedGateways() {
        return degradedGateways;
    }

    /** Returns how many gateways have a link to this node, responsive or not. */
    public int countGateways() {
        return (int) gateways.values().stream()
                .map(gateway -> gateway.identity.gatewayId())
                .distinct()
                .count();
    }

    /** Returns the release of each gateway that has a link to this node. Of two under one ID, the older counts. */
    public Map<String, NodeRelease> getGatewayReleases() {
        var releases = new TreeMap<String, NodeRelease>();
        gateways.values()
                .forEach(gateway -> releases.merge(
                        gateway.identity.gatewayId(),
                        gateway.identity.release(),
                        BinaryOperator.minBy(Comparator.comparingInt(NodeRelease::maxFeatureLevel))));
        return releases;
    }

    void handleMessage(LiveSession session, GatewayMessage message) {
        GatewayState gateway = gateways.get(session);
        if (message instanceof GatewayMessage.Hello hello) {
            gateways.put(session, new GatewayState(hello.identity()));
            session.sendMessage(new OwnerMessage.Gateways(List.copyOf(liveGateways.values()), List.of()));
        } else if (gateway != null && message instanceof GatewayMessage.Probe probe) {
            gateway.lastProbe = probe;
            session.sendMessage(new OwnerMessage.ProbeReply(
                    TimeUnit.NANOSECONDS.toMicros(log.getCommitLatencyNanos() + gateway.loss.getPenaltyNanos())));
        } else if (gateway != null && message instanceof GatewayMessage.ProbeReply reply) {
            gateway.meter.recordReply(
                    loop.getNanoTime(),
                    TimeUnit.MICROSECONDS.toNanos(reply.extraMicros()) + gateway.loss.getPenaltyNanos());
        }
    }

    void removeSession(LiveSession session) {
        gateways.remove(session);
    }

    void handleTick() {
        judgeSequencers();
        if (++tickCount % PROBE_TICKS == 0) {
            announceLiveGateways();
            probeGateways();
        }
    }

    private void judgeSequencers() {
        var probes = new TreeMap<String, GatewayMessage.Probe>();
        gateways.forEach((session, gateway) -> {
            if (gateway.lastProbe != null && !session.isSilent()) {
                probes.put(gateway.identity.gatewayId(), gateway.lastProbe);
            }
        });
        List<List<String>> reports = probes.values().stream()
                .map(GatewayMessage.Probe::outlierSequencers)
                .toList();
        Map<String, String> cellsByNode =
                log.listLiveNodes().stream().collect(Collectors.toMap(nodeId -> nodeId, directory::getCell));
        if (degradedSequencers.updateNodes(loop.getNanoTime(), cellsByNode, reports)) {
            LOGGER.warn("The degraded sequencers are now {}", listDegradedSequencers());
            log.setDegradedNodes(listDegradedSequencers());
            changeListener.run();
        }
        List<String> reportedGateways = probes.values().stream()
                .flatMap(probe -> probe.degradedGateways().stream())
                .distinct()
                .sorted()
                .toList();
        if (!reportedGateways.equals(degradedGateways)) {
            degradedGateways = reportedGateways;
            changeListener.run();
        }
    }

    private void announceLiveGateways() {
        Map<String, GatewayIdentity> previous = liveGateways;
        liveGateways = new TreeMap<>();
        gateways.forEach((session, gateway) -> {
            if (!session.isSilent()) {
                liveGateways.put(gateway.identity.gatewayId(), gateway.identity);
            }
        });
        if (!liveGateways.equals(previous)) {
            var change = new OwnerMessage.Gateways(
                    liveGateways.values().stream()
                            .filter(identity -> !identity.equals(previous.get(identity.gatewayId())))
                            .toList(),
                    previous.keySet().stream()
                            .filter(gatewayId -> !liveGateways.containsKey(gatewayId))
                            .toList());
            gateways.keySet().forEach(session -> session.sendMessage(change));
        }
    }

    private void probeGateways() {
        long nowNanos = loop.getNanoTime();
        var latencies = new TreeMap<String, Long>();
        gateways.forEach((session, gateway) -> {
            String gatewayId = gateway.identity.gatewayId();
            if (!liveGateways.containsKey(gatewayId)) {
                latencies.put(gatewayId, OutlierDetector.SILENT);
            } else if (gateway.meter.hasReply() && !session.isSilent()) {
                // A gateway is as slow as its slowest event loop. A silent link beside live ones is of an earlier
                // start.
                latencies.merge(gatewayId, gateway.meter.getLatencyNanos(nowNanos), Math::max);
            }
        });
        var probe = new OwnerMessage.Probe(gatewayOutliers.updateOutliers(nowNanos, latencies));
        gateways.forEach((session, gateway) -> {
            gateway.loss.recordCounts(nowNanos, session.countSegments());
            gateway.meter.recordProbe(nowNanos);
            session.sendMessage(probe);
        });
    }
}
