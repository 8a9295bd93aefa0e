package dev.lattice.loadgen.report;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.site.SiteRelay;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders a report for a terminal. */
public final class ReportFormatter {
    private static final String LATENCY_ROW = "%-38s %13s %9s %9s %9s %11s %9s";
    private static final String COST_ROW = "%-38s %13s %11s %16s %9s";

    private final Report report;
    private final StringBuilder text = new StringBuilder();

    private ReportFormatter(Report report) {
        this.report = report;
    }

    public static String formatReport(Report report) {
        var formatter = new ReportFormatter(report);
        formatter.appendLoad();
        formatter.appendLatencies();
        formatter.appendFaults();
        report.clientCosts().forEach(formatter::appendCosts);
        formatter.appendTargets();
        formatter.appendResources();
        formatter.appendSites();
        formatter.appendChecks();
        return formatter.text.toString();
    }

    /** Leaves out the checks of text and logs, which a run through relays does not make. */
    public static String formatFloorReport(Report report) {
        var formatter = new ReportFormatter(report);
        Workload workload = report.plan().workload();
        formatter.appendLine(
                "%nFloor of %s, seed %d: %,d connections; per second %,d keystrokes, %,d deliveries",
                workload.name(),
                report.plan().seed(),
                formatter.getCount(Counter.CONNECTIONS),
                formatter.getCount(Counter.KEYSTROKES) / workload.durationSeconds(),
                formatter.getCount(Counter.DELIVERIES) / workload.durationSeconds());
        formatter.appendLatencies();
        formatter.appendResources();
        report.violations()
                .getFailures()
                .values()
                .forEach(failures ->
                        formatter.appendLine("  FAILED  %s", failures.examples().get(0)));
        formatter.appendVerdict();
        return formatter.text.toString();
    }

    /** Returns {@code value} with its unit, or "not measured" for NaN. */
    public static String formatFigure(double value, String unit) {
        return Double.isNaN(value) ? "not measured" : formatMillis(value) + " " + unit;
    }

    /** Returns "-" for NaN, which stands for a figure without samples. */
    public static String formatMillis(double millis) {
        if (Double.isNaN(millis)) {
            return "-";
        }
        return Double.isInfinite(millis)
                ? "infinite"
                : String.format(Locale.ROOT, millis < 1000 ? "%.1f" : "%,.0f", millis);
    }

    private void appendLoad() {
        RunPlan plan = report.plan();
        int durationSeconds = plan.workload().durationSeconds();
        appendLine(
                "%nWorkload %s, seed %d, %d s, %d generator process(es)",
                plan.workload().name(), plan.seed(), durationSeconds, plan.generatorCount());
        appendLine(
                "%,d connections; per second %,d keystrokes, %,d saved edits, %,d deliveries",
                getCount(Counter.CONNECTIONS),
                getCount(Counter.KEYSTROKES) / durationSeconds,
                getCount(Counter.SAVED_EDITS) / durationSeconds,
                getCount(Counter.DELIVERIES) / durationSeconds);
        appendLine(
                "%,d lost connections, %,d resumes by snapshot; copies current %,d ms after typing stopped",
                getCount(Counter.DISCONNECTS), getCount(Counter.RESUME_SNAPSHOTS), report.convergenceMillis());
        report.disconnectCauses().forEach((cause, count) -> appendLine("  %,d lost %s", count, cause));
        appendLine(
                "Messages per second to Java clients: %,d edits, %,d heartbeats, %,d presence, %,d other",
                getCount(Counter.RECEIVED_EDIT_MESSAGES) / durationSeconds,
                getCount(Counter.RECEIVED_HEARTBEAT_MESSAGES) / durationSeconds,
                getCount(Counter.RECEIVED_PRESENCE_MESSAGES) / durationSeconds,
                getCount(Counter.RECEIVED_OTHER_MESSAGES) / durationSeconds);
        appendLine(
                "Messages per second from Java clients: %,d edits, %,d pings, %,d presence, %,d other",
                getCount(Counter.SENT_EDIT_MESSAGES) / durationSeconds,
                getCount(Counter.SENT_PING_MESSAGES) / durationSeconds,
                getCount(Counter.SENT_PRESENCE_MESSAGES) / durationSeconds,
                getCount(Counter.SENT_OTHER_MESSAGES) / durationSeconds);
        for (DocumentGroup group : plan.workload().groups()) {
            int agentCount = group.documents() * group.agents();
            appendLine(
                    "  %s: %,d documents, %,d typists at %.2f keys/s%s",
                    group.name(),
                    group.documents(),
                    group.countAllTypists() - agentCount,
                    group.keysPerSecond(),
                    agentCount == 0
                            ? ""
                            : ", %d agents at %d edits/s".formatted(agentCount, DocumentGroup.AGENT_EDITS_PER_SECOND));
        }
    }

    private void appendLatencies() {
        appendHeader("Keystroke to screen (ms)");
        report.classes().forEach(this::appendLatency);
        if (report.plan().workload().warmupSeconds() > 0) {
            report.classesWithWarmup().forEach((name, latency) -> appendRow(name + " with the warm-up", latency, "-"));
        }
        appendHeader("Other operations (ms)");
        report.operations().forEach(this::appendLatency);
        if (!report.leftOut().isEmpty()) {
            appendHeader("Left out of promise 5 (ms)");
            report.leftOut().forEach(part -> appendRow(part.name() + ": " + part.reason(), part.latency(), "-"));
        }
    }

    private void appendHeader(String title) {
        appendLine("%n" + LATENCY_ROW, title, "count", "p50", "p99", "p99.9", "worst 10 s", "max");
    }

    private void appendLatency(Report.Latency latency) {
        appendRow(
                latency.name(),
                latency.steadyState(),
                formatMillis(latency.worstInterval().p99Millis()));
    }

    private void appendRow(String name, LatencySummary latency, String worstInterval) {
        appendLine(
                LATENCY_ROW,
                "  " + name,
                String.format(Locale.ROOT, "%,d", latency.count()),
                formatMillis(latency.p50Millis()),
                formatMillis(latency.p99Millis()),
                formatMillis(latency.p999Millis()),
                worstInterval,
                formatMillis(latency.maxMillis()));
    }

    private void appendFaults() {
        if (!report.faults().isEmpty()) {
            appendLine("%nFaults");
        }
        for (Report.FaultImpact impact : report.faults()) {
            appendLine(
                    "  %6.1f s to %6.1f s  %s: longest pause %s; p99 %s",
                    impact.fault().startSecond(),
                    impact.fault().endSecond(),
                    impact.fault().label(),
                    formatFigure(impact.longestPauseMillis(), "ms"),
                    impact.classes().entrySet().stream()
                            .map(entry -> entry.getKey() + " "
                                    + formatMillis(entry.getValue().p99Millis()))
                            .collect(Collectors.joining(", ")));
        }
    }

    private void appendCosts(String name, List<Report.ClientCost> intervals) {
        appendLine(
                "%n" + COST_ROW,
                name + ", " + intervals.get(0).clientCount() + " client(s)",
                "CPU us/entry",
                "work/entry",
                "heap KiB/client",
                "p99 ms");
        for (Report.ClientCost cost : intervals) {
            appendLine(
                    COST_ROW,
                    "  from " + cost.startSecond() + " s",
                    formatMillis(cost.cpuMicrosPerEntry()),
                    cost.workPerEntry() == 0 ? "-" : formatMillis(cost.workPerEntry()),
                    formatMillis(cost.heapKibPerClient()),
                    formatMillis(cost.p99Millis()));
        }
    }

    private void appendTargets() {
        if (!report.targets().isEmpty()) {
            appendLine("%nTargets");
        }
        report.targets()
                .forEach(target -> appendLine(
                        "  %-7s %s", target.isMet() ? "met" : target.isMissed() ? "MISSED" : "UNKNOWN", target));
    }

    private void appendResources() {
        appendLine(
                "%nGenerators: %.2f cores, busiest thread %.0f%%",
                report.generatorCores(), report.busiestGeneratorThreadShare() * 100);
        Report.Server server = report.server();
        if (server == null) {
            return;
        }
        int durationSeconds = report.plan().workload().durationSeconds();
        appendLine(
                "Servers: %.2f cores (%s); CPU %.2f us per delivery, %.0f us per keystroke",
                server.cores(),
                server.usage().cpuSecondsByRole().entrySet().stream()
                        .map(role ->
                                String.format(Locale.ROOT, "%s %.2f", role.getKey(), role.getValue() / durationSeconds))
                        .collect(Collectors.joining(", ")),
                server.cpuMicrosPerDelivery(),
                server.cpuMicrosPerKeystroke());
        report.plan()
                .workload()
                .listCounterLimits()
                .forEach((name, limit) -> appendLine(
                        "  %s rose by %.0f; the limit is %d",
                        name, server.usage().counterIncreases().get(name), limit));
        appendLine("  Lowest sample in each third of the run (MiB; heap without eden):");
        server.usage().samples().stream()
                .collect(Collectors.groupingBy(ServerUsage.NodeSample::nodeId, TreeMap::new, Collectors.toList()))
                .forEach(this::appendNodeTrend);
    }

    private void appendSites() {
        Report.Sites sites = report.sites();
        if (sites == null) {
            return;
        }
        appendLine(
                "%nSites: %d ms apart, clients at %d ms, %s TLS; fastest keystroke %s",
                sites.network().siteRoundTripMillis(),
                sites.network().clientRoundTripMillis(),
                sites.network().tls() ? "with" : "without",
                formatFigure(sites.minLatencyMillis(), "ms"));
        for (SiteUsage.Phase phase : sites.phases()) {
            appendLine("  %6.1f s to %6.1f s  %s", phase.startSecond(), phase.endSecond(), phase.name());
            appendLine(
                    "    Cores: %s",
                    phase.coresByRole().entrySet().stream()
                            .map(role -> String.format(Locale.ROOT, "%s %.2f", role.getKey(), role.getValue()))
                            .collect(Collectors.joining(", ")));
            appendTraffic("Between sites", phase.siteTraffic());
            appendTraffic("With clients", phase.clientTraffic());
            appendLine(
                    "    %.1f coordinator writes/s, %,d evictions, %,d owner changes",
                    phase.coordinatorWritesPerSecond(), phase.evictionCount(), phase.ownerChangeCount());
        }
    }

    private void appendTraffic(String title, SiteUsage.Traffic traffic) {
        if (Double.isNaN(traffic.lateShare())) {
            appendLine("    %s: no packets", title);
            return;
        }
        appendLine(
                "    %s: %.2f Mbit/s, %.2f packets per keystroke; relay lag %.2f ms, %.2f%% over %d ms",
                title,
                traffic.megabitsPerSecond(),
                traffic.packetsPerKeystroke(),
                traffic.meanLagMillis(),
                100 * traffic.lateShare(),
                SiteRelay.MAX_LAG_MILLIS);
    }

    private void appendNodeTrend(String nodeId, List<ServerUsage.NodeSample> samples) {
        appendLine(
                "  %-14s heap %-17s cache %-15s direct %-15s resident %-18s file descriptors %s",
                nodeId,
                formatTrend(samples, sample -> sample.heapBytes() >> 20),
                formatTrend(samples, sample -> sample.cacheBytes() >> 20),
                formatTrend(samples, sample -> sample.directBytes() >> 20),
                formatTrend(samples, sample -> sample.residentBytes() >> 20),
                formatTrend(samples, ServerUsage.NodeSample::fileDescriptorCount));
    }

    /** Uses minimums, because the old generation accumulates garbage between collections. */
    private static String formatTrend(
            List<ServerUsage.NodeSample> samples, ToLongFunction<ServerUsage.NodeSample> getValue) {
        int third = Math.max(1, samples.size() / 3);
        return Stream.of(0, (samples.size() - third) / 2, samples.size() - third)
                .map(startIndex -> samples.subList(startIndex, startIndex + third))
                .map(part ->
                        Long.toString(part.stream().mapToLong(getValue).min().orElseThrow()))
                .collect(Collectors.joining(" -> "));
    }

    private void appendChecks() {
        appendLine(
                "%nChecked %,d documents, %,d log entries, %,d client streams, %,d full copies and %,d markers",
                getCount(Counter.VERIFIED_DOCUMENTS),
                getCount(Counter.VERIFIED_ENTRIES),
                getCount(Counter.VERIFIED_STREAMS),
                getCount(Counter.VERIFIED_COPIES),
                getCount(Counter.VERIFIED_MARKERS));
        if (getCount(Counter.DOCUMENTS_WITH_FOREIGN_EDITS) > 0) {
            appendLine("  Left out: the markers of documents that were also edited from outside the run");
        }
        Map<Check, Violations.Failures> failuresByCheck = report.violations().getFailures();
        for (Check check : Check.values()) {
            if (check == Check.WORK
                    ? report.plan().workload().sdk().maxWorkPerEntry() == 0
                    : check == Check.TARGETS && report.targets().isEmpty()) {
                continue;
            }
            Violations.Failures failures = failuresByCheck.get(check);
            if (failures == null
                    && check == Check.TARGETS
                    && !report.targets().stream().allMatch(TargetResult::isMeasured)) {
                appendLine("  UNKNOWN %s", check.getDescription());
            } else if (failures == null) {
                appendLine("  ok      %s", check.getDescription());
            } else {
                appendLine("  FAILED  %s (%,d times)", check.getDescription(), failures.count());
                failures.examples().forEach(example -> appendLine("            %s", example));
            }
        }
        appendVerdict();
    }

    private void appendVerdict() {
        report.invalidReasons().forEach(reason -> appendLine("  INVALID %s", reason));
        appendLine("%nVerdict: %s", report.verdict());
    }

    private long getCount(Counter counter) {
        return report.counts().getOrDefault(counter, 0L);
    }

    private void appendLine(String format, @Nullable Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments)).append(System.lineSeparator());
    }
}
