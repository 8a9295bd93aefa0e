package dev.lattice.runtime.health;

import dev.lattice.protocol.link.HealthReport;
import dev.lattice.runtime.EventLoop;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * A gateway's or sequencer's part in finding degraded nodes. It <em>observes</em> some nodes of the other role, and tells
 * them which are outliers. It <em>judges</em> its own role in its own cell, by what those nodes report. It also
 * <em>relays</em> the verdicts of the cells that it observes to all its links, whenever they change, which is how a node
 * learns the verdicts of other cells.
 */
public final class HealthMonitor {
    /** What differs between the roles. */
    public interface Role {
        /** Returns the cell of each live node of this role, this node included. */
        Map<String, String> getCellsByLiveNode();

        /** Returns the key of the nodes with which an observed node of {@code cell} is compared. */
        String getComparisonGroup(String cell);

        /** Returns the nodes of the other role that are outliers because they are silent. They may have no link. */
        Collection<String> listSilentNodes();

        /** Returns the nodes of this role and cell whose work their peers have no capacity to take. */
        Set<String> findRequiredNodes();

        /** Returns whether this role's end of a slow link is the first to give up its work. */
        boolean yieldsOnSlowLink();

        /** Called when any of the monitor's lists has changed. */
        void onVerdictsChanged();
    }

    /** Over twice the rank of the other ends of slow links, so it displaces those that are already degraded. */
    private static final long PREFERRED_RANK = 3;

    /** A sequencer yields to slow links if they reach one in this many of the gateways that still work. */
    private static final int MAX_SLOW_SHARE_DIVISOR = 3;

    /** Longer than a retransmission in each direction, and shorter than a cut takes to yield the mean delay of a slow link. */
    private static final long OVERDUE_REPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final String cell;
    private final Role role;
    private final Set<ProbedLink> links = new LinkedHashSet<>();
    private final Map<String, OutlierDetector> detectorsByGroup = new HashMap<>();
    private final DegradedNodes degradedInCell = new DegradedNodes();
    private Map<String, Long> outliers = Map.of();
    private List<String> degradedPeers = List.of();
    private List<String> degradedObserved = List.of();
    private long lastTickNanos;
    private long editsDueNanos;

    public HealthMonitor(EventLoop loop, String cell, Role role) {
        this.loop = loop;
        this.cell = cell;
        this.role = role;
    }

    public void start() {
        lastTickNanos = loop.getNanoTime();
        editsDueNanos = lastTickNanos;
        loop.schedule(OutlierDetector.SAMPLE_INTERVAL_NANOS, this::handleTick);
    }

    /** Returns the degraded nodes of this role and cell, in the order of their IDs, as the other lists are. */
    public List<String> listDegradedInCell() {
        return degradedInCell.listNodeIds();
    }

    /** Returns the degraded nodes of this role in all cells. */
    public List<String> listDegradedPeers() {
        return degradedPeers;
    }

    /** Returns the degraded nodes among those that this node observes. */
    public List<String> listDegradedObserved() {
        return degradedObserved;
    }

    public void addLink(ProbedLink link) {
        links.add(link);
    }

    public void removeLink(ProbedLink link) {
        links.remove(link);
    }

    /** Records a probe that has arrived on {@code link}. The caller replies to it. */
    public void handleProbe(ProbedLink link, HealthReport report) {
        HealthReport previous = link.report;
        link.report = report;
        // A starved node may not run again until long after its next tick is due.
        if (!report.outliers().keySet().equals(previous.outliers().keySet())) {
            updateVerdicts();
        }
    }

    /** Sends a probe now. Only observed links get one regularly. */
    public void probeLink(ProbedLink link) {
        link.meter.recordProbe(loop.getNanoTime());
        link.sendProbe(new HealthReport(outliers, listDegradedInCell(), degradedObserved, link.isObserved()));
    }

    private void handleTick() {
        loop.schedule(OutlierDetector.SAMPLE_INTERVAL_NANOS, this::handleTick);
        findOutliers();
        updateVerdicts();
        for (ProbedLink link : List.copyOf(links)) {
            if (link.isObserved()) {
                probeLink(link);
            }
        }
    }

    private void findOutliers() {
        long nowNanos = loop.getNanoTime();
        boolean hasStalled =
                nowNanos - lastTickNanos > OutlierDetector.SAMPLE_INTERVAL_NANOS + OutlierDetector.SLOW_NANOS;
        lastTickNanos = nowNanos;
        boolean includesEdits = nowNanos - editsDueNanos >= 0;
        if (includesEdits) {
            editsDueNanos = nowNanos + OutlierDetector.SAMPLES_PER_SECOND * OutlierDetector.SAMPLE_INTERVAL_NANOS;
        }
        Collection<String> silentOutliers = role.listSilentNodes();
        var silentIds = new TreeSet<>(silentOutliers);
        var latenciesByGroup = new TreeMap<String, Map<String, Long>>();
        for (ProbedLink link : links) {
            if (hasStalled || link.isSilent() || !link.isObserved()) {
                link.discardSamples(nowNanos);
            }
            if (link.isObserved() && link.isSilent()) {
                silentIds.add(link.nodeId);
            } else if (link.isObserved() && link.meter.hasReply()) {
                // A gateway is as slow as its slowest event loop.
                latenciesByGroup
                        .computeIfAbsent(role.getComparisonGroup(link.cell), group -> new TreeMap<>())
                        .merge(link.nodeId, link.takeSample(nowNanos, includesEdits), Math::max);
            }
        }
        // A silent link beside live ones is of an earlier start.
        latenciesByGroup.values().forEach(latencies -> silentIds.removeAll(latencies.keySet()));
        detectorsByGroup.keySet().retainAll(latenciesByGroup.keySet());
        outliers = new TreeMap<>();
        latenciesByGroup.forEach((group, latencies) -> {
            silentIds.forEach(nodeId -> latencies.put(nodeId, OutlierDetector.SILENT));
            outliers.putAll(detectorsByGroup
                    .computeIfAbsent(group, unused -> new OutlierDetector())
                    .updateOutliers(nowNanos, latencies, degradedObserved));
        });
        // A node that hears nobody is cut off itself.
        if (!latenciesByGroup.isEmpty()) {
            silentIds.retainAll(silentOutliers);
            silentIds.forEach(
                    nodeId -> outliers.put(nodeId, TimeUnit.NANOSECONDS.toMillis(OutlierDetector.SILENCE_NANOS)));
        }
    }

    private void updateVerdicts() {
        List<String> previousPeers = degradedPeers;
        List<String> previousObserved = degradedObserved;
        degradedObserved = collectObservedVerdicts();
        degradedPeers = judgePeers();
        if (!degradedObserved.equals(previousObserved)) {
            links.stream().filter(link -> !link.isObserved()).toList().forEach(this::probeLink);
        }
        if (!degradedPeers.equals(previousPeers) || !degradedObserved.equals(previousObserved)) {
            role.onVerdictsChanged();
        }
    }

    /** Returns the observed nodes that at least half of the observed judges in their cell call degraded. */
    private List<String> collectObservedVerdicts() {
        if (links.stream().allMatch(link -> link.report.verdicts().isEmpty())) {
            return List.of();
        }
        Collection<ProbedLink> judges = selectReporters(link -> true);
        return selectNodes(ProbedLink::isObserved).stream()
                .filter(node -> {
                    List<ProbedLink> cellJudges = judges.stream()
                            .filter(judge -> judge.cell.equals(node.cell))
                            .toList();
                    long verdictCount = cellJudges.stream()
                            .filter(judge -> judge.report.verdicts().contains(node.nodeId))
                            .count();
                    return verdictCount > 0 && 2 * verdictCount >= cellJudges.size();
                })
                .map(node -> node.nodeId)
                .toList();
    }

    private List<String> judgePeers() {
        Map<String, String> cellsByNode = role.getCellsByLiveNode();
        var memberIds = new TreeSet<String>();
        cellsByNode.forEach((nodeId, nodeCell) -> {
            if (nodeCell.equals(cell)) {
                memberIds.add(nodeId);
            }
        });
        var degradedIds = new TreeSet<String>();
        for (ProbedLink link : links) {
            if (!link.report.relayedVerdicts().isEmpty() && !(link.isObserved() && link.isSilent())) {
                degradedIds.addAll(link.report.relayedVerdicts());
            }
        }
        degradedIds.removeIf(nodeId -> memberIds.contains(nodeId) || !cellsByNode.containsKey(nodeId));
        // A slow observer finds every node slow and reports none, which would be a vote against every eviction.
        List<Map<String, Long>> votes = selectReporters(link ->
                        link.isVoter() && !degradedObserved.contains(link.nodeId) && !outliers.containsKey(link.nodeId))
                .stream()
                .map(link -> link.report.outliers())
                .toList();
        boolean hasForeignPeer = cellsByNode.size() > memberIds.size() + degradedIds.size();
        degradedInCell.setRequiredNodes(role.findRequiredNodes());
        degradedInCell.updateNodes(loop.getNanoTime(), memberIds, hasForeignPeer, votes, rankSlowLinkEnds());
        degradedIds.addAll(degradedInCell.listNodeIds());
        return List.copyOf(degradedIds);
    }

    /**
     * Returns the nodes of this role that give up their work for a slow link, with their ranks. A slow link between two
     * sites needs one site's gateways and its sequencer to do so. All judges therefore prefer the gateways that the same
     * observer reports. The sequencer follows, because the other site's gateways keep working and report it.
     */
    private Map<String, Long> rankSlowLinkEnds() {
        List<List<String>> reports =
                selectReporters(link -> link.isVoter() && !degradedObserved.contains(link.nodeId)).stream()
                        .map(link -> link.report.outliers().entrySet().stream()
                                .filter(outlier ->
                                        TimeUnit.MILLISECONDS.toNanos(outlier.getValue()) >= OutlierDetector.SLOW_NANOS)
                                .map(Map.Entry::getKey)
                                .toList())
                        .toList();
        var ranks = new TreeMap<String, Long>();
        if (role.yieldsOnSlowLink()) {
            for (List<String> report : reports) {
                long rank = ranks.isEmpty() ? PREFERRED_RANK : 1;
                report.forEach(nodeId -> ranks.putIfAbsent(nodeId, rank));
            }
            ranks.keySet().removeIf(nodeId -> !listDegradedInCell().contains(nodeId) && !hasReceivingReporter(nodeId));
        } else if (!degradedObserved.isEmpty()) {
            reports.forEach(report -> report.forEach(nodeId -> ranks.merge(nodeId, 1L, Long::sum)));
            ranks.values().removeIf(reportCount -> MAX_SLOW_SHARE_DIVISOR * reportCount < reports.size());
        }
        return ranks;
    }

    /**
     * Returns whether an observer that still answers probes reports {@code nodeId}. One that receives nothing, but can send,
     * takes its links for slow until they count as silent.
     */
    private boolean hasReceivingReporter(String nodeId) {
        return !selectReporters(link -> link.report.outliers().containsKey(nodeId)
                        && !link.meter.isReplyOverdue(loop.getNanoTime(), OVERDUE_REPLY_NANOS))
                .isEmpty();
    }

    /** Returns one link to each node that satisfies {@code condition} and whose report is current. */
    private Collection<ProbedLink> selectReporters(Predicate<ProbedLink> condition) {
        return selectNodes(
                link -> link.isObserved() && link.report.observing() && !link.isSilent() && condition.test(link));
    }

    private Collection<ProbedLink> selectNodes(Predicate<ProbedLink> condition) {
        var linksByNode = new TreeMap<String, ProbedLink>();
        links.stream().filter(condition).forEach(link -> linksByNode.put(link.nodeId, link));
        return linksByNode.values();
    }
}
