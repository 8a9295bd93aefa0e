package dev.lattice.runtime.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutlierDetectorTest {
    private final OutlierDetector detector = new OutlierDetector();
    private List<String> degradedIds = List.of();
    private long nowMillis;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "one slow node, 5 5 150, c",
        "one slow node of two, 5 150, b",
        "two slow nodes, 5 5 5 150 900, d e",
        "many times the median but fast, 1 1 99, ''",
        "slow but near the median, 60 70 200, ''",
        "most are slow, 5 400 500, ''",
        "all are slow, 100 120 2000, ''",
        "a single node, 900, ''",
        "silence does not raise the median, 5 150 silent, b",
        "the observer is cut off, silent silent, ''"
    })
    void findsOutliers(String description, String latenciesMillis, String expectedOutliers) {
        assertThat(String.join(" ", observe(3_000, latenciesMillis).keySet())).isEqualTo(expectedOutliers);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 90, 120})
    void reportsThirdStallOf250MillisAndKeepsReportingBetweenStalls(int offsetMillis) {
        IntToLongFunction getLatency = node -> node == 2 ? measureStall(offsetMillis, 250, 5_000) : 5;

        assertThat(observe(10_000, getLatency)).isEmpty();
        observe(500, getLatency);
        while (nowMillis < 60_000) {
            assertThat(observe(125, getLatency)).containsOnlyKeys("c");
        }
    }

    @Test
    void ignoresOneStall() {
        while (nowMillis < 12_000) {
            assertThat(observe(125, node -> node == 2 ? measureStall(0, 1_490, 60_000) : 5))
                    .isEmpty();
        }
    }

    @Test
    void ignoresStallsThatEveryNodeHasInTurn() {
        while (nowMillis < 60_000) {
            assertThat(observe(125, node -> measureStall(1_000L * node, 250, 3_000)))
                    .isEmpty();
        }
    }

    @Test
    void ignoresReturnFromSilence() {
        observe(1_375, node -> node == 2 ? nowMillis : 5);
        observe(3_000, "5 5 silent");

        assertThat(observe(500, "5 5 300")).isEmpty();
    }

    @Test
    void keepsHistoryOfSilentNodeAndReportsItsSecondOutage() {
        observe(1_375, "5 5 900");
        observe(625, "5 5 silent");
        assertThat(observe(3_000, "5 5 5")).isEmpty();

        assertThat(observe(1_375, "5 5 900")).containsOnlyKeys("c");
    }

    @Test
    void lowersDelayOfRecoveredNodeAndForgetsItAfterSixSeconds() {
        assertThat(observe(20_000, "5 5 900")).containsEntry("c", 900L);
        assertThat(observe(3_000, "5 5 5")).containsEntry("c", 450L);
        assertThat(observe(3_000, "5 5 5")).isEmpty();
    }

    @Test
    void reportsResponsiveNodeWithLessDelayThanSilentOne() {
        assertThat(observe(20_000, "5 5 2000")).containsEntry("c", 1_499L);
    }

    @Test
    void comparesWithNodesThatAreNotDegraded() {
        assertThat(observe(3_000, "5 400 500")).isEmpty();

        degradedIds = List.of("b");
        assertThat(observe(3_000, "5 400 500")).containsOnlyKeys("b", "c");
    }

    @Test
    void doesNotCompareOverloadedNodesWithIdleDegradedOne() {
        degradedIds = List.of("a");

        assertThat(observe(3_000, "5 200 500")).isEmpty();
    }

    @Test
    void comparesOnlyWorkingNodeWithDegradedOne() {
        degradedIds = List.of("a");

        assertThat(observe(3_000, "5 500")).containsOnlyKeys("b");
    }

    /** Returns the latency of a probe that is sent now to a node which stalls once per period. */
    private long measureStall(long offsetMillis, long stallMillis, long periodMillis) {
        return Math.max(5, stallMillis - Math.floorMod(nowMillis - offsetMillis, periodMillis));
    }

    private Map<String, Long> observe(long durationMillis, String latenciesMillis) {
        String[] values = latenciesMillis.split(" ", -1);
        return observe(
                durationMillis,
                values.length,
                node -> values[node].equals("silent") ? -1 : Long.parseLong(values[node]));
    }

    private Map<String, Long> observe(long durationMillis, IntToLongFunction getLatencyMillis) {
        return observe(durationMillis, 3, getLatencyMillis);
    }

    /** Samples the nodes a, b, c and so on every 125 ms, and returns the last result. A negative latency is silence. */
    private Map<String, Long> observe(long durationMillis, int nodeCount, IntToLongFunction getLatencyMillis) {
        Map<String, Long> outliers = Map.of();
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 125) {
            var latencies = new TreeMap<String, Long>();
            for (int node = 0; node < nodeCount; node++) {
                long latencyMillis = getLatencyMillis.applyAsLong(node);
                latencies.put(
                        Character.toString('a' + node),
                        latencyMillis < 0 ? OutlierDetector.SILENT : MILLISECONDS.toNanos(latencyMillis));
            }
            outliers = detector.updateOutliers(MILLISECONDS.toNanos(nowMillis), latencies, degradedIds);
        }
        return outliers;
    }
}
