package dev.lattice.loadgen.report;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** A figure beside the limit that it must stay under. Either is NaN if it has no samples. */
public record TargetResult(String name, double value, double limit, String unit) {
    @JsonIgnore
    boolean isMeasured() {
        return !Double.isNaN(value) && !Double.isNaN(limit);
    }

    @JsonIgnore
    boolean isMet() {
        return value < limit;
    }

    @JsonIgnore
    boolean isMissed() {
        return value >= limit;
    }

    @Override
    public String toString() {
        return "%s: %s (target: under %s)"
                .formatted(name, ReportFormatter.formatFigure(value, unit), ReportFormatter.formatMillis(limit));
    }
}
