package dev.lattice.loadgen.generator;

import static dev.lattice.loadgen.report.ReportFormatter.formatMillis;

import dev.lattice.loadgen.measure.LatencySummary;
import dev.lattice.loadgen.measure.Measurements;
import dev.lattice.loadgen.workload.DocumentGroup;
import dev.lattice.loadgen.workload.Workload;
import java.util.Locale;
import java.util.Optional;

/** Formats the live progress of one generator. */
final class ProgressLine {
    private static final int MAX_LINE_COUNT = 120;

    private final Workload workload;
    private final Measurements measurements;
    private final int intervalSeconds;

    ProgressLine(Workload workload, Measurements measurements) {
        this.workload = workload;
        this.measurements = measurements;
        intervalSeconds = Math.max(2, workload.computeStopSecond() / MAX_LINE_COUNT);
    }

    /** Describes the keystrokes of the interval that ends at {@code second}, as far as they have arrived. */
    Optional<String> formatIfDue(int second) {
        if (second % intervalSeconds != 0) {
            return Optional.empty();
        }
        var line = new StringBuilder(String.format(
                Locale.ROOT,
                "%4d/%d s%s",
                second,
                workload.computeStopSecond(),
                second <= workload.warmupSeconds() ? " (warm-up)" : ""));
        for (DocumentGroup group : workload.groups()) {
            LatencySummary latency = summarizeInterval(group.name(), second);
            line.append(String.format(
                    Locale.ROOT,
                    " | %s %,d/s p50 %s p99 %s ms",
                    group.name(),
                    latency.count() / intervalSeconds,
                    formatMillis(latency.p50Millis()),
                    formatMillis(latency.p99Millis())));
        }
        double lagMillis = summarizeInterval(Measurements.GENERATOR_LAG, second).p99Millis();
        line.append(" | lag p99 ").append(formatMillis(lagMillis)).append(" ms");
        return Optional.of(line.toString());
    }

    private LatencySummary summarizeInterval(String timelineName, int endSecond) {
        return measurements.getTimeline(timelineName).summarize(endSecond - intervalSeconds, endSecond);
    }
}
