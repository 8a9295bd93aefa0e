package dev.lattice.loadgen.workload;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The load and the faults of one benchmark. See docs/contributors/benchmarks.md for the JSON form.
 *
 * <p>Typing starts at second 0. The measured period follows the warm-up and lasts {@code durationSeconds}.
 *
 * @param connectionsPerSecond the rate at which all generators together open their first connections
 * @param fullCopyShare the share of clients that keep the content, to compare it with the stored document
 * @param maxLagMillis the p99 generator lag above which a run is invalid
 * @param gateways the gateway count of a cluster that the benchmark starts itself
 * @param sequencers the sequencer count of such a cluster
 * @param cells the cell count of such a cluster; with 0, its gateways advertise no URL and route no clients
 * @param network the sites and the TLS of such a cluster
 * @param browser whether the editor joins the first document, in Chromium
 * @param presence whether every client announces its cursor, as the editor does
 * @param zeroCounters server counters, by Prometheus name, that must not increase in the measured period
 * @param counterLimits the most that other such counters may increase
 */
public record Workload(
        String name,
        String description,
        int warmupSeconds,
        int durationSeconds,
        int connectionsPerSecond,
        double fullCopyShare,
        double maxLagMillis,
        int gateways,
        int sequencers,
        int cells,
        NetworkSpec network,
        List<DocumentGroup> groups,
        StoredDocuments stored,
        IdleLoad idle,
        SdkLoad sdk,
        boolean browser,
        boolean presence,
        List<FaultSpec> faults,
        List<String> zeroCounters,
        Map<String, Long> counterLimits) {
    public Workload {
        Ranges.require("warmupSeconds", warmupSeconds, 0, 3600);
        Ranges.require("durationSeconds", durationSeconds, 1, 14_400);
        Ranges.require("connectionsPerSecond", connectionsPerSecond, 1, 1e7);
        Ranges.require("fullCopyShare", fullCopyShare, 0, 1);
        Ranges.require("maxLagMillis", maxLagMillis, 1, 1e6);
        Ranges.require("groups.length", groups.size(), 1, 100);
        if (groups.stream().map(DocumentGroup::name).distinct().count() != groups.size()) {
            throw new IllegalArgumentException("The names of groups must be distinct");
        }
        if (idle.connections() > 0 && stored.documents() == 0) {
            throw new IllegalArgumentException("idle.connections=" + idle.connections() + " needs stored.documents");
        }
        if (idle.coldOpensPerSecond() > 0 && stored.largeDocuments() == 0) {
            throw new IllegalArgumentException("idle.coldOpensPerSecond needs stored.largeDocuments");
        }
        for (FaultSpec fault : faults) {
            Ranges.require("atSecond of fault '" + fault.getLabel() + "'", fault.atSecond(), 0, durationSeconds - 1);
        }
    }

    public void requireGateways(int gatewayCount) {
        for (DocumentGroup group : groups) {
            group.gateways()
                    .forEach(index ->
                            Ranges.require("gateway index of group " + group.name(), index, 0, gatewayCount - 1));
        }
    }

    /** Returns the limit of each counter, including the {@code zeroCounters}. */
    public Map<String, Long> listCounterLimits() {
        Map<String, Long> limits = new TreeMap<>(counterLimits);
        zeroCounters.forEach(name -> limits.put(name, 0L));
        return limits;
    }

    public int countConnections() {
        return idle.connections()
                + groups.stream().mapToInt(DocumentGroup::countClients).sum();
    }

    /** Returns the length of the intervals over which the cost of SDK clients and the browser is compared. */
    public int computeIntervalSeconds() {
        return Math.max(1, Math.min(60, durationSeconds / 3));
    }

    /** Returns the second at which typing stops. */
    public int computeStopSecond() {
        return warmupSeconds + durationSeconds;
    }
}
