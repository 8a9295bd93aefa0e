package dev.lattice.sequencer.link;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the evictions of one role that this sequencer knows of. */
final class EvictionLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(EvictionLog.class);

    private final String role;
    private final Counter evictions;
    private List<String> degradedIds = List.of();

    EvictionLog(String role, MeterRegistry registry) {
        this.role = role;
        evictions = Counter.builder("lattice.sequencer.node.evictions")
                .description("Slow nodes that lost their work. Each sequencer of the node's cell counts it")
                .tag("role", role)
                .register(registry);
    }

    void recordDegradedNodes(List<String> nodeIds) {
        for (String nodeId : nodeIds) {
            if (!degradedIds.contains(nodeId)) {
                evictions.increment();
                LOGGER.warn("Evicting {} {}, which is much slower than its peers", role, nodeId);
            }
        }
        degradedIds.stream()
                .filter(nodeId -> !nodeIds.contains(nodeId))
                .forEach(nodeId -> LOGGER.info("The eviction of {} {} has ended", role, nodeId));
        degradedIds = nodeIds;
    }
}
