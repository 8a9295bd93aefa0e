package dev.lattice.loadgen.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of a local cluster consumed in the measured period.
 *
 * @param counterIncreases of each {@code lattice_*_total} metric, summed over labels and nodes
 */
public record ServerUsage(
        Map<String, Double> cpuSecondsByRole,
        Map<String, Double> counterIncreases,
        @JsonIgnore List<DashboardSample> dashboardSamples,
        List<NodeSample> samples,
        @JsonIgnore @Nullable SiteUsage sites) {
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

    double sumCpuSeconds() {
        return cpuSecondsByRole.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }
}
