package dev.lattice.loadgen.report;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.DocumentDigest;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.measure.Counter;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.site.SiteRelay;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds up the results of all generators of one run, and checks the promises across them. */
public final class ResultMerger {
    private static final long MAX_CONVERGENCE_MILLIS = 2000;
    private static final double MAX_THREAD_SHARE = 0.9;
    private static final double MAX_LATE_SHARE = 0.01;

    private final Measurements measurements = new Measurements();
    private final Violations violations = new Violations();
    private final Map<String, List<DocumentDigest>> sharedDocuments = new TreeMap<>();
    private final Set<Integer> generatorIndexes = new HashSet<>();
    private final List<FaultEvent> faults = new ArrayList<>();
    private final RunPlan plan;
    private final long startEpochMillis;
    private long lastApplyMillis;
    private double busiestThreadShare;
    private double generatorCpuSeconds;
    private long lateClientCount;

    public ResultMerger(GeneratorResult firstResult) {
        plan = firstResult.plan();
        startEpochMillis = firstResult.startEpochMillis();
        int warmupSeconds = plan.workload().warmupSeconds();
        plan.workload().groups().stream()
                .filter(DocumentGroup::causesOverload)
                .forEach(group -> faults.add(new FaultEvent(
                        "overload by " + group.name(),
                        FaultEvent.Kind.OVERLOAD,
                        warmupSeconds + group.overloadStartSecond(),
                        warmupSeconds + group.overloadEndSecond())));
        addResult(firstResult);
    }

    /** Reads the files one at a time, because a thousand results need not fit in memory together. */
    public static ResultMerger readFiles(List<Path> resultFiles) throws IOException {
        var merger = new ResultMerger(GeneratorResult.readFile(resultFiles.get(0)));
        for (Path file : resultFiles.subList(1, resultFiles.size())) {
            merger.addResult(GeneratorResult.readFile(file));
        }
        return merger;
    }

    void addResult(GeneratorResult result) {
        if (!result.plan().equals(plan) || result.startEpochMillis() != startEpochMillis) {
            throw new IllegalArgumentException(
                    "The result of generatorIndex=%d differs from the first in its workload, seed, count or start time"
                            .formatted(result.generatorIndex()));
        }
        if (!generatorIndexes.add(result.generatorIndex())) {
            throw new IllegalArgumentException("Two results have generatorIndex=" + result.generatorIndex());
        }
        measurements.addAll(result.measurements());
        violations.addAll(result.violations());
        for (DocumentDigest digest : result.sharedDocuments()) {
            sharedDocuments
                    .computeIfAbsent(digest.documentId(), unused -> new ArrayList<>())
                    .add(digest);
        }
        lastApplyMillis = Math.max(lastApplyMillis, result.lastApplyMillis());
        busiestThreadShare = Math.max(busiestThreadShare, result.busiestThreadShare());
        generatorCpuSeconds += result.cpuSeconds();
        lateClientCount += result.lateClientCount();
    }

    public void addFault(FaultEvent fault) {
        faults.add(fault);
    }

    public void addViolations(Violations added) {
        violations.addAll(added);
    }

    public long getStartEpochMillis() {
        return startEpochMillis;
    }

    /**
     * Builds the report, once all results and faults have been added.
     *
     * @param ignoresTiming whether time bounds and generator lag are only reported, and do not change the verdict
     */
    public Report buildReport(@Nullable ServerUsage serverUsage, boolean ignoresTiming) {
        Workload workload = plan.workload();
        faults.sort(Comparator.comparingDouble(FaultEvent::startSecond));
        var analysis = new LatencyAnalysis(workload, measurements, faults);
        analysis.checkBounds(violations);
        var costs = new CostAnalysis(workload, measurements);
        costs.checkWork(violations);
        var targets = new ArrayList<>(analysis.listFaultTargets());
        targets.addAll(costs.listTargets());
        if (serverUsage != null) {
            targets.addAll(analysis.compareDashboard(serverUsage.dashboardSamples()));
        }
        targets.stream()
                .filter(TargetResult::isMissed)
                .forEach(target -> violations.add(Check.TARGETS, target.toString()));
        checkConvergenceTime();
        boolean isComplete = generatorIndexes.size() == plan.generatorCount();
        if (isComplete) {
            sharedDocuments.values().forEach(views -> DocumentDigest.checkAgreement(views, violations));
        }
        if (serverUsage != null) {
            checkCounterLimits(serverUsage);
        }
        List<String> invalidReasons = listInvalidReasons(analysis);
        targets.stream()
                .filter(target -> !target.isMeasured())
                .forEach(target -> invalidReasons.add("The target '" + target.name() + "' has no samples"));
        Report.Sites sites = serverUsage == null || serverUsage.sites() == null
                ? null
                : summarizeSites(serverUsage.sites(), analysis);
        var operations = new ArrayList<>(analysis.summarizeOperations());
        if (sites != null) {
            invalidReasons.addAll(listLateRelays(sites));
            // The relay's kernel completes the handshake that this row times.
            operations.removeIf(operation -> operation.name().equals(Measurements.BARE_ROUND_TRIP));
        }
        return new Report(
                decideVerdict(invalidReasons.isEmpty(), ignoresTiming && isComplete),
                plan,
                startEpochMillis,
                invalidReasons,
                violations,
                analysis.summarizeClasses(),
                analysis.summarizeClassesWithWarmup(),
                operations,
                analysis.listLeftOut(),
                analysis.summarizeFaults(),
                costs.getCosts(),
                targets,
                Math.max(0, lastApplyMillis - workload.computeStopSecond() * 1000L),
                measurements.getCounts(),
                measurements.getDisconnectCauses(),
                generatorCpuSeconds / workload.durationSeconds(),
                busiestThreadShare,
                serverUsage == null ? null : summarizeServer(serverUsage),
                sites);
    }

    private Report.Verdict decideVerdict(boolean isValid, boolean ignoresTiming) {
        Set<Check> failedChecks = violations.getFailures().keySet();
        if (failedChecks.stream().anyMatch(check -> !check.isTimeBound())) {
            return Report.Verdict.FAILED;
        }
        if (ignoresTiming) {
            return Report.Verdict.PASSED;
        }
        if (!isValid) {
            return Report.Verdict.INVALID;
        }
        return failedChecks.isEmpty() ? Report.Verdict.PASSED : Report.Verdict.FAILED;
    }

    private void checkConvergenceTime() {
        double quietSecond = plan.workload().computeStopSecond();
        for (FaultEvent fault : faults) {
            quietSecond =
                    Math.max(quietSecond, fault.kind() == FaultEvent.Kind.PLANNED ? 0 : fault.computeRecoverySecond());
        }
        long convergenceMillis = lastApplyMillis - (long) (quietSecond * 1000);
        if (convergenceMillis > MAX_CONVERGENCE_MILLIS) {
            violations.add(
                    Check.CONVERGENCE_TIME,
                    "A copy changed " + convergenceMillis + " ms after the last keystroke and any recovery");
        }
    }

    private void checkCounterLimits(ServerUsage usage) {
        for (Map.Entry<String, Long> limit : plan.workload().listCounterLimits().entrySet()) {
            String name = limit.getKey();
            Double increase = usage.counterIncreases().get(name);
            if (increase == null) {
                violations.add(Check.WORKLOAD, "No node exports counter=" + name);
            } else if (increase > limit.getValue()) {
                violations.add(
                        Check.WORKLOAD,
                        "counter=" + name + " rose by " + increase.longValue() + ", above limit=" + limit.getValue());
            }
        }
    }

    private List<String> listInvalidReasons(LatencyAnalysis analysis) {
        var reasons = new ArrayList<String>();
        if (generatorIndexes.size() < plan.generatorCount()) {
            reasons.add("Only %d of %d generators have a result; the first missing index is %d"
                    .formatted(
                            generatorIndexes.size(),
                            plan.generatorCount(),
                            IntStream.range(0, plan.generatorCount())
                                    .filter(index -> !generatorIndexes.contains(index))
                                    .findFirst()
                                    .orElseThrow()));
        }
        for (String name : List.of(Measurements.GENERATOR_LAG, Measurements.IDLE_CLIENT_LAG)) {
            double lagMillis = analysis.summarizeLag(name).p99Millis();
            if (lagMillis > plan.workload().maxLagMillis()) {
                reasons.add("The %s p99=%s ms exceeds maxLagMillis=%s"
                        .formatted(name, lagMillis, plan.workload().maxLagMillis()));
            }
        }
        if (busiestThreadShare > MAX_THREAD_SHARE) {
            reasons.add("A generator thread was " + Math.round(busiestThreadShare * 100) + "% busy");
        }
        if (lateClientCount > 0) {
            reasons.add(lateClientCount + " clients were not yet open when typing started");
        }
        for (String name : analysis.listUntimedGroups()) {
            reasons.add("Class " + name + " has no timed delivery; some of its documents need two clients");
        }
        return reasons;
    }

    private Report.Sites summarizeSites(SiteUsage usage, LatencyAnalysis analysis) {
        double keystrokesPerSecond = (double) measurements.getCount(Counter.KEYSTROKES)
                / plan.workload().durationSeconds();
        return new Report.Sites(
                usage.network(), analysis.findMinLatencyMillis(), usage.listPhases(faults, keystrokesPerSecond));
    }

    private static List<String> listLateRelays(Report.Sites sites) {
        return sites.phases().stream()
                .filter(phase -> phase.siteTraffic().lateShare() > MAX_LATE_SHARE
                        || phase.clientTraffic().lateShare() > MAX_LATE_SHARE)
                .map(phase -> "The relays sent over 1%% of the packets more than %d ms late in phase='%s'"
                        .formatted(SiteRelay.MAX_LAG_MILLIS, phase.name()))
                .toList();
    }

    private Report.Server summarizeServer(ServerUsage usage) {
        double cpuSeconds = usage.sumCpuSeconds();
        return new Report.Server(
                cpuSeconds / plan.workload().durationSeconds(),
                cpuSeconds * 1e6 / measurements.getCount(Counter.DELIVERIES),
                cpuSeconds * 1e6 / measurements.getCount(Counter.KEYSTROKES),
                usage);
    }
}
