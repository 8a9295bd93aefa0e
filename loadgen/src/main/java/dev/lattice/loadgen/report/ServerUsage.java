package dev.lattice.loadgen.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the nodes of a local cluster consumed in the measured period.
 *
 * @param counterIncreases of each {@code lattice_*_total} metric, summed over labels and nodes
 * @param keystrokeBuckets the increase of each cumulative bucket of the keystroke latency that clients report, by its label {@code le}
 */
public record ServerUsage(
        Map<String, Double> cpuSecondsByRole,
        Map<String, Double> counterIncreases,
        Map<String, Double> keystrokeBuckets,
        List<NodeSample> samples) {
    /**
     * @param second since typing started
     * @param heapBytes the used heap outside eden. After a node's periodic collection it is close to the live heap.
     * @param cacheBytes the node's estimate of the heap in active documents or cached log entries
     */
    public record NodeSample(
            String nodeId,
            int second,
            long heapBytes,
            long cacheBytes,
            long directBytes,
            long residentBytes,
            long fileDescriptorCount) {}

    /** Returns the p99 of the reported keystrokes, interpolated as by Prometheus's {@code histogram_quantile}, or NaN. */
    double computeKeystrokeP99Millis() {
        var countsByBound = new TreeMap<Double, Double>();
        keystrokeBuckets.forEach(
                (bound, count) -> countsByBound.put(Double.parseDouble(bound.replace("Inf", "Infinity")), count));
        double rank = 0.99 * keystrokeBuckets.getOrDefault("+Inf", 0.0);
        Map.Entry<Double, Double> lower = Map.entry(0.0, 0.0);
        for (Map.Entry<Double, Double> upper : countsByBound.entrySet()) {
            if (upper.getValue() >= rank) {
                double share = (rank - lower.getValue()) / (upper.getValue() - lower.getValue());
                return 1000 * (lower.getKey() + share * (upper.getKey() - lower.getKey()));
            }
            lower = upper;
        }
        return Double.NaN;
    }

    double sumCpuSeconds() {
        return cpuSecondsByRole.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }
}
