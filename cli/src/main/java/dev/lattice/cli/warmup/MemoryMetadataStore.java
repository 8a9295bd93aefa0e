package dev.lattice.cli.warmup;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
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

/** One event loop's view of {@code tables}, which replace the coordinators of a {@link WarmupCluster}. */
record MemoryMetadataStore(Tables tables, EventLoop loop) implements MetadataStore {
    /** The records that all views share. Guarded by its own monitor. */
    static final class Tables {
        private final Map<MetadataTable<?>, Table<?>> tablesByKey = new HashMap<>();

        @SuppressWarnings("unchecked") // Each table is stored under the key that carries its record type.
        private <T> Table<T> getTable(MetadataTable<T> key) {
            return (Table<T>) tablesByKey.computeIfAbsent(key, unused -> new Table<>());
        }
    }

    private static final class Table<T> {
        final TreeMap<String, Versioned<T>> records = new TreeMap<>();
        final List<BiConsumer<String, Versioned<T>>> watches = new ArrayList<>();
    }

    @Override
    public <T> void readTable(MetadataTable<T> table, Consumer<Optional<Map<String, Versioned<T>>>> callback) {
        synchronized (tables) {
            var records = new TreeMap<>(tables.getTable(table).records);
            loop.execute(() -> callback.accept(Optional.of(records)));
        }
    }

    @Override
    public <T> void compareAndSet(
            MetadataTable<T> table, String key, @Nullable T expectedValue, T value, Consumer<Outcome> callback) {
        synchronized (tables) {
            Table<T> state = tables.getTable(table);
            Versioned<T> previous = state.records.get(key);
            boolean matches = Objects.equals(expectedValue, previous == null ? null : previous.value());
            if (matches) {
                var record = new Versioned<>(value, previous == null ? 0 : previous.version() + 1);
                state.records.put(key, record);
                state.watches.forEach(watch -> watch.accept(key, record));
            }
            loop.execute(() -> callback.accept(matches ? Outcome.APPLIED : Outcome.CONFLICT));
        }
    }

    @Override
    public <T> void watchTable(MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener) {
        BiConsumer<String, Versioned<T>> watch = (key, record) -> loop.execute(() -> listener.accept(key, record));
        synchronized (tables) {
            Table<T> state = tables.getTable(table);
            state.watches.add(watch);
            state.records.forEach(watch);
        }
    }
}
