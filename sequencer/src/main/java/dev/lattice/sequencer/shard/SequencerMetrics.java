package dev.lattice.sequencer.shard;

import dev.lattice.store.DocumentReader;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The meters that the parts of a sequencer node share. */
public final class SequencerMetrics {
    private final MeterRegistry registry;
    private final Timer commitLatency;
    private final Counter snapshotReads;
    private final Counter checkSnapshotReads;
    private final Counter storedEntriesRead;
    private final Counter readFailures;
    private final Counter uploadExpiries;
    private final Counter rebases;
    private final Counter conflictChecks;
    private final Counter newConflicts;
    private final Map<Enum<?>, Counter> refusalsByReason = new HashMap<>();

    public SequencerMetrics(MeterRegistry registry) {
        this.registry = registry;
        commitLatency = Timer.builder("lattice.sequencer.commit.latency")
                .description("Time from appending a record until a quorum has fsynced it")
                .serviceLevelObjectives(IntStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 5000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
        snapshotReads = describeCounter("snapshot.reads", "Document contents read from memory or storage")
                .register(registry);
        checkSnapshotReads = describeCounter(
                        "conflict.snapshot.reads", "Snapshots that conflict checks have read from storage")
                .register(registry);
        storedEntriesRead = describeCounter("storage.entries.read", "Log entries read from storage")
                .register(registry);
        readFailures = describeCounter("storage.read.failures", "Reads of a stored document that failed")
                .register(registry);
        uploadExpiries = describeCounter("upload.expiries", "Unfinished uploads that were discarded")
                .register(registry);
        rebases = describeCounter("rebases", "Late edits that were transformed through stored history")
                .register(registry);
        conflictChecks = describeCounter("conflict.checks", "Entries that were checked for conflicts")
                .register(registry);
        newConflicts = describeCounter("conflict.marks", "Conflicts that were announced under a new ID")
                .register(registry);
    }

    public void recordChecks(long entryCount) {
        conflictChecks.increment((double) entryCount);
    }

    public void recordNewConflicts(long conflictCount) {
        newConflicts.increment((double) conflictCount);
    }

    /** Counts an edit that was not appended. */
    public void recordRefusal(Enum<?> reason) {
        refusalsByReason
                .computeIfAbsent(
                        reason,
                        key -> describeCounter("refusals", "Edits that were not appended, by reason")
                                .tag("reason", key.name().toLowerCase(Locale.ROOT))
                                .register(registry))
                .increment();
    }

    /** Counts content that was read from an active document, so that the counter covers every snapshot served. */
    public void recordSnapshotRead() {
        snapshotReads.increment();
    }

    /** Counts a late stream edit that is transformed through stored history. */
    public void recordRebase() {
        rebases.increment();
    }

    void recordCommit(long latencyNanos) {
        commitLatency.record(latencyNanos, TimeUnit.NANOSECONDS);
    }

    /** Thread-safe. */
    void recordReads(DocumentReader reader, TaskClass taskClass) {
        (taskClass.isConflictWork() ? checkSnapshotReads : snapshotReads).increment(reader.getSnapshotReadCount());
        storedEntriesRead.increment((double) reader.getStoredEntryCount());
    }

    void recordUploadExpiry() {
        uploadExpiries.increment();
    }

    void recordReadFailure() {
        readFailures.increment();
    }

    private static Counter.Builder describeCounter(String name, String description) {
        return Counter.builder("lattice.sequencer." + name).description(description);
    }
}
