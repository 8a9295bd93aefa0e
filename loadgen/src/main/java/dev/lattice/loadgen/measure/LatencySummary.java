package dev.lattice.loadgen.measure;

import java.util.stream.DoubleStream;

/** Percentiles in milliseconds. One that falls on a missing delivery is infinite, and all are NaN if {@code count} is 0. */
public record LatencySummary(
        long count, long missingCount, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
    static final LatencySummary NOT_MEASURED = new LatencySummary(0, 0, Double.NaN, Double.NaN, Double.NaN, Double.NaN);

    /** Returns the maximum of the {@code values} that were measured, or NaN if none was. */
    public static double findMeasuredMaximum(DoubleStream values) {
        return values.filter(value -> !Double.isNaN(value)).max().orElse(Double.NaN);
    }
}
