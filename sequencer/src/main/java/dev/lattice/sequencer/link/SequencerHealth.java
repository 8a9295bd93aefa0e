package dev.lattice.sequencer.link;

import dev.lattice.log.LogEnvironment;
import dev.lattice.log.ReplicatedLog;
import dev.lattice.protocol.cluster.NodeRelease;
import dev.lattice.protocol.link.GatewayIdentity;
import dev.lattice.protocol.link.GatewayMessage;
import dev.lattice.protocol.link.HealthReport;
import dev.lattice.protocol.link.OwnerMessage;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.health.HealthMonitor;
import dev.lattice.runtime.health.ProbedLink;
import dev.lattice.sequencer.SequencerSettings;
import dev.lattice.sequencer.shard.StampClock;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Connects a sequencer's {@link HealthMonitor} to its live links, and tells all gateways which of the observed ones are live. */
public final class SequencerHealth {
    private final EventLoop loop;
    private final ReplicatedLog log;
    private final ShardDirectory directory;
    private final StampClock stampClock;
    private final HealthMonitor monitor;
    private final CellLoad cellLoad;
    private final EvictionLog sequencerEvictions;
    private final EvictionLog gatewayEvictions;
    private final Map<LiveSession, Gateway> gateways = new LinkedHashMap<>();
    private Map<String, GatewayIdentity> liveGateways = Map.of();
    private Runnable changeListener = () -> {};

    public SequencerHealth(
            LogEnvironment environment,
            SequencerSettings settings,
            ReplicatedLog log,
            ShardDirectory directory,
            StampClock stampClock) {
        this.stampClock = stampClock;
        this.loop = environment.loop();
        this.log = log;
        this.directory = directory;
        monitor = new HealthMonitor(loop, environment.cell(), new SequencerRole());
        cellLoad = new CellLoad(
                loop.getNanoTime(),
                settings.busyEntriesPerSecond(),
                directory::countCommittedEntries,
                directory::countOwnedShards);
        sequencerEvictions = new EvictionLog("sequencer", environment.metrics());
        gatewayEvictions = new EvictionLog("gateway", environment.metrics());
    }

    /** Sets the task that runs when a node becomes degraded or recovers. */
    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /** Returns the degraded sequencers of this node's cell. */
    public List<String> listDegradedSequencers() {
        return monitor.listDegradedInCell();
    }

    /** Returns the degraded gateways among those that this node observes. */
    public List<String> listDegradedGateways() {
        return monitor.listDegradedObserved();
    }

    /** Returns how many gateways have a link to this node, responsive or not. */
    public int countGateways() {
        return getGatewayReleases().size();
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

    /** Returns how far the clock of each linked gateway is ahead, by ID. It omits those that are right. */
    public Map<String, Long> getGatewayClockSkewsMillis() {
        var skewsMillis = new TreeMap<String, Long>();
        gateways.values().stream()
                .filter(gateway -> gateway.clockSkewMillis != 0)
                .forEach(gateway -> skewsMillis.put(gateway.identity.gatewayId(), gateway.clockSkewMillis));
        return skewsMillis;
    }

    void start() {
        monitor.start();
    }

    void handleMessage(LiveSession session, GatewayMessage message) {
        Gateway gateway = gateways.get(session);
        if (gateway == null) {
            if (message instanceof GatewayMessage.Hello hello) {
                addSession(session, hello.identity());
            }
        } else if (message instanceof GatewayMessage.Probe probe) {
            session.sendMessage(new OwnerMessage.ProbeReply(gateway.computeReplyMicros(log.getCommitLatencyNanos())));
            gateway.observed = probe.report().observing();
            monitor.handleProbe(gateway, probe.report());
        } else if (message instanceof GatewayMessage.ProbeReply reply) {
            gateway.recordReply(loop.getNanoTime(), reply.extraMicros());
        } else if (message instanceof GatewayMessage.ClockQuery query) {
            gateway.clockSkewMillis = query.skewMillis();
            gateway.reportedMillis = loop.getWallClockMillis();
            gateway.reportedMonotonicMillis = stampClock.getMonotonicMillis();
            session.sendMessage(new OwnerMessage.ClockReply(query.queryMillis(), gateway.reportedMillis));
        } else if (message instanceof GatewayMessage.ClockCorrection correction
                && correction.reportedMillis() == gateway.reportedMillis) {
            gateway.medianOffsetMillis = OptionalLong.of(correction.medianMillis() - gateway.reportedMonotonicMillis);
            stampClock.setReportedOffsets(
                    gateways.values().stream().flatMapToLong(link -> link.medianOffsetMillis.stream()));
        }
    }

    void removeSession(LiveSession session) {
        Gateway gateway = gateways.remove(session);
        if (gateway != null) {
            monitor.removeLink(gateway);
        }
    }

    /** Sends every gateway the changes in the list of live ones. */
    void announceLiveGateways() {
        Map<String, GatewayIdentity> previous = liveGateways;
        liveGateways = new TreeMap<>();
        for (Gateway gateway : gateways.values()) {
            if (gateway.observed && !gateway.isSilent()) {
                liveGateways.put(gateway.identity.gatewayId(), gateway.identity);
            }
        }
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

    private void addSession(LiveSession session, GatewayIdentity identity) {
        var gateway = new Gateway(session, identity);
        gateways.put(session, gateway);
        monitor.addLink(gateway);
        session.sendMessage(new OwnerMessage.Gateways(List.copyOf(liveGateways.values()), List.of()));
    }

    /** One live link. Each event loop of a gateway has its own. */
    private static final class Gateway extends ProbedLink {
        final LiveSession session;
        final GatewayIdentity identity;

        /** The gateway decides this, in each probe. */
        boolean observed = true;

        long clockSkewMillis;

        /** This node's wall clock in its latest answer to a clock query. */
        long reportedMillis;

        long reportedMonotonicMillis;
        OptionalLong medianOffsetMillis = OptionalLong.empty();

        Gateway(LiveSession session, GatewayIdentity identity) {
            super(identity.gatewayId(), identity.cell());
            this.session = session;
            this.identity = identity;
        }

        @Override
        protected boolean isObserved() {
            return observed;
        }

        @Override
        protected boolean isVoter() {
            return true;
        }

        @Override
        protected boolean isSilent() {
            return session.isSilent();
        }

        @Override
        protected Link.SegmentCounts countSegments() {
            return session.countSegments();
        }

        @Override
        protected void sendProbe(HealthReport report) {
            session.sendMessage(new OwnerMessage.Probe(report));
        }
    }

    private final class SequencerRole implements HealthMonitor.Role {
        @Override
        public Map<String, String> getCellsByLiveNode() {
            return log.listLiveNodes().stream().collect(Collectors.toMap(nodeId -> nodeId, directory::getCell));
        }

        /** Any gateway can take another's clients. */
        @Override
        public String getComparisonGroup(String cell) {
            return "";
        }

        /** Clients leave a silent gateway by themselves. A paused one would read the report as it resumes, and evict itself. */
        @Override
        public Collection<String> listSilentNodes() {
            return List.of();
        }

        @Override
        public Set<String> findRequiredNodes() {
            var workingIds = new HashSet<>(log.listLiveNodes());
            listDegradedSequencers().forEach(workingIds::remove);
            return cellLoad.findRequiredNodes(loop.getNanoTime(), workingIds);
        }

        @Override
        public boolean yieldsOnSlowLink() {
            return false;
        }

        @Override
        public void onVerdictsChanged() {
            log.setDegradedNodes(monitor.listDegradedPeers());
            sequencerEvictions.recordDegradedNodes(listDegradedSequencers());
            gatewayEvictions.recordDegradedNodes(listDegradedGateways());
            changeListener.run();
        }
    }
}
