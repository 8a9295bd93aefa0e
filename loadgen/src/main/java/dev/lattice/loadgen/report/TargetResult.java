package dev.lattice.loadgen.report;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** A measured figure beside the limit that it must stay under. */
public record TargetResult(String name, double value, double limit, String unit) {
    @JsonIgnore
    boolean isMet() {
        return value < limit;
    }

    @Override
    public String toString() {
        return "%s: %s %s (target: under %s)"
                .formatted(name, ReportFormatter.formatMillis(value), unit, ReportFormatter.formatMillis(limit));
    }
}
