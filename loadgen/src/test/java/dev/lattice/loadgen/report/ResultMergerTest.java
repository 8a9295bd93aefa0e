package dev.lattice.loadgen.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.measure.CostSample;
import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.report.Report.Verdict;
import dev.lattice.loadgen.workload.RunPlan;
import dev.lattice.loadgen.workload.SdkLoad;
import dev.lattice.loadgen.workload.Workload;
import dev.lattice.loadgen.workload.WorkloadBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResultMergerTest {
    private static final long MILLI = 1_000_000;
    private static final int STOP_SECOND = 35;

    private final RunPlan plan = new RunPlan(new WorkloadBuilder("hot-room").build(), 1, "run", 1);
    private final Measurements measurements = new Measurements();
    private final LatencyTimeline deliveries = measurements.getTimeline("hot");
    private long lastApplyMillis = STOP_SECOND * 1000L;

    @BeforeEach
    void recordSteadyDeliveries() {
        for (int second = 0; second < STOP_SECOND; second++) {
            recordLatencies(deliveries, second, 10, 1000);
        }
    }

    @Test
    void passesSteadyRun() {
        Report report = buildReport();

        assertThat(report.verdict()).isEqualTo(Verdict.PASSED);
        assertThat(report.classes().get(0).steadyState().count()).isEqualTo(30_000);
        assertThat(report.leftOut()).isEmpty();
    }

    @Test
    void countsWarmUpInPromise5() {
        recordLatencies(deliveries, 0, 900, 1000);

        Report report = buildReport();

        assertThat(report.violations().getFailures()).containsOnlyKeys(Check.LATENCY);
        assertThat(report.classes().get(0).steadyState().p99Millis()).isLessThan(11);
        assertThat(report.classesWithWarmup())
                .hasEntrySatisfying(
                        "hot", latency -> assertThat(latency.p99Millis()).isBetween(900.0, 910.0));
    }

    @Test
    void countsMissingDeliveriesAsInfinite() {
        deliveries.recordMissing(20, 400);

        Report report = buildReport();

        assertThat(report.classes().get(0).steadyState().p99Millis()).isInfinite();
        assertThat(report.classes().get(0).steadyState().missingCount()).isEqualTo(400);
        assertThat(report.violations().getFailures()).containsOnlyKeys(Check.FAILOVER_TIME, Check.LATENCY);
        assertThat(ReportFormatter.formatReport(report)).contains("infinite", "Verdict: FAILED");
    }

    @Test
    void leavesOutOnlyTenSecondsAfterFailure() {
        var fault = new FaultEvent("kill", FaultEvent.Kind.FAILURE, 10.5, 14);
        recordLatencies(deliveries, 10, 2000, 1000);
        Report report = buildReport(fault);
        assertThat(report.verdict()).isEqualTo(Verdict.PASSED);
        assertThat(report.faults().get(0).longestPauseMillis()).isBetween(2000.0, 2020.0);

        recordLatencies(deliveries, 21, 300, 1000);
        assertThat(buildReport(fault).violations().getFailures()).containsOnlyKeys(Check.LATENCY);
    }

    @Test
    void failsWhenFailureDelaysOneEditByMoreThanTenSeconds() {
        recordLatencies(deliveries, 10, 10_500, 1);

        assertThat(buildReport(new FaultEvent("pause", FaultEvent.Kind.FAILURE, 10, 18))
                        .violations()
                        .getFailures())
                .containsOnlyKeys(Check.FAILOVER_TIME);
        assertThat(buildReport(new FaultEvent("kill all", FaultEvent.Kind.OUTAGE, 10, 18))
                        .verdict())
                .isEqualTo(Verdict.PASSED);
    }

    @Test
    void failsPlannedRestartThatTheWholeRunWouldHide() {
        recordLatencies(deliveries, 12, 500, 150);
        assertThat(buildReport().verdict()).isEqualTo(Verdict.PASSED);
        assertThat(buildReport().classes().get(0).worstInterval().p99Millis()).isGreaterThanOrEqualTo(500);

        assertThat(buildReport(new FaultEvent("restart", FaultEvent.Kind.PLANNED, 10, 15))
                        .verdict())
                .isEqualTo(Verdict.FAILED);
    }

    @Test
    void judgesStallFromFifteenSecondsAfterItsStart() {
        var stall = new FaultEvent("stall", FaultEvent.Kind.STALL, 10, 30);
        recordLatencies(deliveries, 24, 500, 1000);
        assertThat(buildReport(stall).verdict()).isEqualTo(Verdict.PASSED);

        recordLatencies(deliveries, 25, 500, 100);
        assertThat(buildReport(stall).violations().getFailures()).containsOnlyKeys(Check.TARGETS);
    }

    @Test
    void judgesLostZoneByTypistsReadersAndReturn() {
        var zone = new FaultEvent("zone", FaultEvent.Kind.ZONE, 10, 25);
        LatencyTimeline saves = measurements.getTimeline(Measurements.buildSaveName("hot"));
        recordLatencies(saves, 10, 3900, 1);
        recordLatencies(deliveries, 10, 7900, 1);
        assertThat(buildReport(zone).verdict()).isEqualTo(Verdict.PASSED);

        recordLatencies(saves, 11, 4100, 1);
        recordLatencies(deliveries, 11, 8100, 1);
        recordLatencies(deliveries, 27, 300, 20);
        Report report = buildReport(zone);
        assertThat(report.targets()).hasSize(3).noneMatch(TargetResult::isMet);
        assertThat(report.violations().getFailures()).containsOnlyKeys(Check.TARGETS);
    }

    @Test
    void judgesLostSiteByItsLatencyOnTwoSitesAndEverySecondOfItsReturn() {
        var site = new FaultEvent("site", FaultEvent.Kind.SITE, 10, 25);
        recordLatencies(measurements.getTimeline(Measurements.buildSaveName("hot")), 10, 3900, 1);
        recordLatencies(deliveries, 19, 150, 1000);
        recordLatencies(deliveries, 22, 11, 1000);
        recordLatencies(deliveries, 34, 190, 20);
        assertThat(buildReport(site).targets()).hasSize(4).allMatch(TargetResult::isMet);

        recordLatencies(deliveries, 22, 13, 1000);
        recordLatencies(deliveries, 34, 210, 20);
        assertThat(buildReport(site).targets())
                .filteredOn(target -> !target.isMet())
                .extracting(TargetResult::limit)
                .containsExactly(20.0, 200.0);
    }

    @ParameterizedTest
    @EnumSource(names = {"ZONE", "SITE"})
    void reportsReturnAfterTheEndOfTypingAsNotMeasured(FaultEvent.Kind kind) {
        recordLatencies(measurements.getTimeline(Measurements.buildSaveName("hot")), 10, 10, 1);

        Report report = buildReport(new FaultEvent("lost", kind, 10, STOP_SECOND + 5));

        assertThat(report.targets())
                .filteredOn(target -> !target.isMet())
                .singleElement()
                .asString()
                .contains("the 0 seconds of typing after its return: not measured");
        assertThat(report.violations().getFailures()).isEmpty();
        assertThat(report.verdict()).isEqualTo(Verdict.INVALID);
    }

    @ParameterizedTest
    @EnumSource(names = {"STALL", "ZONE", "SITE"})
    void reportsNoFigureOfFaultThatStartsAfterTheEndOfTyping(FaultEvent.Kind kind) {
        Report report = buildReport(new FaultEvent("late", kind, STOP_SECOND + 1, STOP_SECOND + 30));

        assertThat(report.targets()).isNotEmpty().noneMatch(TargetResult::isMeasured);
        assertThat(ReportFormatter.formatReport(report))
                .contains("late: longest pause not measured; p99 hot -", "Verdict: INVALID")
                .doesNotContain("  met ", "MISSED", "NaN");
    }

    @Test
    void meetsNoCostTargetOfIntervalWithoutEntriesOrPaints() {
        Workload workload = new WorkloadBuilder("closing-call-short")
                .setField("sdk.checksCost", "true")
                .setField("browser", "true")
                .build();
        var costs = new Measurements();
        costs.addCosts(
                SdkLoad.SDK,
                List.of(
                        new CostSample(1, 0, 0, 0, 0),
                        new CostSample(1, 100, 1, 100, 0),
                        new CostSample(1, 100, 1, 100, 0)));

        assertThat(new CostAnalysis(workload, costs).listTargets())
                .filteredOn(target -> !target.unit().equals("KiB"))
                .hasSize(3)
                .noneMatch(TargetResult::isMeasured);
    }

    @Test
    void failsGrowingCostAndChecksWorkEvenIfTimingIsIgnored() {
        Workload workload = new WorkloadBuilder("closing-call-short")
                .setField("sdk.checksCost", "true")
                .setField("browser", "false")
                .build();
        for (int lastCost : List.of(100, 210)) {
            var costs = new Measurements();
            costs.addCosts(
                    SdkLoad.SDK,
                    List.of(
                            new CostSample(1, 0, 0, 0, 0),
                            new CostSample(1, 100, 1, 100, 0),
                            new CostSample(1, 100 + lastCost, 2, 100 + lastCost, lastCost * 20_000L)));
            var analysis = new CostAnalysis(workload, costs);
            var violations = new Violations();
            analysis.checkWork(violations);

            assertThat(analysis.listTargets()).hasSize(2).allMatch(target -> target.isMet() == (lastCost == 100));
            assertThat(violations.getFailures().keySet())
                    .hasSize(lastCost == 100 ? 0 : 1)
                    .noneMatch(Check::isTimeBound);
        }
    }

    @Test
    void failsLateConvergence() {
        lastApplyMillis += 2100;

        assertThat(buildReport().violations().getFailures()).containsOnlyKeys(Check.CONVERGENCE_TIME);
    }

    @Test
    void reportsLaggingGeneratorAsInvalid() {
        recordLatencies(measurements.getTimeline(Measurements.GENERATOR_LAG), 20, 50, 10);

        assertThat(buildReport().verdict()).isEqualTo(Verdict.INVALID);
    }

    @Test
    void reportsLaggingIdleClientsAsInvalidDespitePunctualKeystrokes() {
        recordLatencies(measurements.getTimeline(Measurements.GENERATOR_LAG), 20, 1, 10_000);
        recordLatencies(measurements.getTimeline(Measurements.IDLE_CLIENT_LAG), 20, 50, 10);

        assertThat(buildReport().verdict()).isEqualTo(Verdict.INVALID);
    }

    @Test
    void addsGeneratorsAndRequiresEachOnce() {
        var sharedPlan = new RunPlan(plan.workload(), 1, "run", 2);
        assertThat(new ResultMerger(createResult(sharedPlan, 1))
                        .buildReport(null, true)
                        .verdict())
                .isEqualTo(Verdict.INVALID);

        var merger = new ResultMerger(createResult(sharedPlan, 1));
        merger.addResult(createResult(sharedPlan, 0));
        assertThatThrownBy(() -> merger.addResult(createResult(sharedPlan, 0)))
                .hasMessageContaining("generatorIndex=0");
        assertThatThrownBy(() -> merger.addResult(createResult(plan, 0))).hasMessageContaining("differs");
        assertThat(merger.buildReport(null, false)
                        .classes()
                        .get(0)
                        .steadyState()
                        .count())
                .isEqualTo(60_000);
    }

    @Test
    void writesLongRunToSmallFileWithoutUnderstatingLatency(@TempDir Path directory) throws IOException {
        var random = new SplittableRandom(1);
        for (String name : List.of("hot", "medium", "small", "hot save", "medium save", "small save")) {
            for (int index = 0; index < 180 * 1000; index++) {
                measurements.getTimeline(name).recordLatency(index / 1000, (long)
                        (10 * MILLI * Math.exp(random.nextGaussian() / 2)));
            }
        }
        deliveries.recordMissing(3, 2);
        Path file = directory.resolve("result.json.gz");

        var largePlan = new RunPlan(plan.workload(), 1, "run", 900);

        Files.write(file, createResult(largePlan, 0).toBytes());
        GeneratorResult result = GeneratorResult.readFile(file);

        LatencySummary expected = deliveries.summarize(0, 180);
        LatencySummary actual = result.measurements().getTimeline("hot").summarize(0, 180);
        assertThat(Files.size(file)).isLessThan(40_000_000 / 900);
        assertThat(result.plan()).isEqualTo(largePlan);
        assertThat(actual.count()).isEqualTo(expected.count());
        assertThat(actual.missingCount()).isEqualTo(2);
        assertThat(actual.p99Millis()).isBetween(expected.p99Millis(), expected.p99Millis() * 1.13);
    }

    private static void recordLatencies(LatencyTimeline timeline, int second, long latencyMillis, int count) {
        for (int index = 0; index < count; index++) {
            timeline.recordLatency(second, latencyMillis * MILLI);
        }
    }

    private GeneratorResult createResult(RunPlan resultPlan, int generatorIndex) {
        return new GeneratorResult(
                resultPlan, generatorIndex, 0, measurements, new Violations(), List.of(), lastApplyMillis, 0.1, 1, 0);
    }

    private Report buildReport(FaultEvent... faults) {
        var merger = new ResultMerger(createResult(plan, 0));
        Arrays.stream(faults).forEach(merger::addFault);
        return merger.buildReport(null, false);
    }
}
