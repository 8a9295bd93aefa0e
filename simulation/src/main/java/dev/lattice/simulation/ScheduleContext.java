package dev.lattice.simulation;

import dev.lattice.testkit.Simulation;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The clock, randomness, trace and counters of one schedule. */
public final class ScheduleContext {
    private static final Logger LOGGER = LoggerFactory.getLogger("Trace");

    private final Simulation simulation;
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final Map<String, Long> pathCounts = new HashMap<>();
    private long transitionCount;
    private String lastTransitionNodeId = "";

    ScheduleContext(long seed) {
        simulation = new Simulation(seed);
        metrics.config().meterFilter(MeterFilter.denyUnless(id -> id.getType() == Meter.Type.COUNTER));
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public RandomGenerator getRandom() {
        return simulation.getRandom();
    }

    public long getNanoTime() {
        return simulation.getNanoTime();
    }

    /** Returns the registry that all nodes share, so that each counter is a total for the cluster. */
    public MeterRegistry getMetrics() {
        return metrics;
    }

    public <T> T pickElement(List<T> elements) {
        return elements.get(getRandom().nextInt(elements.size()));
    }

    /** Returns a duration below {@code limit}, with each of the top {@code magnitudeCount} binary magnitudes likely. */
    public Duration pickDuration(Duration limit, int magnitudeCount) {
        return Duration.ofNanos(
                getRandom().nextLong(limit.toNanos() >> getRandom().nextInt(magnitudeCount)));
    }

    /** Records that the schedule has reached {@code path}. */
    public void countPath(String path) {
        pathCounts.merge(path, 1L, Long::sum);
    }

    /** Prints {@code event} with the simulated time when a single seed is replayed. */
    public void traceEvent(String event) {
        LOGGER.info("[{} ms] {}", TimeUnit.NANOSECONDS.toMillis(getNanoTime()), event);
    }

    /** Traces a step of a takeover, a move, a restart or a repair. The moments after one are when faults matter most. */
    public void recordTransition(String nodeId, String event) {
        traceEvent(nodeId + " " + event);
        transitionCount++;
        lastTransitionNodeId = nodeId;
    }

    /** Runs until {@code count} more transitions have happened or {@code timeout} has passed. Returns the last one's node. */
    String runUntilTransition(int count, Duration timeout) {
        long targetCount = transitionCount + count;
        simulation.runUntil(() -> transitionCount >= targetCount, timeout);
        return lastTransitionNodeId;
    }

    /** Returns the counts of {@link #countPath}, and the product's own counters. */
    SortedMap<String, Long> getPathCounts() {
        var counts = new TreeMap<>(pathCounts);
        for (Meter meter : metrics.getMeters()) {
            long count = (long) meter.measure().iterator().next().getValue();
            if (count > 0) {
                var name = new StringBuilder(meter.getId().getName());
                meter.getId().getTags().forEach(tag -> name.append('.').append(tag.getValue()));
                counts.put(name.toString(), count);
            }
        }
        return counts;
    }
}
