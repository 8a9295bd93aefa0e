package dev.lattice.gateway.common;

import dev.lattice.gateway.latency.LatencyMetrics;
import dev.lattice.protocol.ErrorCode;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The meters of one gateway. Its event loops share one instance. */
public final class GatewayMetrics {
    private static final String PREFIX = "lattice.gateway.";

    public final LongAdder connections;
    public final LongAdder documents;
    public final LongAdder laggingReaders;
    public final LongAdder degradedLoops;
    public final LongAdder entryCacheBytes;
    public final LongAdder snapshotCacheBytes;
    public final AtomicLong clockSkewMillis = new AtomicLong();
    public final Counter submits;
    public final Counter deliveries;
    public final Counter resumes;
    public final Counter snapshotLoads;
    public final Counter snapshotsSent;
    public final Counter fetchedEntries;
    public final Counter resubscriptions;
    public final Counter moves;
    public final Counter redirects;
    public final Timer fanOutLatency;
    public final LatencyMetrics latency;
    private final MeterRegistry registry;

    public GatewayMetrics(MeterRegistry registry) {
        this.registry = registry;
        latency = new LatencyMetrics(registry);
        connections = createGauge("connections", "Open WebSocket connections");
        documents = createGauge("documents", "Subscribed documents");
        laggingReaders = createGauge("readers.lagging", "Readers that are behind their document's shared messages");
        degradedLoops = createGauge("degraded", "Event loops that send clients away because this gateway is slow");
        entryCacheBytes = createGauge("cache.entry.bytes", "Cached log entries");
        snapshotCacheBytes = createGauge("cache.snapshot.bytes", "Snapshots that are cached or being sent");
        TimeGauge.builder(PREFIX + "clock.skew", clockSkewMillis::get, TimeUnit.MILLISECONDS)
                .description("How far this machine's clock is ahead of the sequencers', or 0 if by less than a second")
                .register(registry);
        submits = createCounter("submits", "Edits forwarded from WebSocket connections");
        deliveries = createCounter("deliveries", "Entries sent to readers");
        resumes = createCounter("resumes", "Connections that resumed without a snapshot");
        snapshotLoads = createCounter("snapshot.loads", "Snapshots read from an owner");
        snapshotsSent = createCounter("snapshots.sent", "Connections that opened with a snapshot");
        fetchedEntries = createCounter("entries.fetched", "Entries read from an owner for readers that are behind");
        resubscriptions = createCounter("resubscriptions", "Subscriptions restored after an owner or link change");
        moves = createCounter("moves", "Clients asked to move to another gateway");
        redirects = createCounter("redirects", "Clients referred to a gateway that suits their document");
        fanOutLatency = Timer.builder(PREFIX + "fanout.latency")
                .description("From the arrival of a flush's first entry to the write to its last current reader")
                .serviceLevelObjectives(IntStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }

    /** Counts an error or a temporary refusal that was sent to a client. */
    public void countRefusal(ErrorCode code) {
        Counter.builder(PREFIX + "refusals")
                .description("Errors and temporary refusals sent to clients, by code")
                .tag("code", code.getWireName())
                .register(registry)
                .increment();
    }

    private LongAdder createGauge(String name, String description) {
        var value = new LongAdder();
        Gauge.builder(PREFIX + name, value::sum).description(description).register(registry);
        return value;
    }

    private Counter createCounter(String name, String description) {
        return Counter.builder(PREFIX + name).description(description).register(registry);
    }
}
