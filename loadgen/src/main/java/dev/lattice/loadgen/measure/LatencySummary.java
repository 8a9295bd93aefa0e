package dev.lattice.loadgen.measure;

/** Percentiles in milliseconds. One that falls on a missing delivery is infinite. */
public record LatencySummary(
        long count, long missingCount, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {}
