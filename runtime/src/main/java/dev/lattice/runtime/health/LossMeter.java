package dev.lattice.runtime.health;

import dev.lattice.runtime.Link;
import java.util.ArrayDeque;

/**
 * The recent loss of what one end of a link sends, expressed as a latency. Round trips hide loss: a busy link repairs it
 * within milliseconds, while the quiet connections of the same machine wait 200 ms for each retransmission.
 */
public final class LossMeter {
    /** The ratio that counts as {@link OutlierDetector#SLOW_NANOS}. Three losses reach it, and two do not. */
    private static final double SLOW_LOSS_RATIO = 0.025;

    /** The window is longer than {@link LatencyMeter#WINDOW_NANOS} where that has fewer segments than this. */
    private static final int MIN_SEGMENT_COUNT = 100;

    /** Bounds the window of a link that sends nothing, or that counts nothing. */
    private static final int MAX_SAMPLE_COUNT = 200;

    private record Sample(long timeNanos, Link.SegmentCounts counts) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long penaltyNanos;

    public long getPenaltyNanos() {
        return penaltyNanos;
    }

    public void recordCounts(long nowNanos, Link.SegmentCounts counts) {
        samples.add(new Sample(nowNanos, counts));
        Sample first = samples.remove();
        while (samples.size() >= MAX_SAMPLE_COUNT
                || (!samples.isEmpty() && spansWindow(samples.element(), nowNanos, counts))) {
            first = samples.remove();
        }
        samples.addFirst(first);
        double lossRatio = Math.max(0, counts.lostCount() - first.counts().lostCount())
                / (double) Math.max(
                        MIN_SEGMENT_COUNT, counts.sentCount() - first.counts().sentCount());
        penaltyNanos = Math.round(OutlierDetector.SLOW_NANOS * lossRatio / SLOW_LOSS_RATIO);
    }

    private static boolean spansWindow(Sample start, long nowNanos, Link.SegmentCounts counts) {
        return nowNanos - start.timeNanos() >= LatencyMeter.WINDOW_NANOS
                && counts.sentCount() - start.counts().sentCount() >= MIN_SEGMENT_COUNT;
    }
}
