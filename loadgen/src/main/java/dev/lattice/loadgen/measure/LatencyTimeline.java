package dev.lattice.loadgen.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.jspecify.annotations.Nullable;

/**
 * One latency histogram for each second of a run, keyed by when the operation was scheduled. Keeping the seconds apart
 * lets the merge leave out faults that it learns of only after the run. Not thread-safe.
 */
public final class LatencyTimeline {
    private static final long UNIT_NANOS = 10_000;
    private static final double UNITS_PER_MILLI = 100;
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final long MIN_REDUCED_STEP = 32;

    /** Stands for an infinite latency: about twelve hours, which is longer than any run. */
    private static final long MISSING_VALUE = 1L << 32;

    private final List<@Nullable Histogram> histograms = new ArrayList<>();

    public void recordLatency(int second, long latencyNanos) {
        getOrCreateHistogram(second).recordValue(Math.max(0, latencyNanos) / UNIT_NANOS);
    }

    public void recordMissing(int second, long count) {
        getOrCreateHistogram(second).recordValueWithCount(MISSING_VALUE, count);
    }

    public void addAll(LatencyTimeline other) {
        for (int second = 0; second < other.histograms.size(); second++) {
            Histogram histogram = other.histograms.get(second);
            if (histogram != null) {
                getOrCreateHistogram(second).add(histogram);
            }
        }
    }

    LatencyTimeline drain() {
        var drained = new LatencyTimeline();
        drained.histograms.addAll(histograms);
        histograms.clear();
        return drained;
    }

    public LatencySummary summarize(int startSecond, int endSecond) {
        return summarize(second -> second >= startSecond && second < endSecond);
    }

    public LatencySummary summarize(IntPredicate includesSecond) {
        var sum = new Histogram(SIGNIFICANT_DIGITS);
        for (int second = 0; second < histograms.size(); second++) {
            Histogram histogram = histograms.get(second);
            if (histogram != null && includesSecond.test(second)) {
                sum.add(histogram);
            }
        }
        if (sum.getTotalCount() == 0) {
            return LatencySummary.NOT_MEASURED;
        }
        return new LatencySummary(
                sum.getTotalCount(),
                sum.getMaxValue() < MISSING_VALUE ? 0 : sum.getCountAtValue(MISSING_VALUE),
                convertToMillis(sum.getValueAtPercentile(50)),
                convertToMillis(sum.getValueAtPercentile(99)),
                convertToMillis(sum.getValueAtPercentile(99.9)),
                convertToMillis(sum.getMaxValue()));
    }

    /** Returns NaN if nothing was recorded. */
    public double findMinMillis() {
        return histograms.stream()
                .filter(Objects::nonNull)
                .filter(histogram -> histogram.getTotalCount() > 0)
                .mapToDouble(histogram -> convertToMillis(histogram.getMinValue()))
                .min()
                .orElse(Double.NaN);
    }

    /** Returns a copy that encodes smaller: values are rounded up to one of 2^{@code bits} steps per doubling. */
    public LatencyTimeline reducePrecision(int bits) {
        var reduced = new LatencyTimeline();
        for (int second = 0; second < histograms.size(); second++) {
            Histogram histogram = histograms.get(second);
            if (histogram == null) {
                continue;
            }
            for (HistogramIterationValue bucket : histogram.recordedValues()) {
                long value = bucket.getValueIteratedTo();
                long roundedValue = value | (Math.max(MIN_REDUCED_STEP, Long.highestOneBit(value) >> bits) - 1);
                reduced.getOrCreateHistogram(second)
                        .recordValueWithCount(
                                Math.min(roundedValue, MISSING_VALUE), bucket.getCountAtValueIteratedTo());
            }
        }
        return reduced;
    }

    /** The occupied buckets of one second. Gaps repeat, so they compress better apart from the counts. */
    record EncodedSecond(List<Long> gaps, List<Long> counts) {}

    /** Returns, for each second, the gap before each occupied bucket's lowest value, and its count. */
    @JsonValue
    List<EncodedSecond> encodeBuckets() {
        var seconds = new ArrayList<EncodedSecond>();
        for (Histogram histogram : histograms) {
            var encoded = new EncodedSecond(new ArrayList<>(), new ArrayList<>());
            if (histogram != null) {
                long previousValue = 0;
                for (HistogramIterationValue bucket : histogram.recordedValues()) {
                    long value = histogram.lowestEquivalentValue(bucket.getValueIteratedTo());
                    encoded.gaps().add(value - previousValue);
                    encoded.counts().add(bucket.getCountAtValueIteratedTo());
                    previousValue = value;
                }
            }
            seconds.add(encoded);
        }
        return seconds;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static LatencyTimeline decodeBuckets(List<EncodedSecond> seconds) {
        var timeline = new LatencyTimeline();
        for (int second = 0; second < seconds.size(); second++) {
            EncodedSecond encoded = seconds.get(second);
            long value = 0;
            for (int index = 0; index < encoded.gaps().size(); index++) {
                value += encoded.gaps().get(index);
                timeline.getOrCreateHistogram(second)
                        .recordValueWithCount(value, encoded.counts().get(index));
            }
        }
        return timeline;
    }

    private Histogram getOrCreateHistogram(int second) {
        while (histograms.size() <= second) {
            histograms.add(null);
        }
        Histogram histogram = histograms.get(second);
        if (histogram == null) {
            histogram = new Histogram(SIGNIFICANT_DIGITS);
            histograms.set(second, histogram);
        }
        return histogram;
    }

    private static double convertToMillis(long value) {
        return value >= MISSING_VALUE ? Double.POSITIVE_INFINITY : value / UNITS_PER_MILLI;
    }
}
