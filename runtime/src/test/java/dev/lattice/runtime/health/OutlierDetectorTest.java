package dev.lattice.runtime.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutlierDetectorTest {
    private final OutlierDetector detector = new OutlierDetector();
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
        "silence does not raise the median, 5 150 silent, b c",
        "silence counts although all are slow, 300 300 silent, c",
        "the observer is cut off, silent silent, ''"
    })
    void findsOutliers(String description, String latenciesMillis, String expectedOutliers) {
        assertThat(String.join(" ", observe(3_000, latenciesMillis))).isEqualTo(expectedOutliers);
    }

    @Test
    void requiresUninterruptedSlowness() {
        assertThat(observe(2_400, "5 5 900")).isEmpty();
        assertThat(observe(200, "5 5 5")).isEmpty();
        assertThat(observe(2_400, "5 5 900")).isEmpty();
        assertThat(observe(400, "5 5 900")).containsExactly("c");
        assertThat(observe(200, "5 5 5")).isEmpty();
    }

    @Test
    void reportsSilenceAtOnce() {
        assertThat(observe(200, "5 5 silent")).containsExactly("c");
    }

    @Test
    void doesNotCountItsOwnPause() {
        observe(200, "5 5 900");
        nowMillis += 5_000;

        assertThat(observe(1_000, "5 5 900")).isEmpty();
    }

    /** Observes the nodes a, b, c and so on every 200 ms, and returns the last result. */
    private List<String> observe(long durationMillis, String latenciesMillis) {
        var latencies = new TreeMap<String, Long>();
        for (String value : latenciesMillis.split(" ", -1)) {
            latencies.put(
                    Character.toString('a' + latencies.size()),
                    value.equals("silent") ? OutlierDetector.SILENT : MILLISECONDS.toNanos(Long.parseLong(value)));
        }
        List<String> outliers = List.of();
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 200) {
            outliers = detector.updateOutliers(MILLISECONDS.toNanos(nowMillis), latencies);
        }
        return outliers;
    }
}
