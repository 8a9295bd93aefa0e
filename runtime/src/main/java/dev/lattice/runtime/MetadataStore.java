package dev.lattice.runtime;

import dev.lattice.protocol.cluster.MetadataTable;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators, as a store of versioned records. Every method is called on the caller's event loop, and every
 * callback runs there exactly once, never before the method returns.
 */
public interface MetadataStore {
    /**
     * A record and its version, which is 0 at creation and grows by 1 with each write. Coordinators that lose writes reuse
     * their versions, so a version does not identify a value.
     */
    record Versioned<T>(T value, int version) {}

    /** The result of a compare-and-set. */
    enum Outcome {
        APPLIED,
        /** The record had another value, and this call changed nothing. */
        CONFLICT,
        /** The coordinators did not answer in time. The write may have applied, or may still apply. */
        UNKNOWN
    }

    /** Reads a whole table linearizably, in key order. The result is empty if the coordinators did not answer in time. */
    <T> void readTable(MetadataTable<T> table, Consumer<Optional<Map<String, Versioned<T>>>> callback);

    /** Like {@link #readTable}, but the result holds at most the record of {@code key}. */
    default <T> void readRecord(
            MetadataTable<T> table, String key, Consumer<Optional<Map<String, Versioned<T>>>> callback) {
        readTable(
                table,
                result -> callback.accept(
                        result.map(records -> records.containsKey(key) ? Map.of(key, records.get(key)) : Map.of())));
    }

    /**
     * Writes {@code value} if the record equals {@code expectedValue}, which is null if the record must not exist. Concurrent
     * calls are pipelined. Before {@link Outcome#APPLIED} is reported, this store's watches of other tables have reported
     * every write that precedes it.
     */
    <T> void compareAndSet(
            MetadataTable<T> table, String key, @Nullable T expectedValue, T value, Consumer<Outcome> callback);

    /**
     * Reports every existing record of {@code table}, then changes, for the life of the store. Reports may be late and
     * may skip versions, but the current record is eventually reported. After lost writes, that is an earlier one.
     */
    <T> void watchTable(MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener);

    /**
     * Like {@link #watchTable}. After each connection to the coordinators, which may have lost writes, it also passes to
     * {@code onReset} each reported key whose record has changed or is absent.
     */
    default <T> void watchTableWithResets(
            MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener, Consumer<String> onReset) {
        watchTable(table, listener);
    }
}
