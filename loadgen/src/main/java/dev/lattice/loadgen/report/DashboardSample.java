package dev.lattice.loadgen.report;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The histograms behind the dashboard's keystroke-to-screen latency, summed over all gateways.
 *
 * @param second since typing started
 * @param counts of each cumulative bucket, since the first sample
 */
public record DashboardSample(int second, Map<Bucket, Double> counts) {
    public static final String KEYSTROKE_METRIC = "lattice_gateway_keystroke_latency_seconds_bucket";
    public static final String STALL_METRIC = "lattice_gateway_delivery_stall_seconds_bucket";

    public record Bucket(String metric, String documentClass, double boundSeconds) {
        /** Parses a series in Prometheus's text format. */
        public static Bucket parseSeries(String metric, String series) {
            return new Bucket(
                    metric,
                    series.replaceAll(".*document=\"|\".*", ""),
                    Double.parseDouble(series.replaceAll(".*le=\"|\".*", "").replace("Inf", "Infinity")));
        }
    }

    /** Returns the dashboard's higher p99, of busy or of quiet documents, since {@code start}. It is NaN without reports. */
    double computeP99Millis(DashboardSample start) {
        return Stream.of("busy", "quiet")
                .mapToDouble(documentClass -> computeP99Millis(start, documentClass))
                .filter(Double::isFinite)
                .max()
                .orElse(Double.NaN);
    }

    /** Evaluates the dashboard's query, which interpolates with {@code histogram_quantile}. */
    private double computeP99Millis(DashboardSample start, String documentClass) {
        var productsByBound = new TreeMap<Double, Double>();
        counts.forEach((bucket, count) -> {
            if (bucket.documentClass().equals(documentClass)) {
                double increase = count - start.counts.getOrDefault(bucket, 0.0);
                productsByBound.merge(bucket.boundSeconds(), increase, (left, right) -> left * right);
            }
        });
        double rank = 0.99 * productsByBound.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
        Map.Entry<Double, Double> lower = Map.entry(0.0, 0.0);
        for (Map.Entry<Double, Double> upper : productsByBound.entrySet()) {
            if (upper.getValue() >= rank) {
                double share = (rank - lower.getValue()) / (upper.getValue() - lower.getValue());
                return 1000 * (lower.getKey() + share * (upper.getKey() - lower.getKey()));
            }
            lower = upper;
        }
        return Double.NaN;
    }
}
