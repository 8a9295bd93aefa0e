package dev.lattice.gateway.latency;

import dev.lattice.protocol.client.LatencyReport;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.health.StallMeter;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/**
 * Measures the latency that the users of one event loop get. It informs operators only: clients' reports are untrusted, so
 * no verdict on a node may rest on it. See journal/latency-split.md.
 */
public final class LatencyMonitor {
    /** The bound of promise 5. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** One delivery in this many is timed, so that a large room does not pay for a histogram update per reader. */
    private static final int DELIVERY_SAMPLE_PERIOD = 32;

    final EventLoop loop;
    final LatencyMetrics metrics;
    final StallMeter stalls;

    private final SlowEditLog slowEdits;
    private final LatencyReport report = new LatencyReport();
    private long unsampledDeliveryCount;

    public LatencyMonitor(EventLoop loop, LatencyMetrics metrics) {
        this.loop = loop;
        this.metrics = metrics;
        stalls = new StallMeter(loop);
        slowEdits = new SlowEditLog(loop);
    }

    public void start() {
        stalls.start();
    }

    /** Returns the instance into which the loop's connections decode their reports. */
    public LatencyReport getReportBuffer() {
        return report;
    }

    public SlowEditLog getSlowEdits() {
        return slowEdits;
    }

    /** A stall of this gateway also delays other gateways' edits to its readers, which no acknowledgement shows. */
    void recordDeliveries(Timer timer, long deliveryCount, long nowNanos) {
        unsampledDeliveryCount += deliveryCount;
        for (; unsampledDeliveryCount >= DELIVERY_SAMPLE_PERIOD; unsampledDeliveryCount -= DELIVERY_SAMPLE_PERIOD) {
            timer.record(stalls.sampleSocketWaitNanos(nowNanos), TimeUnit.NANOSECONDS);
        }
    }

    /** Records the stages that a report can change, and frees {@code timing}. */
    void finishEdit(EditTiming timing, boolean isReported) {
        timing.state = EditTiming.State.UNUSED;
        metrics.gateway.record(timing.gatewayNanos, TimeUnit.NANOSECONDS);
        if (isReported) {
            metrics.clientWait.record(timing.clientWaitNanos, TimeUnit.NANOSECONDS);
            metrics.clientLink.record(timing.clientLinkNanos, TimeUnit.NANOSECONDS);
        }
        if (timing.getTotalNanos() >= SLOW_NANOS) {
            metrics.slowEdits.increment();
            slowEdits.offerEdit(timing, isReported);
        }
    }
}
