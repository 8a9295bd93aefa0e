package dev.lattice.runtime.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.link.HealthReport;
import dev.lattice.runtime.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbedLinkTest {
    private final FakeLink link = new FakeLink();

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "5% on an idle link, 2, 20, true",
        "5% on a busy link, 1000, 20, true",
        "1% on an idle link, 2, 100, false",
        "1% on a busy link, 1000, 100, false"
    })
    void countsLossAsSlowSamples(String description, int segmentsPerSample, int lossPeriod, boolean expectsSlow) {
        // The counter wraps around during the test.
        long startCount = (1L << 32) - 50;
        boolean hasSlowSample = false;
        for (long sentCount = 0; sentCount < 200L * segmentsPerSample; sentCount += segmentsPerSample) {
            link.counts = new Link.SegmentCounts((startCount + sentCount) % (1L << 32), sentCount / lossPeriod);
            hasSlowSample |= link.takeSample(0, false) >= OutlierDetector.SLOW_NANOS;
        }

        assertThat(hasSlowSample).isEqualTo(expectsSlow);
        assertThat(link.computeReplyMicros(0) > 0).isEqualTo(expectsSlow);
    }

    @Test
    void ignoresRetransmissionsAndEditsOfAnOutage() {
        link.takeSample(0, true);
        link.counts = new Link.SegmentCounts(10, 5);
        link.discardSamples(MILLISECONDS.toNanos(2_000));
        link.recordEdit(0, MILLISECONDS.toNanos(2_100));
        link.recordEdit(0, MILLISECONDS.toNanos(2_100));

        assertThat(link.takeSample(MILLISECONDS.toNanos(2_125), true)).isZero();
    }

    @Test
    void samplesTheEditLatencyOfMostDocuments() {
        for (long latencyNanos : new long[] {5, 5, 900}) {
            link.recordEdit(0, latencyNanos);
        }
        assertThat(link.takeSample(1_000, true)).isEqualTo(5);

        for (long latencyNanos : new long[] {5, 700, 800, 900}) {
            link.recordEdit(0, latencyNanos);
        }
        assertThat(link.takeSample(1_000, true)).isEqualTo(700);
    }

    private static final class FakeLink extends ProbedLink {
        Link.SegmentCounts counts = Link.SegmentCounts.NONE;

        FakeLink() {
            super("node", "");
        }

        @Override
        protected boolean isObserved() {
            return true;
        }

        @Override
        protected boolean isVoter() {
            return true;
        }

        @Override
        protected boolean isSilent() {
            return false;
        }

        @Override
        protected Link.SegmentCounts countSegments() {
            return counts;
        }

        @Override
        protected void sendProbe(HealthReport ownReport) {}
    }
}
