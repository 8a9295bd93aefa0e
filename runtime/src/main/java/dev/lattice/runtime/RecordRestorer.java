package dev.lattice.runtime;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one record again after the coordinators have lost a write of it that this node knows. */
public final class RecordRestorer<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordRestorer.class);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Compares a record with what this node knows. */
    public interface Policy<T> {
        /** Returns the value that must replace {@code stored}, which is null if the record is absent. */
        Optional<T> findReplacement(@Nullable Versioned<T> stored);
    }

    private final EventLoop loop;
    private final MetadataStore metadata;
    private final MetadataTable<T> table;
    private final String key;
    private final Policy<T> policy;

    public RecordRestorer(
            EventLoop loop, MetadataStore metadata, MetadataTable<T> table, String key, Policy<T> policy) {
        this.loop = loop;
        this.metadata = metadata;
        this.table = table;
        this.key = key;
        this.policy = policy;
    }

    /** Takes a watch's report, which may merely be late. */
    public void handleReport(String reportedKey, Versioned<T> reported) {
        if (reportedKey.equals(key) && policy.findReplacement(reported).isPresent()) {
            readRecord();
        }
    }

    public void handleReset(String resetKey) {
        if (resetKey.equals(key)) {
            readRecord();
        }
    }

    private void readRecord() {
        metadata.readRecord(
                table,
                key,
                result -> result.ifPresentOrElse(records -> restoreRecord(records.get(key)), this::scheduleRetry));
    }

    private void restoreRecord(@Nullable Versioned<T> stored) {
        policy.findReplacement(stored)
                .ifPresent(value ->
                        metadata.compareAndSet(table, key, stored == null ? null : stored.value(), value, outcome -> {
                            if (outcome == MetadataStore.Outcome.APPLIED) {
                                LOGGER.warn("Restored record={}, which the coordinators had lost", value);
                            } else {
                                scheduleRetry();
                            }
                        }));
    }

    private void scheduleRetry() {
        loop.schedule(RETRY_NANOS, this::readRecord);
    }
}
