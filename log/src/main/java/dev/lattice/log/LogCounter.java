package dev.lattice.log;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The log's counters. All are registered at the start, because Prometheus's {@code increase} misses a series' first value. */
public enum LogCounter {
    TAKEOVERS("takeovers", "Epochs that this node has started as a shard's owner"),
    HANDOVERS("handovers", "Shards that this node has handed over to another owner"),
    WITNESS_PUBLICATIONS("witness.publications", "Writes of the peers' disk positions to the coordinators"),
    WITNESS_READS("witness.reads", "Reads of all witnessed disk positions from the coordinators"),
    DELEGATIONS("witness.delegations", "Times that this node has let other sequencers witness the commits of a shard"),
    COPIES("copies", "Shards that this node has copied from a peer"),
    COPY_BYTES("copy.bytes", "Bytes that this node has transferred for shard copies"),
    SCRUB_BYTES("scrub.bytes", "Bytes of the store that this node has read to verify them"),
    SCRUB_FAILURES("scrub.failures", "Replicas in which the scrub has found unreadable keys");

    private final String meterName;
    private final String description;

    LogCounter(String name, String description) {
        this.meterName = "lattice.log." + name;
        this.description = description;
    }

    /** Returns the counter, which is registered unless it exists. */
    public Counter register(MeterRegistry registry) {
        return Counter.builder(meterName).description(description).register(registry);
    }
}
