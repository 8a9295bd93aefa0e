package dev.lattice.log.benchmark;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Coordinators in memory, shared by the event loops of one JVM. */
final class MemoryMetadata {
    private final Map<MetadataTable<?>, Table<?>> tables = new HashMap<>();

    <T> void createRecord(MetadataTable<T> table, String key, T value) {
        getTable(table).compareAndSet(key, null, value);
    }

    MetadataStore attachLoop(EventLoop loop) {
        return new MetadataStore() {
            @Override
            public <T> void readTable(MetadataTable<T> table, Consumer<Optional<Map<String, Versioned<T>>>> callback) {
                loop.execute(() -> callback.accept(Optional.of(getTable(table).copyRecords())));
            }

            @Override
            public <T> void compareAndSet(
                    MetadataTable<T> table,
                    String key,
                    @Nullable T expectedValue,
                    T value,
                    Consumer<Outcome> callback) {
                loop.execute(() -> callback.accept(getTable(table).compareAndSet(key, expectedValue, value)));
            }

            @Override
            public <T> void watchTable(MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener) {
                getTable(table).addWatch((key, record) -> loop.execute(() -> listener.accept(key, record)));
            }
        };
    }

    @SuppressWarnings("unchecked") // Each table is stored under the key that carries its record type.
    private synchronized <T> Table<T> getTable(MetadataTable<T> table) {
        return (Table<T>) tables.computeIfAbsent(table, unused -> new Table<>());
    }

    private static final class Table<T> {
        private final Map<String, Versioned<T>> records = new TreeMap<>();
        private final List<BiConsumer<String, Versioned<T>>> watches = new ArrayList<>();

        synchronized Map<String, Versioned<T>> copyRecords() {
            return new TreeMap<>(records);
        }

        synchronized MetadataStore.Outcome compareAndSet(String key, @Nullable T expectedValue, T value) {
            Versioned<T> previous = records.get(key);
            if (!Objects.equals(expectedValue, previous == null ? null : previous.value())) {
                return MetadataStore.Outcome.CONFLICT;
            }
            var record = new Versioned<>(value, previous == null ? 0 : previous.version() + 1);
            records.put(key, record);
            watches.forEach(watch -> watch.accept(key, record));
            return MetadataStore.Outcome.APPLIED;
        }

        synchronized void addWatch(BiConsumer<String, Versioned<T>> watch) {
            watches.add(watch);
            records.forEach(watch);
        }
    }
}
