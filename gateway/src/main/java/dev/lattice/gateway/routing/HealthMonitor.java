package dev.lattice.gateway.routing;

import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.health.BatchDelay;
import dev.lattice.runtime.health.DegradedNodes;
import dev.lattice.runtime.health.LatencyMeter;
import dev.lattice.runtime.health.LossMeter;
import dev.lattice.runtime.health.OutlierDetector;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's part in finding degraded nodes. It observes the sequencers, tells them which of them are outliers, and
 * judges the gateways, itself included, by what the sequencers report.
 */
public final class HealthMonitor {
    private static final int PROBE_TICKS = 2;
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

    /** The state of one connection to a sequencer. */
    private static final class SequencerState {
        final LatencyMeter meter = new LatencyMeter();
        final LossMeter loss = new LossMeter();
        final Map<String, GatewayIdentity> liveGateways = new HashMap<>();

        @Nullable
        List<String> outlierGateways;
    }

    private final EventLoop loop;
    private final ShardRouter router;
    private final GatewayIdentity identity;
    private final Consumer<Boolean> degradationListener;
    private final Map<SequencerLink, SequencerState> sequencers = new LinkedHashMap<>();
    /** A sequencer's shards go to its own cell, so it is compared with that cell. A cell that is slow as a whole is overloaded. */
    private final Map<String, OutlierDetector> detectorsByCell = new HashMap<>();

    private final BatchDelay batchDelay = BatchDelay.createForFanOut();
    private final DegradedNodes degradedGateways = new DegradedNodes();
    private final Map<String, GatewayIdentity> liveGateways = new TreeMap<>();
    private Map<String, String> cellsByGateway = Map.of();
    private Runnable arrivalListener = () -> {};
    private List<GatewayIdentity> routableGateways = List.of();
    private boolean directoryChanged;
    private long tickCount;

    /** Creates a monitor. {@code degradationListener} is told when this gateway becomes degraded, and when it recovers. */
    public HealthMonitor(
            EventLoop loop, ShardRouter router, GatewayIdentity identity, Consumer<Boolean> degradationListener) {
        this.loop = loop;
        this.router = router;
        this.identity = identity;
        this.degradationListener = degradationListener;
        router.addListener(new RouterEvents());
    }

    public BatchDelay getBatchDelay() {
        return batchDelay;
    }

    /** Sets the task that runs when a gateway with a URL becomes healthy. */
    public void setArrivalListener(Runnable listener) {
        arrivalListener = listener;
    }

    public boolean isDegraded() {
        return degradedGateways.contains(identity.gatewayId());
    }

    /** Returns the live gateways that are not degraded, in the order of their IDs. */
    public List<GatewayIdentity> listHealthyGateways() {
        return liveGateways.values().stream()
                .filter(gateway -> !degradedGateways.contains(gateway.gatewayId()))
                .toList();
    }

    private SequencerState getState(SequencerLink link) {
        return sequencers.computeIfAbsent(link, unused -> new SequencerState());
    }

    private void mergeDirectories() {
        liveGateways.clear();
        sequencers.values().forEach(sequencer -> liveGateways.putAll(sequencer.liveGateways));
        cellsByGateway = liveGateways.values().stream()
                .collect(Collectors.toMap(GatewayIdentity::gatewayId, GatewayIdentity::cell));
        reportArrivals();
    }

    private void reportArrivals() {
        List<GatewayIdentity> previous = routableGateways;
        routableGateways = listHealthyGateways().stream()
                .filter(gateway -> !gateway.url().isEmpty())
                .toList();
        if (!previous.containsAll(routableGateways)) {
            arrivalListener.run();
        }
    }

    private void judgeGateways() {
        var reports = new TreeMap<String, List<String>>();
        sequencers.forEach((link, sequencer) -> {
            if (sequencer.outlierGateways != null && link.getNodeId() != null && link.isResponsive()) {
                reports.put(link.getNodeId(), sequencer.outlierGateways);
            }
        });
        boolean wasDegraded = isDegraded();
        if (degradedGateways.updateNodes(loop.getNanoTime(), cellsByGateway, reports.values())) {
            LOGGER.warn("The degraded gateways are now {}", degradedGateways.listNodeIds());
            reportArrivals();
        }
        if (isDegraded() != wasDegraded) {
            degradationListener.accept(isDegraded());
        }
    }

    private void probeSequencers() {
        long nowNanos = loop.getNanoTime();
        var silentNodes = new TreeMap<String, Long>();
        router.listSilentNodes(OutlierDetector.SILENCE_NANOS)
                .forEach(nodeId -> silentNodes.put(nodeId, OutlierDetector.SILENT));
        var latenciesByCell = new TreeMap<String, Map<String, Long>>();
        sequencers.forEach((link, sequencer) -> {
            // A seed address can be a second route to a node.
            if (link.getNodeId() != null
                    && sequencer.meter.hasReply()
                    && !link.isSilentFor(OutlierDetector.SILENCE_NANOS)) {
                latenciesByCell
                        .computeIfAbsent(link.getCell(), cell -> new TreeMap<>(silentNodes))
                        .merge(link.getNodeId(), sequencer.meter.getLatencyNanos(nowNanos), Math::min);
            }
        });
        batchDelay.recordRound(sequencers.values().stream()
                .mapToLong(sequencer -> sequencer.meter.getQueueingNanos())
                .toArray());
        var outliers = new TreeSet<String>();
        latenciesByCell.forEach((cell, latencies) -> outliers.addAll(detectorsByCell
                .computeIfAbsent(cell, unused -> new OutlierDetector())
                .updateOutliers(nowNanos, latencies)));
        var probe = new GatewayMessage.Probe(List.copyOf(outliers), degradedGateways.listNodeIds());
        for (SequencerLink link : router.listConnectedLinks()) {
            getState(link).loss.recordCounts(nowNanos, link.countSegments());
            getState(link).meter.recordProbe(nowNanos);
            link.send(probe);
        }
    }

    private final class RouterEvents implements ShardRouter.Listener {
        @Override
        public void onRouteChanged(int shard) {}

        @Override
        public void onMessage(SequencerLink link, OwnerMessage message) {
            if (message instanceof OwnerMessage.Probe probe) {
                List<String> previous = getState(link).outlierGateways;
                getState(link).outlierGateways = probe.outlierGateways();
                // A starved gateway may not run again until long after its next tick is due.
                if (!probe.outlierGateways().equals(previous)) {
                    judgeGateways();
                }
                link.send(new GatewayMessage.ProbeReply(
                        TimeUnit.NANOSECONDS.toMicros(getState(link).loss.getPenaltyNanos())));
            } else if (message instanceof OwnerMessage.ProbeReply reply) {
                getState(link)
                        .meter
                        .recordReply(
                                loop.getNanoTime(),
                                TimeUnit.MICROSECONDS.toNanos(reply.extraMicros())
                                        + getState(link).loss.getPenaltyNanos());
            } else if (message instanceof OwnerMessage.Gateways change) {
                Map<String, GatewayIdentity> gateways = getState(link).liveGateways;
                change.added().forEach(gateway -> gateways.put(gateway.gatewayId(), gateway));
                change.removedIds().forEach(gateways::remove);
                directoryChanged = true;
            }
        }

        @Override
        public void onDisconnected(SequencerLink link) {
            directoryChanged |= sequencers.remove(link) != null;
        }

        @Override
        public void onTick() {
            if (directoryChanged) {
                directoryChanged = false;
                mergeDirectories();
            }
            judgeGateways();
            if (++tickCount % PROBE_TICKS == 0) {
                probeSequencers();
            }
        }
    }
}
