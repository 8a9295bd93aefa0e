package dev.lattice.gateway.routing;

import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.HealthReport;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.health.BatchDelay;
import dev.lattice.runtime.health.HealthMonitor;
import dev.lattice.runtime.health.OutlierDetector;
import dev.lattice.runtime.health.ProbedLink;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a gateway's {@link HealthMonitor} to its links, and keeps the list of healthy gateways. */
public final class GatewayHealth {
    private static final int BATCH_ROUND_TICKS = 2;
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayHealth.class);

    private final EventLoop loop;
    private final ShardRouter router;
    private final GatewayIdentity identity;
    private final Consumer<Boolean> degradationListener;
    private final HealthMonitor monitor;
    private final Map<SequencerLink, Sequencer> sequencers = new LinkedHashMap<>();
    private final BatchDelay batchDelay = BatchDelay.createForFanOut();
    private Runnable arrivalListener = () -> {};
    private Collection<GatewayIdentity> liveGateways = List.of();
    private Map<String, String> cellsByGateway = Map.of();
    private List<GatewayIdentity> healthyGateways = List.of();
    private ObservedCells observedCells;
    private boolean degraded;
    private boolean directoryChanged;
    private long tickCount;

    /** {@code degradationListener} is told when this gateway becomes degraded, and when it recovers. */
    public GatewayHealth(
            EventLoop loop, ShardRouter router, GatewayIdentity identity, Consumer<Boolean> degradationListener) {
        this.loop = loop;
        this.router = router;
        this.identity = identity;
        this.degradationListener = degradationListener;
        observedCells = new ObservedCells(identity.cell(), Set.of(identity.cell()));
        monitor = new HealthMonitor(loop, identity.cell(), new GatewayRole());
        router.addListener(new RouterEvents());
    }

    public void start() {
        monitor.start();
    }

    public BatchDelay getBatchDelay() {
        return batchDelay;
    }

    /** Sets the task that runs when a gateway with a URL becomes healthy. */
    public void setArrivalListener(Runnable listener) {
        arrivalListener = listener;
    }

    public boolean isDegraded() {
        return degraded;
    }

    /** Returns the live gateways of all cells that are not degraded, in the order of their IDs. */
    public List<GatewayIdentity> listHealthyGateways() {
        return healthyGateways;
    }

    void recordEdit(SequencerLink link, long startNanos) {
        Sequencer sequencer = sequencers.get(link);
        if (sequencer != null) {
            sequencer.recordEdit(startNanos, loop.getNanoTime());
        }
    }

    private void mergeDirectories() {
        List<GatewayDirectory> directories = sequencers.values().stream()
                .filter(sequencer -> sequencer.wasResponsive)
                .map(sequencer -> sequencer.directory)
                .toList();
        // A gateway that is cut off keeps its last list, to which it can still refer clients.
        if (!directories.isEmpty()) {
            liveGateways = GatewayDirectory.mergeDirectories(directories).values();
            cellsByGateway =
                    liveGateways.stream().collect(Collectors.toMap(GatewayIdentity::gatewayId, GatewayIdentity::cell));
        }
        updateHealthyGateways();
    }

    private void updateHealthyGateways() {
        Set<GatewayIdentity> previous = Set.copyOf(healthyGateways);
        healthyGateways = liveGateways.stream()
                .filter(gateway -> !monitor.listDegradedPeers().contains(gateway.gatewayId()))
                .toList();
        observedCells = ObservedCells.selectCells(
                identity,
                sequencers.keySet().stream().map(SequencerLink::getCell).collect(Collectors.toSet()),
                healthyGateways);
        if (healthyGateways.stream().anyMatch(gateway -> !gateway.url().isEmpty() && !previous.contains(gateway))) {
            arrivalListener.run();
        }
    }

    /** One connection on which a sequencer has answered. */
    private final class Sequencer extends ProbedLink {
        final SequencerLink link;
        final GatewayDirectory directory;
        boolean wasResponsive = true;
        boolean wasObserved = true;

        Sequencer(SequencerLink link, String nodeId) {
            super(nodeId, link.getCell());
            this.link = link;
            directory = new GatewayDirectory(link.getCell());
        }

        @Override
        protected boolean isObserved() {
            return observedCells.cells().contains(link.getCell());
        }

        @Override
        protected boolean isVoter() {
            return link.getCell().equals(observedCells.homeCell());
        }

        @Override
        protected boolean isSilent() {
            return link.isSilentFor(OutlierDetector.SILENCE_NANOS);
        }

        @Override
        protected Link.SegmentCounts countSegments() {
            return link.countSegments();
        }

        @Override
        protected void sendProbe(HealthReport report) {
            wasObserved = report.observing();
            link.sendProbe(report);
        }
    }

    private final class GatewayRole implements HealthMonitor.Role {
        @Override
        public Map<String, String> getCellsByLiveNode() {
            return cellsByGateway;
        }

        /** A sequencer's shards go to its own cell. A cell that is slow as a whole is overloaded. */
        @Override
        public String getComparisonGroup(String cell) {
            return cell;
        }

        @Override
        public Collection<String> listSilentNodes() {
            return router.listSilentNodes(OutlierDetector.SILENCE_NANOS);
        }

        /** Clients move at a limited rate, and to any cell. */
        @Override
        public Set<String> findRequiredNodes() {
            return Set.of();
        }

        /** Clients move without a pause, and shards do not. */
        @Override
        public boolean yieldsOnSlowLink() {
            return true;
        }

        @Override
        public void onVerdictsChanged() {
            updateHealthyGateways();
            if (degraded != monitor.listDegradedInCell().contains(identity.gatewayId())) {
                degraded = !degraded;
                if (degraded) {
                    LOGGER.warn("This gateway is much slower than its peers, and sends its clients away");
                } else {
                    LOGGER.info("This gateway accepts clients again");
                }
                degradationListener.accept(degraded);
            }
        }
    }

    private final class RouterEvents implements ShardRouter.Listener {
        @Override
        public void onRouteChanged(int shard) {}

        @Override
        public void onConnected(SequencerLink link, String nodeId) {
            var sequencer = new Sequencer(link, nodeId);
            sequencers.put(link, sequencer);
            monitor.addLink(sequencer);
            directoryChanged = true;
        }

        @Override
        public void onMessage(SequencerLink link, OwnerMessage message) {
            Sequencer sequencer = message instanceof OwnerMessage.SubscriptionMessage ? null : sequencers.get(link);
            if (sequencer == null) {
                return;
            }
            if (message instanceof OwnerMessage.Probe probe) {
                link.send(new GatewayMessage.ProbeReply(sequencer.computeReplyMicros(0)));
                monitor.handleProbe(sequencer, probe.report());
            } else if (message instanceof OwnerMessage.ProbeReply reply) {
                sequencer.recordReply(loop.getNanoTime(), reply.extraMicros());
            } else if (message instanceof OwnerMessage.Gateways change) {
                sequencer.directory.applyChange(change);
                directoryChanged = true;
            }
        }

        @Override
        public void onDisconnected(SequencerLink link) {
            Sequencer sequencer = sequencers.remove(link);
            if (sequencer != null) {
                monitor.removeLink(sequencer);
                directoryChanged = true;
            }
        }

        @Override
        public void onTick() {
            for (Sequencer sequencer : sequencers.values()) {
                directoryChanged |= sequencer.wasResponsive != sequencer.link.isResponsive();
                sequencer.wasResponsive = sequencer.link.isResponsive();
            }
            if (directoryChanged) {
                directoryChanged = false;
                mergeDirectories();
            }
            for (Sequencer sequencer : sequencers.values()) {
                // A sequencer observes a new link until a probe says otherwise.
                if (!sequencer.isObserved() && (sequencer.wasObserved || sequencer.link.isKeepaliveDue())) {
                    monitor.probeLink(sequencer);
                }
            }
            if (++tickCount % BATCH_ROUND_TICKS == 0) {
                batchDelay.recordRound(sequencers.values().stream()
                        .filter(Sequencer::isObserved)
                        .mapToLong(Sequencer::getQueueingNanos)
                        .toArray());
            }
        }
    }
}
