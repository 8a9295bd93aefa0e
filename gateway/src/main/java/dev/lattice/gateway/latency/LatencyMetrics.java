package dev.lattice.gateway.latency;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The meters of the latency that users get. A gateway's event loops share one instance. */
public final class LatencyMetrics {
    /** Steps of about a quarter, so that an interpolated percentile is off by less than 20%. */
    private static final int[] FINE_STEPS = {100, 125, 160, 200, 250, 315, 400, 500, 630, 800};

    private static final int[] COARSE_STEPS = {100, 200, 500};

    /** The histograms of busy or of quiet documents. They have the same buckets, which the dashboard multiplies. */
    record DocumentTimers(Timer keystroke, Timer deliveryStall) {}

    final DocumentTimers busy;
    final DocumentTimers quiet;
    final Timer clientWait;
    final Timer clientLink;
    final Timer gateway;
    final Timer owner;
    final Timer replicas;
    final Counter slowEdits;

    public LatencyMetrics(MeterRegistry registry) {
        busy = createDocumentTimers(registry, "busy");
        quiet = createDocumentTimers(registry, "quiet");
        clientWait = createStageTimer(registry, "client_wait");
        clientLink = createStageTimer(registry, "client_link");
        gateway = createStageTimer(registry, "gateway");
        owner = createStageTimer(registry, "owner");
        replicas = createStageTimer(registry, "replicas");
        slowEdits = Counter.builder("lattice.gateway.slow.edits")
                .description("Edits that took 200 ms or more, whether or not they were logged")
                .register(registry);
    }

    private static DocumentTimers createDocumentTimers(MeterRegistry registry, String documentClass) {
        BiFunction<String, String, Timer> createTimer = (name, description) -> Timer.builder(name)
                .description(description)
                .tag("document", documentClass)
                .serviceLevelObjectives(listBounds(FINE_STEPS))
                .register(registry);
        return new DocumentTimers(
                createTimer.apply(
                        "lattice.gateway.keystroke.latency",
                        "From a keystroke to its acknowledgement, as clients report it. A busy document has 20 edits/s or more"),
                createTimer.apply(
                        "lattice.gateway.delivery.stall",
                        "How long an entry waited for this gateway to run, for a sample of the deliveries to readers"));
    }

    private static Timer createStageTimer(MeterRegistry registry, String stage) {
        return Timer.builder("lattice.gateway.edit.stage")
                .description("The part of an edit's latency that one stage took")
                .tag("stage", stage)
                .serviceLevelObjectives(listBounds(COARSE_STEPS))
                .register(registry);
    }

    /** Returns the bucket bounds from 1 ms to under 100 s. {@code steps} divide each decade, in hundredths. */
    private static Duration[] listBounds(int[] steps) {
        return LongStream.iterate(10_000, nanos -> nanos <= 100_000_000, nanos -> nanos * 10)
                .boxed()
                .flatMap(nanos -> IntStream.of(steps).mapToObj(step -> Duration.ofNanos(step * nanos)))
                .toArray(Duration[]::new);
    }
}
