package dev.lattice.loadgen.report;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.measure.CostSample;
import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.report.Report.ClientCost;
import dev.lattice.loadgen.workload.SdkLoad;
import dev.lattice.loadgen.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Follows the cost of SDK clients and of the browser over a run, and compares its last interval with its first. */
final class CostAnalysis {
    /** A cost per entry is flat if it grows by less than this factor. */
    private static final double MAX_COST_GROWTH = 1.25;

    /** The work per entry also depends on how many entries share a message, and so on the machine's load. */
    private static final int MAX_WORK_GROWTH = 2;

    /** Leaves room for the undo history, which takes a typist over 20 minutes to fill. */
    private static final double MAX_HEAP_GROWTH_KIB = 2048;

    private static final int MAX_ORDINARY_CHARACTERS = 300_000;
    private static final double MAX_ORDINARY_PAINT_MILLIS = 100;
    private static final double MAX_LARGE_PAINT_MILLIS = 200;

    private final Workload workload;
    private final Measurements measurements;
    private final Map<String, List<ClientCost>> costs = new LinkedHashMap<>();

    CostAnalysis(Workload workload, Measurements measurements) {
        this.workload = workload;
        this.measurements = measurements;
        for (String name : List.of(SdkLoad.SDK, SdkLoad.REFERENCE_SDK, Measurements.BROWSER)) {
            List<CostSample> samples = measurements.getCostSamples(name);
            if (samples.size() > 1) {
                costs.put(
                        name,
                        IntStream.range(1, samples.size())
                                .mapToObj(index ->
                                        summarizeInterval(name, index - 1, samples.get(index - 1), samples.get(index)))
                                .toList());
            }
        }
    }

    Map<String, List<ClientCost>> getCosts() {
        return costs;
    }

    List<TargetResult> listTargets() {
        var targets = new ArrayList<TargetResult>();
        if (workload.sdk().checksCost()) {
            costs.forEach((name, intervals) -> {
                if (!name.equals(SdkLoad.REFERENCE_SDK)) {
                    targets.addAll(listFlatnessTargets(name, intervals.get(0), getLast(intervals)));
                }
            });
        }
        if (costs.containsKey(SdkLoad.SDK) && costs.containsKey(SdkLoad.REFERENCE_SDK)) {
            targets.add(new TargetResult(
                    "SDK, CPU per entry beside the reference SDK's",
                    computeMeanCpuMicros(SdkLoad.SDK),
                    computeMeanCpuMicros(SdkLoad.REFERENCE_SDK),
                    "us"));
        }
        if (workload.browser()) {
            int lastStartSecond = workload.computeStopSecond() - workload.computeIntervalSeconds();
            targets.add(createPaintTarget("first", workload.warmupSeconds()));
            targets.add(createPaintTarget("last", lastStartSecond));
        }
        return targets;
    }

    /** Counts do not depend on the machine's speed, so they are checked even if timing is ignored. */
    void checkWork(Violations violations) {
        int maxWork = workload.sdk().maxWorkPerEntry();
        if (maxWork == 0) {
            return;
        }
        List<Double> works = costs.getOrDefault(SdkLoad.SDK, List.of()).stream()
                .map(ClientCost::workPerEntry)
                .toList();
        if (works.isEmpty()
                || !works.stream().allMatch(work -> work > 0 && work < maxWork)
                || getLast(works) > MAX_WORK_GROWTH * works.get(0)) {
            violations.add(
                    Check.WORK,
                    String.format(
                            Locale.ROOT,
                            "The work per entry in each interval is %s; maxWorkPerEntry=%d, and it may grow %d times",
                            works.stream().map(Math::round).toList(),
                            maxWork,
                            MAX_WORK_GROWTH));
        }
    }

    private List<TargetResult> listFlatnessTargets(String name, ClientCost first, ClientCost last) {
        return List.of(
                new TargetResult(
                        name + ", CPU per entry in the last interval",
                        last.cpuMicrosPerEntry(),
                        MAX_COST_GROWTH * first.cpuMicrosPerEntry(),
                        "us"),
                new TargetResult(
                        name + ", heap per client after the last interval",
                        last.heapKibPerClient(),
                        first.heapKibPerClient() + MAX_HEAP_GROWTH_KIB,
                        "KiB"));
    }

    private TargetResult createPaintTarget(String intervalName, int startSecond) {
        return new TargetResult(
                "browser, keystroke to paint, p99 in the %s %d s"
                        .formatted(intervalName, workload.computeIntervalSeconds()),
                findPaintP99Millis(startSecond),
                workload.groups().get(0).characters() <= MAX_ORDINARY_CHARACTERS
                        ? MAX_ORDINARY_PAINT_MILLIS
                        : MAX_LARGE_PAINT_MILLIS,
                "ms");
    }

    private double computeMeanCpuMicros(String name) {
        return costs.getOrDefault(name, List.of()).stream()
                .mapToDouble(ClientCost::cpuMicrosPerEntry)
                .average()
                .orElseThrow();
    }

    private ClientCost summarizeInterval(String name, int index, CostSample start, CostSample end) {
        int startSecond = workload.warmupSeconds() + index * workload.computeIntervalSeconds();
        double entryCount = end.entryCount() > start.entryCount() ? end.entryCount() - start.entryCount() : Double.NaN;
        return new ClientCost(
                startSecond,
                end.clientCount(),
                (end.cpuMicros() - start.cpuMicros()) / entryCount,
                (end.workCount() - start.workCount()) / entryCount,
                end.heapBytes() / 1024.0 / end.clientCount(),
                name.equals(Measurements.BROWSER)
                        ? findPaintP99Millis(startSecond)
                        : LatencySummary.findMeasuredMaximum(workload.groups().stream()
                                .mapToDouble(group ->
                                        findP99Millis(Measurements.buildSdkName(group.name(), name), startSecond))));
    }

    /** Returns NaN unless both the remote and the local paint have samples. */
    private double findPaintP99Millis(int startSecond) {
        return Math.max(
                findP99Millis(Measurements.REMOTE_PAINT, startSecond),
                findP99Millis(Measurements.LOCAL_PAINT, startSecond));
    }

    private double findP99Millis(String timelineName, int startSecond) {
        return measurements
                .getTimeline(timelineName)
                .summarize(startSecond, startSecond + workload.computeIntervalSeconds())
                .p99Millis();
    }

    private static <T> T getLast(List<T> values) {
        return values.get(values.size() - 1);
    }
}
