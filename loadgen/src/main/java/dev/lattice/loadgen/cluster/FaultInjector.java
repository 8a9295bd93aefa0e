package dev.lattice.loadgen.cluster;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.cluster.ClusterControl.Node;
import dev.lattice.loadgen.http.GatewayApi;
import dev.lattice.loadgen.http.GatewayApi.Placement;
import dev.lattice.loadgen.measure.RunClock;
import dev.lattice.loadgen.report.FaultEvent;
import dev.lattice.loadgen.report.FaultEvent.Kind;
import dev.lattice.loadgen.site.LinkFault;
import dev.lattice.loadgen.workload.FaultSpec;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.Workload;
import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Injects a workload's faults into a local cluster, one at a time, and checks that each had its intended effect. */
public final class FaultInjector {
    private static final int READY_TIMEOUT_SECONDS = 60;
    private static final String LEADER_METRIC = "lattice_coordination_zookeeper_leader";
    private static final Map<String, String> DEGRADED_METRICS_BY_ROLE =
            Map.of("gateway", "lattice_gateway_degraded", "sequencer", "lattice_log_degraded");
    private static final String OWNER_ZONE = "owner-zone";

    private record ScheduledFault(int second, FaultSpec spec) {}

    private interface NodeOperation {
        void apply(String nodeId) throws IOException, InterruptedException;
    }

    private final ClusterControl cluster;
    private final GatewayApi api;
    private final RunClock clock;
    private final Workload workload;
    private final String documentId;
    private final Violations violations;
    private final Consumer<String> progress;
    private final NodeProbe probe = new NodeProbe();
    private final List<FaultEvent> events = new ArrayList<>();

    public FaultInjector(
            ClusterControl cluster,
            GatewayApi api,
            RunClock clock,
            RunPlan plan,
            Violations violations,
            Consumer<String> progress) {
        this.cluster = cluster;
        this.api = api;
        this.clock = clock;
        this.workload = plan.workload();
        this.documentId = plan.getDocumentId(workload.groups().get(0), 0);
        this.violations = violations;
        this.progress = progress;
    }

    /** Blocks until the last fault has ended, and returns what happened. */
    public List<FaultEvent> injectFaults() throws InterruptedException {
        for (ScheduledFault fault : buildSchedule()) {
            clock.sleepUntilSecond(workload.warmupSeconds() + fault.second());
            try {
                injectFault(fault.spec());
            } catch (IOException | UncheckedIOException exception) {
                // Another fault on top of a node that is still down would exceed what the cluster promises to survive.
                violations.add(Check.WORKLOAD, "Fault '" + fault.spec().getLabel() + "': " + exception.getMessage());
                break;
            }
        }
        return events;
    }

    private List<ScheduledFault> buildSchedule() {
        var schedule = new ArrayList<ScheduledFault>();
        for (FaultSpec spec : workload.faults()) {
            schedule.add(new ScheduledFault(spec.atSecond(), spec));
            int lastSecond = workload.durationSeconds() - spec.repeatSeconds() / 4;
            for (int second = spec.atSecond() + spec.repeatSeconds();
                    spec.repeatSeconds() > 0 && second < lastSecond;
                    second += spec.repeatSeconds()) {
                schedule.add(new ScheduledFault(second, spec));
            }
        }
        schedule.sort(Comparator.comparingInt(ScheduledFault::second));
        return schedule;
    }

    private void injectFault(FaultSpec spec) throws IOException, InterruptedException {
        List<Node> nodes = spec.affectsLinks() ? List.of() : resolveTargets(spec);
        switch (spec.action()) {
            case CUT, DELAY -> interruptLinks(spec);
            case KILL -> interruptNodes(spec, nodes, cluster::killNode, cluster::startNode);
            case PAUSE -> interruptNodes(spec, nodes, cluster::pauseNode, cluster::resumeNode);
            case STARVE -> pausePeriodically(spec, nodes, 900, 930);
            case STALL -> pausePeriodically(spec, nodes, spec.stallMillis(), spec.periodMillis());
            case STOP -> interruptNodes(spec, nodes, cluster::stopNode, cluster::startNode);
            case EMPTY_DISK ->
                interruptNodes(spec, nodes, cluster::killNode, nodeId -> {
                    FileOperations.deleteTree(findNode(nodeId).dataDirectory());
                    cluster.startNode(nodeId);
                });
            case OLD_DISK -> restoreOldDisks(spec, nodes);
            case ROLLING_RESTART -> {
                for (Node node : nodes) {
                    interruptNodes(spec, List.of(node), cluster::stopNode, cluster::startNode);
                }
            }
        }
    }

    private void pausePeriodically(FaultSpec spec, List<Node> nodes, long pauseMillis, long periodMillis)
            throws IOException, InterruptedException {
        var pauses = new ArrayDeque<PeriodicPause>();
        interruptNodes(
                spec,
                nodes,
                nodeId -> pauses.add(new PeriodicPause(cluster, nodeId, pauseMillis, periodMillis)),
                nodeId -> pauses.remove().end());
    }

    private void restoreOldDisks(FaultSpec spec, List<Node> nodes) throws IOException, InterruptedException {
        interruptNodes(spec, nodes, cluster::killNode, nodeId -> {
            FileOperations.deleteTree(getCopyDirectory(nodeId));
            FileOperations.copyTree(findNode(nodeId).dataDirectory(), getCopyDirectory(nodeId));
            cluster.startNode(nodeId);
        });
        // The copy becomes old as the node catches up and acknowledges new edits.
        clock.sleepUntilSecond(clock.getElapsedSeconds() + 5);
        interruptNodes(spec, nodes, cluster::killNode, nodeId -> {
            FileOperations.deleteTree(findNode(nodeId).dataDirectory());
            Files.move(getCopyDirectory(nodeId), findNode(nodeId).dataDirectory());
            cluster.startNode(nodeId);
        });
    }

    private Path getCopyDirectory(String nodeId) throws IOException {
        return findNode(nodeId).dataDirectory().resolveSibling(nodeId + ".old");
    }

    private void interruptNodes(FaultSpec spec, List<Node> nodes, NodeOperation interrupt, NodeOperation restore)
            throws IOException, InterruptedException {
        List<String> nodeIds = nodes.stream().map(Node::id).toList();
        Kind kind = switch (spec.action()) {
            case ROLLING_RESTART -> Kind.PLANNED;
            case STARVE -> Kind.SLOWNESS;
            case STALL -> Kind.STALL;
            default -> {
                if (spec.targets().contains("all")) {
                    yield Kind.OUTAGE;
                }
                yield spec.targets().contains(OWNER_ZONE) ? Kind.ZONE : Kind.FAILURE;
            }
        };
        boolean isNamed = kind == Kind.OUTAGE || nodeIds.equals(spec.targets());
        String label = spec.getLabel() + (isNamed ? "" : " (" + String.join(", ", nodeIds) + ")");
        Placement placement = api.readPlacement(documentId, Duration.ofSeconds(10));
        double startSecond = announceFault(label);
        try {
            for (String nodeId : nodeIds) {
                interrupt.apply(nodeId);
            }
            double restoreSecond = clock.getElapsedSeconds() + spec.downSeconds();
            if (kind != Kind.OUTAGE && kind != Kind.PLANNED && nodeIds.contains(placement.owner())) {
                checkOwnershipMoves(label, placement, restoreSecond);
            }
            clock.sleepUntilSecond(restoreSecond);
            if (kind == Kind.STALL && spec.downSeconds() >= FaultEvent.STALL_DETECTION_SECONDS) {
                checkEvictions(label, nodes);
            }
        } finally {
            for (String nodeId : nodeIds) {
                restore.apply(nodeId);
            }
        }
        try {
            waitUntilReady(nodeIds);
        } finally {
            events.add(new FaultEvent(label, kind, startSecond, clock.getElapsedSeconds()));
        }
    }

    private void interruptLinks(FaultSpec spec) throws IOException, InterruptedException {
        SiteControl sites = cluster.findSites().orElseThrow(() -> new IOException("the cluster has no sites"));
        Placement placement = api.readPlacement(documentId, Duration.ofSeconds(10));
        String ownerZone = findNode(placement.owner()).zone();
        LinkTargets targets = LinkTargets.resolveTargets(
                spec,
                Stream.concat(cluster.listNodes().stream().map(Node::zone).distinct(), Stream.of(LinkFault.CLIENTS))
                        .toList(),
                Map.of(
                        OWNER_ZONE,
                        ownerZone,
                        "replica-zone",
                        findReplica(placement).zone()));
        Kind kind = switch (targets.lostZones().size()) {
            case 0 -> spec.action() == FaultSpec.Action.CUT ? Kind.FAILURE : Kind.SLOWNESS;
            case 1 -> Kind.SITE;
            default -> Kind.OUTAGE;
        };
        String label = spec.getLabel() + " (the owner is in " + ownerZone + ")";
        double startSecond = announceFault(label);
        try {
            sites.setLinkFaults(targets.faults());
            double restoreSecond = clock.getElapsedSeconds() + spec.downSeconds();
            if (kind == Kind.SITE && targets.lostZones().contains(ownerZone)) {
                checkOwnershipMoves(label, placement, restoreSecond);
            }
            clock.sleepUntilSecond(restoreSecond);
        } finally {
            events.add(new FaultEvent(label, kind, startSecond, clock.getElapsedSeconds()));
            sites.setLinkFaults(List.of());
        }
        waitUntilReady(cluster.listNodes().stream().map(Node::id).toList());
    }

    /** Returns the second at which the fault starts. */
    private double announceFault(String label) throws IOException {
        double startSecond = clock.getElapsedSeconds();
        if (startSecond >= workload.computeStopSecond()) {
            throw new IOException("typing had stopped before it could start; raise durationSeconds");
        }
        progress.accept("Fault: " + label);
        return startSecond;
    }

    /** Short, rare stalls delay under 1% of the deliveries by 200 ms, so the p99 would not show a missing eviction. */
    private void checkEvictions(String label, List<Node> nodes) throws InterruptedException {
        for (Node node : nodes) {
            String metric = DEGRADED_METRICS_BY_ROLE.get(node.role());
            if (metric != null && NodeProbe.sumSeries(probe.readMetrics(node), metric, "") == 0) {
                violations.add(Check.TARGETS, "node=%s was not evicted at the end of '%s'".formatted(node.id(), label));
            }
        }
    }

    private void checkOwnershipMoves(String label, Placement before, double deadlineSecond)
            throws InterruptedException {
        String lastFailure = "";
        do {
            try {
                Placement after = api.readPlacement(documentId, Duration.ofSeconds(1));
                if (after.epoch() > before.epoch() && !after.owner().equals(before.owner())) {
                    progress.accept("Ownership of %s moved from %s at epoch %d to %s at epoch %d"
                            .formatted(documentId, before.owner(), before.epoch(), after.owner(), after.epoch()));
                    return;
                }
            } catch (UncheckedIOException exception) {
                lastFailure = "; " + exception.getMessage();
            }
            Thread.sleep(100);
        } while (clock.getElapsedSeconds() < deadlineSecond);
        violations.add(
                Check.WORKLOAD,
                "Ownership of document=%s did not move during '%s'%s".formatted(documentId, label, lastFailure));
    }

    private void waitUntilReady(List<String> nodeIds) throws IOException, InterruptedException {
        double deadlineSecond = clock.getElapsedSeconds() + READY_TIMEOUT_SECONDS;
        for (String nodeId : nodeIds) {
            Optional<String> reason = probe.findUnreadyReason(findNode(nodeId));
            while (reason.isPresent()) {
                if (clock.getElapsedSeconds() > deadlineSecond) {
                    throw new IOException(
                            "node=" + nodeId + " was not ready after " + READY_TIMEOUT_SECONDS + " s: " + reason.get());
                }
                Thread.sleep(100);
                reason = probe.findUnreadyReason(findNode(nodeId));
            }
        }
    }

    private List<Node> resolveTargets(FaultSpec spec) throws IOException, InterruptedException {
        Placement placement = api.readPlacement(documentId, Duration.ofSeconds(10));
        var nodes = new LinkedHashSet<Node>();
        for (String target : spec.targets()) {
            switch (target) {
                case "all" -> nodes.addAll(cluster.listNodes());
                case "owner" -> nodes.add(findNode(placement.owner()));
                case OWNER_ZONE -> {
                    String zone = findNode(placement.owner()).zone();
                    cluster.listNodes().stream()
                            .filter(node -> node.zone().equals(zone))
                            .forEach(nodes::add);
                }
                case "replica" -> nodes.add(findReplica(placement));
                case "coordinator-leader" -> nodes.add(findCoordinatorLeader());
                default -> nodes.add(findNode(target));
            }
        }
        return List.copyOf(nodes);
    }

    private Node findReplica(Placement placement) throws IOException {
        return findNode(placement.replicas().stream()
                .filter(replica -> !replica.equals(placement.owner()))
                .findFirst()
                .orElseThrow(() -> new IOException("document=" + documentId + " has only one replica")));
    }

    private Node findCoordinatorLeader() throws IOException, InterruptedException {
        for (Node node : cluster.listNodes()) {
            if (NodeProbe.sumSeries(probe.readMetrics(node), LEADER_METRIC, "") > 0) {
                return node;
            }
        }
        throw new IOException("no coordinator reports " + LEADER_METRIC + "=1");
    }

    private Node findNode(String nodeId) throws IOException {
        return cluster.listNodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new IOException("the cluster has no node=" + nodeId));
    }
}
