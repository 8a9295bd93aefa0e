package dev.lattice.testkit;

import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.ClusterLevel;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * TCP between simulated hosts: ordered delivery with random delays, bounded send buffers, one-way partitions that hold
 * frames until they heal, and connection resets that lose the frames in transit.
 */
public final class SimulatedNetwork {
    private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** The initial retransmission timeout of TCP (RFC 6298), after which an unanswered SYN is sent again. */
    private static final long SYN_RETRANSMISSION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Listener(SimulatedProcess process, Function<Link, LinkListener> acceptor) {}

    /** The minimum retransmission timeout of Linux. */
    private static final long RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Impairment(long delayNanos, double lossProbability) {}

    private record Route(String sourceHost, String targetHost) {}

    /** One direction of a host's link, whose frames share one queue. */
    private static final class Bottleneck {
        final long bytesPerSecond;
        long busyUntilNanos;

        Bottleneck(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }
    }

    private final Simulation simulation;
    private final Map<String, Bottleneck> uplinks = new HashMap<>();
    private final Map<String, Bottleneck> downlinks = new HashMap<>();
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Map<String, Impairment> impairments = new HashMap<>();
    private final Map<Route, Long> delayNanosByRoute = new HashMap<>();
    private final Map<Route, Double> lossProbabilityByRoute = new HashMap<>();
    private final Map<String, Integer> connectCountsByHost = new HashMap<>();
    private final Map<String, Integer> maxFrameBytesByHost = new HashMap<>();
    private final Set<Route> blockedRoutes = new HashSet<>();
    private final Set<Route> preservedRoutes = new HashSet<>();
    private final Set<SimulatedLink> links = new LinkedHashSet<>();
    private long minDelayNanos = 50_000;
    private long maxDelayNanos = 500_000;
    private int sendBufferBytes = 1 << 20;

    public SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Returns the network as {@code process} sees it. Its address is its host name. */
    public Network attachProcess(SimulatedProcess process) {
        process.addExitListener(() -> closeLinks(process));
        process.addSnapshotListener(() -> takeSnapshot(process));
        var clusterLevel = new ClusterLevel();
        var clusterIdentity = new ClusterIdentity();
        return new Network() {
            @Override
            public ClusterIdentity getClusterIdentity() {
                return clusterIdentity;
            }

            @Override
            public ClusterLevel getClusterLevel() {
                return clusterLevel;
            }

            @Override
            public Link connect(String address, Service service, LinkListener listener) {
                return connectLink(process, address, service.name(), listener);
            }

            @Override
            public void listen(Service service, Function<Link, LinkListener> acceptor) {
                acceptLinks(process, service.name(), acceptor);
            }
        };
    }

    /** Listens on any named port of an attached process, for example for client connections. */
    public void acceptLinks(SimulatedProcess process, String port, Function<Link, LinkListener> acceptor) {
        listeners.put(process.getHost() + "/" + port, new Listener(process, acceptor));
    }

    /** Connects an attached process to any named port. */
    public Link connectLink(SimulatedProcess process, String host, String port, LinkListener listener) {
        connectCountsByHost.merge(process.getHost(), 1, Integer::sum);
        var link = new SimulatedLink(this, process, host);
        link.setListener(listener);
        links.add(link);
        simulation.schedule(sampleDelayNanos(), () -> sendSyn(link, host, port, CONNECT_TIMEOUT_NANOS));
        return link;
    }

    public void setDelayRange(Duration minDelay, Duration maxDelay) {
        minDelayNanos = minDelay.toNanos();
        maxDelayNanos = maxDelay.toNanos();
    }

    /** Delays what {@code host} sends, and loses frames of it. A lost frame blocks its link until it is retransmitted. */
    public void impairHost(String host, Duration delay, double lossProbability) {
        impairments.put(host, new Impairment(delay.toNanos(), lossProbability));
    }

    /** Delays only what {@code sourceHost} sends to {@code targetHost}. */
    public void delayRoute(String sourceHost, String targetHost, Duration delay) {
        delayNanosByRoute.put(new Route(sourceHost, targetHost), delay.toNanos());
    }

    /** Loses frames only of what {@code sourceHost} sends to {@code targetHost}, in place of that host's own loss. */
    public void setRouteLoss(String sourceHost, String targetHost, double lossProbability) {
        lossProbabilityByRoute.put(new Route(sourceHost, targetHost), lossProbability);
    }

    /** Makes all connections of {@code host} share these rates. A frame arrives only as a whole, as in a browser. */
    public void limitBandwidth(String host, long upBytesPerSecond, long downBytesPerSecond) {
        uplinks.put(host, new Bottleneck(upBytesPerSecond));
        downlinks.put(host, new Bottleneck(downBytesPerSecond));
    }

    /** Frames that are already queued keep their arrival times. */
    public void removeBandwidthLimit(String host) {
        uplinks.remove(host);
        downlinks.remove(host);
    }

    /** A larger frame to or from {@code host} is lost with all later frames of its link, as on a path with a wrong MTU. */
    public void limitFrameBytes(String host, int maxFrameBytes) {
        maxFrameBytesByHost.put(host, maxFrameBytes);
    }

    int getMaxFrameBytes(String sourceHost, String targetHost) {
        return Math.min(
                maxFrameBytesByHost.getOrDefault(sourceHost, Integer.MAX_VALUE),
                maxFrameBytesByHost.getOrDefault(targetHost, Integer.MAX_VALUE));
    }

    /** Sets how many sent bytes the peer may leave unread before a link is unwritable. */
    public void setSendBufferBytes(int sendBufferBytes) {
        this.sendBufferBytes = sendBufferBytes;
    }

    /** Holds what {@code sourceHost} sends to {@code targetHost}, and fails new connections between them. */
    public void blockRoute(String sourceHost, String targetHost) {
        blockedRoutes.add(new Route(sourceHost, targetHost));
    }

    public void partitionHosts(String firstHost, String secondHost) {
        blockRoute(firstHost, secondHost);
        blockRoute(secondHost, firstHost);
    }

    /** Partitions the hosts, whose connections then survive a snapshot and its restore, as if one of them were suspended. */
    public void suspendConnections(String firstHost, String secondHost) {
        partitionHosts(firstHost, secondHost);
        preservedRoutes.add(new Route(firstHost, secondHost));
        preservedRoutes.add(new Route(secondHost, firstHost));
    }

    boolean isPreserved(String sourceHost, String targetHost) {
        return isBlocked(sourceHost, targetHost) && preservedRoutes.contains(new Route(sourceHost, targetHost));
    }

    public void unblockRoute(String sourceHost, String targetHost) {
        if (blockedRoutes.remove(new Route(sourceHost, targetHost))) {
            links.forEach(SimulatedLink::scheduleDelivery);
        }
    }

    /** Leaves the frames for {@code link} unread while {@code paused} is set, which fills the peer's send buffer. */
    public void setReadingPaused(Link link, boolean paused) {
        ((SimulatedLink) link).setReadingPaused(paused);
    }

    public void healPartitions() {
        blockedRoutes.clear();
        List.copyOf(links).forEach(SimulatedLink::scheduleDelivery);
    }

    /** Resets each connection of {@code host} with the given probability. */
    public void resetConnections(String host, double probability) {
        for (SimulatedLink link : List.copyOf(links)) {
            if (link.getProcess().getHost().equals(host)
                    && simulation.getRandom().nextDouble() < probability) {
                link.resetConnection();
            }
        }
    }

    /** Returns the frames so far, in both directions, on the open links between hosts whose names have these prefixes. */
    public long countFrames(String firstPrefix, String secondPrefix) {
        return links.stream()
                .filter(link ->
                        link.connectsHosts(firstPrefix, secondPrefix) || link.connectsHosts(secondPrefix, firstPrefix))
                .mapToLong(link -> link.countSegments().sentCount())
                .sum();
    }

    /** Returns how many connections {@code host} has started so far. */
    public int getConnectCount(String host) {
        return connectCountsByHost.getOrDefault(host, 0);
    }

    public boolean isBlocked(String sourceHost, String targetHost) {
        return !blockedRoutes.isEmpty() && blockedRoutes.contains(new Route(sourceHost, targetHost));
    }

    long sampleDelayNanos() {
        return simulation.getRandom().nextLong(minDelayNanos, maxDelayNanos + 1);
    }

    /** Queues a frame at the bottleneck of its route, if there is one, and returns the time until it has passed. */
    long reserveBandwidth(String sourceHost, String targetHost, int byteCount) {
        Bottleneck bottleneck = uplinks.getOrDefault(sourceHost, downlinks.get(targetHost));
        if (bottleneck == null) {
            return 0;
        }
        long nowNanos = simulation.getNanoTime();
        bottleneck.busyUntilNanos = Math.max(bottleneck.busyUntilNanos, nowNanos)
                + TimeUnit.SECONDS.toNanos(byteCount) / bottleneck.bytesPerSecond;
        return bottleneck.busyUntilNanos - nowNanos;
    }

    long getRouteDelayNanos(String sourceHost, String targetHost) {
        return getExtraDelayNanos(sourceHost) + delayNanosByRoute.getOrDefault(new Route(sourceHost, targetHost), 0L);
    }

    long getExtraDelayNanos(String host) {
        Impairment impairment = impairments.get(host);
        return impairment == null ? 0 : impairment.delayNanos();
    }

    /** Returns how long a frame of {@code host} waits for its retransmission, or 0 if it is not lost. */
    long sampleRetransmissionNanos(String host, String targetHost) {
        Impairment impairment = impairments.get(host);
        Double lossProbability = lossProbabilityByRoute.getOrDefault(
                new Route(host, targetHost), impairment == null ? null : impairment.lossProbability());
        return lossProbability != null && simulation.getRandom().nextDouble() < lossProbability
                ? RETRANSMISSION_NANOS
                : 0;
    }

    int getSendBufferBytes() {
        return sendBufferBytes;
    }

    Simulation getSimulation() {
        return simulation;
    }

    void removeLink(SimulatedLink link) {
        links.remove(link);
    }

    private void sendSyn(SimulatedLink link, String host, String port, long remainingNanos) {
        String sourceHost = link.getProcess().getHost();
        Listener listener = listeners.get(host + "/" + port);
        if (isBlocked(sourceHost, host) || isBlocked(host, sourceHost)) {
            if (remainingNanos > SYN_RETRANSMISSION_NANOS) {
                simulation.schedule(
                        SYN_RETRANSMISSION_NANOS,
                        () -> sendSyn(link, host, port, remainingNanos - SYN_RETRANSMISSION_NANOS));
            } else {
                simulation.schedule(remainingNanos, link::resetConnection);
            }
        } else if (listener == null || !listener.process().isAlive() || link.isClosed()) {
            link.resetConnection();
        } else {
            var acceptedLink = new SimulatedLink(this, listener.process(), sourceHost);
            links.add(acceptedLink);
            link.pairWith(acceptedLink);
            listener.process().runTask(() -> {
                acceptedLink.setListener(listener.acceptor().apply(acceptedLink));
                acceptedLink.notifyOpen();
            });
            link.getProcess().runTask(link::notifyOpen);
        }
    }

    private Runnable takeSnapshot(SimulatedProcess process) {
        var savedListeners = new HashMap<>(listeners);
        savedListeners.values().removeIf(listener -> listener.process() != process);
        List<Runnable> linkActions = links.stream()
                .filter(link -> link.getProcess() == process && !link.isClosed())
                .map(SimulatedLink::takeSnapshot)
                .toList();
        return () -> {
            listeners.putAll(savedListeners);
            linkActions.forEach(Runnable::run);
        };
    }

    private void closeLinks(SimulatedProcess process) {
        for (SimulatedLink link : List.copyOf(links)) {
            if (link.getProcess() == process) {
                link.close();
            }
        }
    }
}
