package dev.lattice.loadgen.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerUsageTest {
    @Test
    void interpolatesP99WithinItsBucket() {
        assertThat(computeP99Millis(Map.of("0.01", 900.0, "0.4", 980.0, "0.5", 1000.0, "+Inf", 1000.0)))
                .isCloseTo(450, within(0.001));
    }

    @Test
    void hasNoP99WithoutReports() {
        assertThat(computeP99Millis(Map.of("0.01", 0.0, "+Inf", 0.0))).isNaN();
    }

    private static double computeP99Millis(Map<String, Double> buckets) {
        return new ServerUsage(Map.of(), Map.of(), buckets, List.of()).computeKeystrokeP99Millis();
    }
}
