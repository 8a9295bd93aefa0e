package dev.lattice.loadgen.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class DashboardSampleTest {
    private static final List<String> BOUNDS = List.of("0.01", "0.4", "0.5", "+Inf");
    private static final DashboardSample EMPTY = createSample(List.of(0, 0, 0, 0), List.of(0, 0, 0, 0));

    @Test
    void interpolatesP99WithinItsBucket() {
        assertThat(createSample(List.of(900, 980, 1000, 1000), List.of(7, 7, 7, 7))
                        .computeP99Millis(EMPTY))
                .isCloseTo(450, within(0.001));
    }

    @Test
    void includesDeliveriesThatWaitedForStalledGatewaySinceTheStart() {
        DashboardSample start = createSample(List.of(0, 0, 0, 50), List.of(5, 5, 5, 5));

        assertThat(createSample(List.of(10, 10, 10, 60), List.of(95, 103, 105, 105))
                        .computeP99Millis(start))
                .isCloseTo(450, within(0.001));
    }

    @Test
    void hasNoP99WithoutReports() {
        assertThat(EMPTY.computeP99Millis(EMPTY)).isNaN();
    }

    private static DashboardSample createSample(List<Integer> keystrokeCounts, List<Integer> stallCounts) {
        var counts = new HashMap<DashboardSample.Bucket, Double>();
        for (int index = 0; index < BOUNDS.size(); index++) {
            String labels = "{document=\"busy\",le=\"" + BOUNDS.get(index) + "\"}";
            counts.put(DashboardSample.Bucket.parseSeries(DashboardSample.KEYSTROKE_METRIC, labels), (double)
                    keystrokeCounts.get(index));
            counts.put(DashboardSample.Bucket.parseSeries(DashboardSample.STALL_METRIC, labels), (double)
                    stallCounts.get(index));
        }
        return new DashboardSample(0, counts);
    }
}
