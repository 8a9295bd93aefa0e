package dev.lattice.loadgen.report;

import static dev.lattice.loadgen.measure.LatencySummary.findMeasuredMaximum;

import dev.lattice.loadgen.check.Check;
import dev.lattice.loadgen.check.Violations;
import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.measure.LatencyTimeline;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.loadgen.workload.DocumentGroup.LatencyBound;
import dev.lattice.loadgen.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Splits merged latencies into steady state and what is left out, and checks the bounds of promises 4 and 5. */
final class LatencyAnalysis {
    private static final double MAX_P99_MILLIS = 200;
    private static final int INTERVAL_SECONDS = 10;
    private static final double ZONE_TYPIST_PAUSE_MILLIS = 4000;
    private static final double ZONE_READER_PAUSE_MILLIS = 8000;
    private static final double MAX_TWO_SITE_RISE_PERCENT = 20;
    private static final double MAX_DASHBOARD_ERROR_PERCENT = 20;

    /** Where the dashboard divides quiet documents from busy ones. */
    private static final int BUSY_EDITS_PER_SECOND = 20;

    private static final int ZONE_RETURN_SECONDS = 20;

    private final Workload workload;
    private final Measurements measurements;
    private final List<FaultEvent> faults;
    private final List<LatencyClass> latencyClasses;

    /** The clients of one group that run on the Java client, or on one SDK build. */
    private record LatencyClass(String name, LatencyBound latencyBound) {}

    LatencyAnalysis(Workload workload, Measurements measurements, List<FaultEvent> faults) {
        this.workload = workload;
        this.measurements = measurements;
        this.faults = faults;
        latencyClasses = workload.groups().stream()
                .flatMap(group ->
                        listClassNames(group).stream().map(name -> new LatencyClass(name, group.latencyBound())))
                .toList();
    }

    /** Leaves out a kind of client that received nothing in {@code group}, unless none did. */
    private List<String> listClassNames(DocumentGroup group) {
        var names = new ArrayList<>(List.of(group.name()));
        workload.sdk().listBuilds().forEach(build -> names.add(Measurements.buildSdkName(group.name(), build)));
        names.removeIf(name -> Stream.of(name, Measurements.buildSaveName(name))
                .allMatch(timelineName -> measurements
                                .getTimeline(timelineName)
                                .summarize(this::isTyping)
                                .count()
                        == 0));
        return names.isEmpty() ? List.of(group.name()) : names;
    }

    /** Returns the groups in which no keystroke was timed to another screen. */
    List<String> listUntimedGroups() {
        return workload.groups().stream()
                .filter(group -> group.latencyBound() != LatencyBound.NEVER)
                .filter(group -> listClassNames(group).stream()
                        .allMatch(name -> measurements
                                        .getTimeline(name)
                                        .summarize(this::isTyping)
                                        .count()
                                == 0))
                .map(DocumentGroup::name)
                .toList();
    }

    List<Report.Latency> summarizeClasses() {
        return listBoundedClasses().stream()
                .map(latencyClass -> summarizeTimeline(
                        latencyClass.name(), second -> isMeasured(second) && isBounded(latencyClass, second)))
                .toList();
    }

    /** Returns each class over the whole run, as promise 5 sees it. */
    Map<String, LatencySummary> summarizeClassesWithWarmup() {
        var classes = new LinkedHashMap<String, LatencySummary>();
        for (LatencyClass latencyClass : listBoundedClasses()) {
            classes.put(
                    latencyClass.name(),
                    measurements.getTimeline(latencyClass.name()).summarize(second -> isBounded(latencyClass, second)));
        }
        return classes;
    }

    List<Report.Latency> summarizeOperations() {
        var operations = new ArrayList<Report.Latency>();
        for (LatencyClass latencyClass : listBoundedClasses()) {
            operations.add(summarizeTimeline(
                    Measurements.buildSaveName(latencyClass.name()),
                    second -> isMeasured(second) && isBounded(latencyClass, second)));
        }
        operations.add(summarizeTimeline(Measurements.REMOTE_PAINT, this::isSteady));
        operations.add(summarizeTimeline(Measurements.LOCAL_PAINT, this::isSteady));
        operations.add(summarizeTimeline(Measurements.OPEN, this::isSteady));
        operations.add(summarizeTimeline(Measurements.COLD_OPEN, this::isSteady));
        operations.add(summarizeTimeline(Measurements.RESUME, this::isMeasured));
        operations.add(summarizeTimeline(Measurements.HANDSHAKE, this::isMeasured));
        operations.add(summarizeTimeline(Measurements.OPEN_ANSWER, this::isMeasured));
        operations.add(summarizeTimeline(Measurements.ABANDONED_ATTEMPT, this::isMeasured));
        operations.add(summarizeTimeline(Measurements.BARE_ROUND_TRIP, this::isSteady));
        operations.add(summarizeTimeline(Measurements.GENERATOR_LAG, this::isMeasured));
        operations.add(summarizeTimeline(Measurements.IDLE_CLIENT_LAG, this::isMeasured));
        operations.removeIf(operation -> operation.steadyState().count() == 0);
        return operations;
    }

    List<Report.LeftOut> listLeftOut() {
        var leftOut = new ArrayList<Report.LeftOut>();
        for (LatencyClass latencyClass : latencyClasses) {
            LatencyTimeline timeline = measurements.getTimeline(latencyClass.name());
            leftOut.add(new Report.LeftOut(
                    latencyClass.name(),
                    latencyClass.latencyBound() == LatencyBound.NEVER ? "abusive or excess load" : "faults or overload",
                    timeline.summarize(second -> isTyping(second) && !isBounded(latencyClass, second))));
            leftOut.add(new Report.LeftOut(
                    latencyClass.name(),
                    "slow readers",
                    measurements
                            .getTimeline(Measurements.buildSlowReaderName(latencyClass.name()))
                            .summarize(this::isTyping)));
        }
        leftOut.removeIf(part -> part.latency().count() == 0);
        return leftOut;
    }

    List<Report.FaultImpact> summarizeFaults() {
        return faults.stream().map(this::summarizeFault).toList();
    }

    /** Returns the figures of each stall, lost zone and lost site. */
    List<TargetResult> listFaultTargets() {
        var targets = new ArrayList<TargetResult>();
        for (FaultEvent fault : faults) {
            if (fault.kind() == FaultEvent.Kind.STALL) {
                IntPredicate isBounded =
                        second -> second >= fault.computeRecoverySecond() && second < fault.endSecond();
                targets.add(new TargetResult(
                        "p99 from 15 s into '" + fault.label() + "'",
                        findHighest(name -> name, isBounded, LatencySummary::p99Millis),
                        MAX_P99_MILLIS,
                        "ms"));
            } else if (fault.kind() == FaultEvent.Kind.ZONE) {
                targets.addAll(listPauseTargets("Lost zone", fault));
                targets.add(createReturnTarget("Lost zone", fault, (int) fault.endSecond() + ZONE_RETURN_SECONDS + 1));
            } else if (fault.kind() == FaultEvent.Kind.SITE) {
                targets.addAll(listPauseTargets("Lost site", fault));
                targets.addAll(listSiteTargets(fault));
            }
        }
        return targets;
    }

    /** Compares the dashboard with the generators' keystroke-to-screen p99 of the same documents, over each stall and lost zone. */
    List<TargetResult> compareDashboard(List<DashboardSample> samples) {
        var targets = new ArrayList<TargetResult>();
        for (FaultEvent fault : faults) {
            if (fault.kind() == FaultEvent.Kind.STALL || fault.kind() == FaultEvent.Kind.ZONE) {
                compareDashboard(samples, fault).ifPresent(targets::add);
            }
        }
        return targets;
    }

    /** Returns nothing if the gateways export no latency, as those of release 0.2.0. */
    private Optional<TargetResult> compareDashboard(List<DashboardSample> samples, FaultEvent fault) {
        DashboardSample start = samples.get(0);
        DashboardSample end = start;
        for (DashboardSample sample : samples) {
            start = sample.second() <= fault.startSecond() ? sample : start;
            end = fault.affectsSecond(end.second()) || end.second() < fault.startSecond() ? sample : end;
        }
        if (end.counts().isEmpty()) {
            return Optional.empty();
        }
        int firstSecond = start.second();
        int untilSecond = end.second();
        double generatorMillis = Double.NaN;
        for (boolean isBusy : List.of(false, true)) {
            var deliveries = new LatencyTimeline();
            workload.groups().stream()
                    .filter(group -> (group.typists() * group.keysPerSecond() >= BUSY_EDITS_PER_SECOND) == isBusy)
                    .flatMap(group -> listClassNames(group).stream())
                    .forEach(name -> deliveries.addAll(measurements.getTimeline(name)));
            generatorMillis = findMeasuredMaximum(DoubleStream.of(
                    generatorMillis,
                    deliveries
                            .summarize(second -> second >= firstSecond && second < untilSecond)
                            .p99Millis()));
        }
        double dashboardMillis = end.computeP99Millis(start);
        return Optional.of(new TargetResult(
                "Error of the dashboard's p99 in '%s' (%s ms, against %s)"
                        .formatted(
                                fault.label(),
                                ReportFormatter.formatMillis(dashboardMillis),
                                ReportFormatter.formatMillis(generatorMillis)),
                100 * Math.abs(dashboardMillis / generatorMillis - 1),
                MAX_DASHBOARD_ERROR_PERCENT,
                "%"));
    }

    /** A typist waits for its acknowledgement. Every other client of the document is a reader of that keystroke. */
    private List<TargetResult> listPauseTargets(String title, FaultEvent fault) {
        return List.of(
                new TargetResult(
                        title + ", longest pause of a typist",
                        findHighest(Measurements::buildSaveName, fault::affectsSecond, LatencySummary::maxMillis),
                        ZONE_TYPIST_PAUSE_MILLIS,
                        "ms"),
                new TargetResult(
                        title + ", longest pause of a reader",
                        findHighest(name -> name, fault::affectsSecond, LatencySummary::maxMillis),
                        ZONE_READER_PAUSE_MILLIS,
                        "ms"));
    }

    /** Three sites are the measured seconds before the first fault. The return lasts until the next fault. */
    private List<TargetResult> listSiteTargets(FaultEvent fault) {
        var targets = new ArrayList<TargetResult>();
        for (LatencyClass latencyClass : listBoundedClasses()) {
            LatencyTimeline timeline = measurements.getTimeline(latencyClass.name());
            LatencySummary threeSites = timeline.summarize(
                    second -> isSteady(second) && second < faults.get(0).startSecond());
            LatencySummary twoSites = timeline.summarize(
                    second -> second >= fault.computeRecoverySecond() && second + 1 <= fault.endSecond());
            targets.add(new TargetResult(
                    "Lost site, rise of the p99 of %s (%s ms on two sites, %s on three)"
                            .formatted(
                                    latencyClass.name(),
                                    ReportFormatter.formatMillis(twoSites.p99Millis()),
                                    ReportFormatter.formatMillis(threeSites.p99Millis())),
                    100 * (twoSites.p99Millis() / threeSites.p99Millis() - 1),
                    MAX_TWO_SITE_RISE_PERCENT,
                    "%"));
        }
        int returnSecond = (int) fault.endSecond();
        int untilSecond = IntStream.range(returnSecond, workload.computeStopSecond())
                .filter(second -> faults.stream()
                        .anyMatch(other -> other.startSecond() > fault.startSecond() && other.affectsSecond(second)))
                .findFirst()
                .orElse(workload.computeStopSecond());
        targets.add(createReturnTarget("Lost site", fault, untilSecond));
        return targets;
    }

    /** Takes the highest p99 of any class in any one second, from the end of {@code fault} while typing lasts. */
    private TargetResult createReturnTarget(String title, FaultEvent fault, int untilSecond) {
        int[] seconds = IntStream.range((int) fault.endSecond(), untilSecond)
                .filter(this::isTyping)
                .toArray();
        return new TargetResult(
                "%s, p99 of the worst of the %d seconds of typing after its return".formatted(title, seconds.length),
                findMeasuredMaximum(IntStream.of(seconds)
                        .mapToDouble(selected ->
                                findHighest(name -> name, second -> second == selected, LatencySummary::p99Millis))),
                MAX_P99_MILLIS,
                "ms");
    }

    double findMinLatencyMillis() {
        return latencyClasses.stream()
                .flatMap(
                        latencyClass -> Stream.of(latencyClass.name(), Measurements.buildSaveName(latencyClass.name())))
                .mapToDouble(name -> measurements.getTimeline(name).findMinMillis())
                .filter(millis -> !Double.isNaN(millis))
                .min()
                .orElse(Double.NaN);
    }

    private double findHighest(
            UnaryOperator<String> buildTimelineName,
            IntPredicate isIncluded,
            ToDoubleFunction<LatencySummary> getFigure) {
        return findMeasuredMaximum(listBoundedClasses().stream()
                .map(latencyClass -> measurements
                        .getTimeline(buildTimelineName.apply(latencyClass.name()))
                        .summarize(isIncluded))
                .mapToDouble(getFigure));
    }

    void checkBounds(Violations violations) {
        for (LatencyClass latencyClass : listBoundedClasses()) {
            LatencyTimeline timeline = measurements.getTimeline(latencyClass.name());
            checkP99(
                    latencyClass.name(),
                    timeline.summarize(second -> isMeasured(second) && isBounded(latencyClass, second)),
                    violations);
            for (FaultEvent fault : faults) {
                // A short disturbance would vanish in the percentile of the whole run.
                if (fault.kind() == FaultEvent.Kind.PLANNED || latencyClass.latencyBound() == LatencyBound.ALWAYS) {
                    String name = latencyClass.name() + " during '" + fault.label() + "'";
                    checkP99(name, findWorstInterval(timeline, fault::affectsSecond), violations);
                }
            }
        }
        if (workload.warmupSeconds() > 0) {
            summarizeClassesWithWarmup()
                    .forEach((name, latency) -> checkP99(name + " with the warm-up", latency, violations));
        }
        for (int second = 0; second < workload.computeStopSecond(); second++) {
            double pauseMillis = findLongestPause(second);
            if (pauseMillis > computeAllowedPauseMillis(second)) {
                violations.add(
                        Check.FAILOVER_TIME,
                        String.format(Locale.ROOT, "A keystroke of second=%d waited %.0f ms", second, pauseMillis));
            }
        }
    }

    /** Returns the generator lag where the workload does not overload the machine on purpose. */
    LatencySummary summarizeLag(String timelineName) {
        return measurements
                .getTimeline(timelineName)
                .summarize(second -> isMeasured(second) && computeAllowedPauseMillis(second) < Double.MAX_VALUE);
    }

    private static void checkP99(String name, LatencySummary latency, Violations violations) {
        if (latency.p99Millis() >= MAX_P99_MILLIS) {
            violations.add(
                    Check.LATENCY, String.format(Locale.ROOT, "Class %s has p99=%.1f ms", name, latency.p99Millis()));
        }
    }

    private double computeAllowedPauseMillis(int second) {
        double allowedSeconds = FaultEvent.RECOVERY_SECONDS;
        for (FaultEvent fault : faults) {
            if (fault.kind() == FaultEvent.Kind.OVERLOAD && fault.excludesSecond(second)) {
                return Double.MAX_VALUE;
            }
            if (fault.kind() == FaultEvent.Kind.OUTAGE && fault.excludesSecond(second)) {
                allowedSeconds = Math.max(allowedSeconds, fault.computeRecoverySecond() - second);
            }
        }
        return allowedSeconds * 1000;
    }

    private double findLongestPause(int second) {
        IntPredicate isSelected = candidate -> candidate == second;
        return findMeasuredMaximum(DoubleStream.of(
                findHighest(name -> name, isSelected, LatencySummary::maxMillis),
                findHighest(Measurements::buildSaveName, isSelected, LatencySummary::maxMillis)));
    }

    private Report.FaultImpact summarizeFault(FaultEvent fault) {
        // A later fault takes over the seconds that both affect.
        IntPredicate isAffected = second -> fault.affectsSecond(second)
                && faults.stream()
                        .noneMatch(
                                other -> other.startSecond() >= fault.startSecond() + 2 && other.affectsSecond(second));
        var classes = new LinkedHashMap<String, LatencySummary>();
        for (LatencyClass latencyClass : listBoundedClasses()) {
            classes.put(
                    latencyClass.name(),
                    measurements.getTimeline(latencyClass.name()).summarize(isAffected));
        }
        double longestPauseMillis = findMeasuredMaximum(IntStream.range(0, workload.computeStopSecond())
                .filter(isAffected)
                .mapToDouble(this::findLongestPause));
        return new Report.FaultImpact(fault, longestPauseMillis, classes);
    }

    private Report.Latency summarizeTimeline(String name, IntPredicate isIncluded) {
        LatencyTimeline timeline = measurements.getTimeline(name);
        return new Report.Latency(
                name,
                timeline.summarize(isIncluded),
                findWorstInterval(timeline, isIncluded),
                timeline.summarize(this::isMeasured).maxMillis(),
                IntStream.range(0, workload.computeStopSecond())
                        .mapToObj(second -> timeline.summarize(second, second + 1))
                        .toList());
    }

    /** Slides a window over the included seconds, one second at a time. */
    private LatencySummary findWorstInterval(LatencyTimeline timeline, IntPredicate isIncluded) {
        int[] seconds = IntStream.range(0, workload.computeStopSecond())
                .filter(isIncluded)
                .toArray();
        LatencySummary worst = timeline.summarize(0, 0);
        for (int first = 0;
                first < seconds.length && (first == 0 || first + INTERVAL_SECONDS <= seconds.length);
                first++) {
            int startSecond = seconds[first];
            int lastSecond = seconds[Math.min(seconds.length, first + INTERVAL_SECONDS) - 1];
            LatencySummary interval = timeline.summarize(
                    second -> second >= startSecond && second <= lastSecond && isIncluded.test(second));
            if (worst.count() == 0 || interval.p99Millis() >= worst.p99Millis()) {
                worst = interval;
            }
        }
        return worst;
    }

    private List<LatencyClass> listBoundedClasses() {
        return latencyClasses.stream()
                .filter(latencyClass -> latencyClass.latencyBound() != LatencyBound.NEVER)
                .toList();
    }

    private boolean isBounded(LatencyClass latencyClass, int second) {
        return switch (latencyClass.latencyBound()) {
            case STEADY_STATE -> isTyping(second) && !isExcludedByFault(second);
            case ALWAYS -> isTyping(second);
            case NEVER -> false;
        };
    }

    private boolean isSteady(int second) {
        return isMeasured(second) && !isExcludedByFault(second);
    }

    private boolean isExcludedByFault(int second) {
        return faults.stream().anyMatch(fault -> fault.excludesSecond(second));
    }

    private boolean isTyping(int second) {
        return second < workload.computeStopSecond();
    }

    private boolean isMeasured(int second) {
        return second >= workload.warmupSeconds() && isTyping(second);
    }
}
