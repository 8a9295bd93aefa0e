package dev.lattice.loadgen.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Named latency timelines and counters, which add up across threads and generators. Not thread-safe. */
public final class Measurements {
    /** From a scheduled task's due time to its start. */
    public static final String GENERATOR_LAG = "generator lag";

    /** The same on the loops of idle clients. Their few samples would not affect a p99 that includes every keystroke. */
    public static final String IDLE_CLIENT_LAG = "idle client lag";

    /** From a scheduled open until the client has the content. */
    public static final String OPEN = "open";

    public static final String COLD_OPEN = "cold open";

    /** A TCP handshake with a gateway; see {@link RoundTripProbe}. */
    public static final String BARE_ROUND_TRIP = "bare round trip to a gateway";

    /** From a lost connection until the client is current again. */
    public static final String RESUME = "resume";

    /** From the start of a Java client's connection attempt until its WebSocket upgrade. */
    public static final String HANDSHAKE = "handshake";

    public static final String OPEN_ANSWER = "OPEN to OPENED";

    /** How long a connection lasted that was closed without an OPENED. */
    public static final String ABANDONED_ATTEMPT = "abandoned attempt";

    public static final String BROWSER = "browser";

    /** From another client's scheduled keystroke until the browser has painted it. */
    public static final String REMOTE_PAINT = "browser, remote keystroke to paint";

    public static final String LOCAL_PAINT = "browser, local keystroke to paint";

    private static final int MAX_CAUSE_COUNT = 100;

    /** For the browser and each SDK build, one sample at each boundary of the measured period's intervals. */
    @JsonProperty
    private final Map<String, List<CostSample>> costs = new TreeMap<>();

    @JsonProperty
    private final Map<String, LatencyTimeline> timelines;

    @JsonProperty
    private final Map<String, Long> disconnectCauses = new TreeMap<>();

    private final long[] counts = new long[Counter.values().length];

    public Measurements() {
        timelines = new TreeMap<>();
    }

    @JsonCreator
    public Measurements(
            @JsonProperty("timelines") Map<String, LatencyTimeline> timelines,
            @JsonProperty("counts") Map<Counter, Long> counts,
            @JsonProperty("costs") Map<String, List<CostSample>> costs,
            @JsonProperty("disconnectCauses") Map<String, Long> disconnectCauses) {
        this.disconnectCauses.putAll(disconnectCauses);
        this.timelines = new TreeMap<>(timelines);
        this.costs.putAll(costs);
        counts.forEach((counter, count) -> this.counts[counter.ordinal()] = count);
    }

    /** Names the timeline from a scheduled keystroke to its acknowledgement. Deliveries use the group's own name. */
    public static String buildSaveName(String groupName) {
        return groupName + " save";
    }

    public static String buildSlowReaderName(String groupName) {
        return groupName + " slow readers";
    }

    /** Names the class of a group's clients that run on an SDK build. */
    public static String buildSdkName(String groupName, String build) {
        return groupName + " (" + build + ")";
    }

    public void addCosts(String name, List<CostSample> samples) {
        costs.merge(
                name,
                samples,
                (first, second) -> IntStream.range(0, Math.min(first.size(), second.size()))
                        .mapToObj(index -> first.get(index).add(second.get(index)))
                        .toList());
    }

    public List<CostSample> getCostSamples(String name) {
        return costs.getOrDefault(name, List.of());
    }

    public LatencyTimeline getTimeline(String name) {
        return timelines.computeIfAbsent(name, unused -> new LatencyTimeline());
    }

    public void addCount(Counter counter, long count) {
        counts[counter.ordinal()] += count;
    }

    public long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    @JsonProperty
    public Map<Counter, Long> getCounts() {
        var countsByCounter = new EnumMap<Counter, Long>(Counter.class);
        for (Counter counter : Counter.values()) {
            countsByCounter.put(counter, getCount(counter));
        }
        return countsByCounter;
    }

    /** Counts lost connections under {@code cause}, or under a common key after {@link #MAX_CAUSE_COUNT} distinct ones. */
    public void addDisconnectCause(String cause, long count) {
        boolean isListed = disconnectCauses.size() < MAX_CAUSE_COUNT || disconnectCauses.containsKey(cause);
        disconnectCauses.merge(isListed ? cause : "other causes", count, Long::sum);
    }

    public Map<String, Long> getDisconnectCauses() {
        return disconnectCauses;
    }

    public void addAll(Measurements other) {
        other.disconnectCauses.forEach(this::addDisconnectCause);
        other.timelines.forEach((name, timeline) -> getTimeline(name).addAll(timeline));
        other.costs.forEach(this::addCosts);
        Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    }

    /** Moves the content to a new instance, without copying histograms. References to timelines stay valid. */
    public Measurements drain() {
        var drainedTimelines = new TreeMap<>(timelines);
        drainedTimelines.replaceAll((name, timeline) -> timeline.drain());
        var drained = new Measurements(drainedTimelines, getCounts(), costs, disconnectCauses);
        costs.clear();
        disconnectCauses.clear();
        Arrays.fill(counts, 0);
        return drained;
    }

    public Measurements reducePrecision(int bits) {
        var reducedTimelines = new TreeMap<>(timelines);
        reducedTimelines.replaceAll((name, timeline) -> timeline.reducePrecision(bits));
        return new Measurements(reducedTimelines, getCounts(), costs, disconnectCauses);
    }
}
