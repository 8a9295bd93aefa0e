package dev.lattice.loadgen.report;

import java.util.List;
import java.util.Map;

/**
 * What the nodes of a local cluster consumed in the measured period.
 *
 * @param counterIncreases of each {@code lattice_*_total} metric, summed over labels and nodes
 */
public record ServerUsage(
        Map<String, Double> cpuSecondsByRole, Map<String, Double> counterIncreases, List<NodeSample> samples) {
    /** @param second since typing started */
    public record NodeSample(
            String nodeId,
            int second,
            long heapBytes,
            long directBytes,
            long residentBytes,
            long fileDescriptorCount) {}

    double sumCpuSeconds() {
        return cpuSecondsByRole.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }
}
