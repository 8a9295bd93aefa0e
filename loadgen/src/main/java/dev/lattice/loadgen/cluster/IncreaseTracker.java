package dev.lattice.loadgen.cluster;

import java.util.HashMap;
import java.util.Map;

/** Sums the increases of cumulative values. A source that appears after the first sample started at zero. */
final class IncreaseTracker<K> {
    final Map<K, Double> increases = new HashMap<>();

    private final Map<String, Double> previousValues = new HashMap<>();

    void addSample(K key, String source, double value, boolean isFirst) {
        double increase = isFirst ? 0 : value - previousValues.getOrDefault(source, 0.0);
        previousValues.put(source, value);
        increases.merge(key, increase, Double::sum);
    }
}
