package dev.lattice.archive.write;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * The time with which the owners stamp records: the median of their answers, advanced by the monotonic clock. The wall clock
 * only breaks a tie, and serves until the first answer. Thread-safe.
 */
final class ClusterTime {
    private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** An owner's stamps are within 1 s of the sequencers' median, of which this class has its own estimate. */
    private static final long MAX_OWNER_SKEW_MILLIS = 2_000;

    private static final Duration MAX_CONFIRMATION_TIME = Duration.ofHours(1);

    /** The node read {@code timeMillis} between these two readings of the monotonic clock. */
    private record Sample(long timeMillis, long requestNanos, long responseNanos) {}

    private record Reading(long timeMillis, long nanos) {}

    private final ArchiverEnvironment environment;
    private final long confirmationNanos;
    private final Map<String, Sample> samplesByNode = new HashMap<>();
    private final ArrayDeque<Reading> recentReadings = new ArrayDeque<>();
    private long firstReadingNanos;

    ClusterTime(ArchiverEnvironment environment, Duration retention) {
        this.environment = environment;
        this.confirmationNanos =
                (retention.compareTo(MAX_CONFIRMATION_TIME) < 0 ? retention : MAX_CONFIRMATION_TIME).toNanos();
    }

    /** Records an answer that has just arrived. */
    synchronized void addSample(String nodeId, long timeMillis, long requestNanos) {
        long nowNanos = environment.getNanoTime();
        samplesByNode.values().removeIf(sample -> nowNanos - sample.responseNanos() > SAMPLE_LIFETIME_NANOS);
        samplesByNode.put(nodeId, new Sample(timeMillis, requestNanos, nowNanos));
    }

    synchronized boolean isKnown() {
        return !samplesByNode.isEmpty();
    }

    /** Returns a time that the cluster has reached. */
    synchronized long getTimeMillis() {
        return findMedian(estimateTimes(Sample::responseNanos));
    }

    /** Returns a time that no record so far exceeds. */
    synchronized long getUpperBoundMillis() {
        long[] timesMillis = estimateTimes(Sample::requestNanos);
        long medianMillis = findMedian(timesMillis);
        return timesMillis.length == 0
                ? medianMillis
                : Math.min(timesMillis[timesMillis.length - 1], medianMillis + MAX_OWNER_SKEW_MILLIS);
    }

    /**
     * Returns the time by which objects expire, or nothing before the first answer. It ignores a forward step, even of every
     * clock, until calls have seen that step for an hour, or for the retention if that is shorter.
     */
    synchronized OptionalLong findConfirmedMillis() {
        if (!isKnown()) {
            return OptionalLong.empty();
        }
        long nowNanos = environment.getNanoTime();
        // A single sequencer is no majority.
        long limitMillis = samplesByNode.size() == 1 ? environment.wallClock().millis() : Long.MAX_VALUE;
        if (recentReadings.isEmpty()) {
            firstReadingNanos = nowNanos;
        }
        recentReadings.removeIf(reading -> nowNanos - reading.nanos() > confirmationNanos);
        recentReadings.add(new Reading(Math.min(limitMillis, getTimeMillis()), nowNanos));
        return recentReadings.stream()
                .mapToLong(reading -> reading.timeMillis() + TimeUnit.NANOSECONDS.toMillis(nowNanos - reading.nanos()))
                .min();
    }

    /** Returns whether the readings of {@link #findConfirmedMillis} span its confirmation time. The first may be during a step. */
    synchronized boolean isConfirmed() {
        return !recentReadings.isEmpty() && recentReadings.getLast().nanos() - firstReadingNanos >= confirmationNanos;
    }

    private long[] estimateTimes(ToLongFunction<Sample> getReadNanos) {
        long nowNanos = environment.getNanoTime();
        return samplesByNode.values().stream()
                .mapToLong(sample -> sample.timeMillis()
                        + TimeUnit.NANOSECONDS.toMillis(nowNanos - getReadNanos.applyAsLong(sample)))
                .sorted()
                .toArray();
    }

    private long findMedian(long[] sortedMillis) {
        int count = sortedMillis.length;
        long ownMillis = environment.wallClock().millis();
        return count == 0
                ? ownMillis
                : Math.max(sortedMillis[(count - 1) / 2], Math.min(ownMillis, sortedMillis[count / 2]));
    }
}
