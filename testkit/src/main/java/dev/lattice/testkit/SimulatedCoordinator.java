package dev.lattice.testkit;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.MetadataStore;
import dev.lattice.runtime.MetadataStore.Outcome;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable {@link MetadataStore} on the host {@link #HOST}. Requests and answers are lost while it is unavailable
 * or partitioned from the caller, and watches lag.
 */
public final class SimulatedCoordinator {
    public static final String HOST = "coordinator";

    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long WATCH_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MAX_LATE_WRITE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final Map<MetadataTable<?>, Table<?>> tables = new LinkedHashMap<>();
    private boolean available = true;
    private boolean lateWritesEnabled;
    private long recordAccessCount;

    public SimulatedCoordinator(Simulation simulation, SimulatedNetwork network) {
        this.simulation = simulation;
        this.network = network;
    }

    public void setAvailable(boolean available) {
        this.available = available;
    }

    /** Lets a compare-and-set that was sent during an outage or a partition apply seconds later, unreported. */
    public void enableLateWrites() {
        lateWritesEnabled = true;
    }

    /** Returns the current records at once, for assertions. */
    public <T> Map<String, Versioned<T>> getRecords(MetadataTable<T> table) {
        return new TreeMap<>(getTable(table).records);
    }

    /** Reports every later write to {@code table} at once, for assertions. */
    public <T> void addWriteListener(MetadataTable<T> table, Consumer<T> listener) {
        getTable(table).writeListeners.add(listener);
    }

    /** Writes a record at once and unconditionally, for test setup. */
    public <T> void putRecord(MetadataTable<T> table, String key, T value) {
        Table<T> state = getTable(table);
        Versioned<T> previous = state.records.get(key);
        state.records.put(key, new Versioned<>(value, previous == null ? 0 : previous.version() + 1));
        state.writeListeners.forEach(listener -> listener.accept(value));
        state.watches.removeIf(watch -> !watch.process.isAlive());
        state.watches.forEach(watch -> watch.handleChange(key));
    }

    /** Returns {@code table} to earlier {@code records} and their versions. */
    public <T> void rollBackTable(MetadataTable<T> table, Map<String, Versioned<T>> records) {
        getTable(table).records.clear();
        getTable(table).records.putAll(records);
        getTable(table).watches.forEach(Watch::handleRollback);
    }

    /** Returns an action that makes the coordinators lose every write from now on. Write listeners are not called. */
    public Runnable takeSnapshot() {
        List<Runnable> rollbacks =
                tables.keySet().stream().map(this::takeTableSnapshot).toList();
        Set<MetadataTable<?>> savedTables = Set.copyOf(tables.keySet());
        return () -> {
            rollbacks.forEach(Runnable::run);
            tables.keySet().stream()
                    .filter(table -> !savedTables.contains(table))
                    .forEach(table -> rollBackTable(table, Map.of()));
        };
    }

    /** Returns how many records the coordinators have read, reported or been asked to write. */
    public long getRecordAccessCount() {
        return recordAccessCount;
    }

    /** Returns the store as {@code process} sees it. */
    public MetadataStore attachProcess(SimulatedProcess process) {
        return new MetadataStore() {
            @Override
            public <T> void readTable(MetadataTable<T> table, Consumer<Optional<Map<String, Versioned<T>>>> callback) {
                recordAccessCount += getTable(table).records.size();
                sendRequest(process, () -> Optional.of(getRecords(table)), Optional.empty(), callback);
            }

            @Override
            public <T> void readRecord(
                    MetadataTable<T> table, String key, Consumer<Optional<Map<String, Versioned<T>>>> callback) {
                recordAccessCount++;
                sendRequest(
                        process,
                        () -> Optional.of(Map.copyOf(getTable(table).records.subMap(key, true, key, true))),
                        Optional.empty(),
                        callback);
            }

            @Override
            public <T> void compareAndSet(
                    MetadataTable<T> table,
                    String key,
                    @Nullable T expectedValue,
                    T value,
                    Consumer<Outcome> callback) {
                recordAccessCount++;
                if (lateWritesEnabled
                        && !canReach(process)
                        && simulation.getRandom().nextBoolean()) {
                    simulation.schedule(TIMEOUT_NANOS + simulation.getRandom().nextLong(MAX_LATE_WRITE_NANOS), () -> {
                        if (available) {
                            applyCompareAndSet(table, key, expectedValue, value);
                        }
                    });
                    process.schedule(TIMEOUT_NANOS, () -> callback.accept(Outcome.UNKNOWN));
                    return;
                }
                sendRequest(
                        process,
                        () -> applyCompareAndSet(table, key, expectedValue, value),
                        Outcome.UNKNOWN,
                        outcome -> {
                            if (outcome == Outcome.APPLIED) {
                                reportPendingChanges(process, getTable(table));
                            }
                            callback.accept(outcome);
                        });
            }

            @Override
            public <T> void watchTable(MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener) {
                watchTableWithResets(table, listener, key -> {});
            }

            @Override
            public <T> void watchTableWithResets(
                    MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener, Consumer<String> onReset) {
                addWatch(new Watch<>(process, getTable(table), listener, onReset));
            }

            private void addWatch(Watch<?> watch) {
                watch.register();
                process.addSnapshotListener(watch::takeSnapshot);
            }
        };
    }

    private <T> Runnable takeTableSnapshot(MetadataTable<T> table) {
        Map<String, Versioned<T>> records = getRecords(table);
        return () -> rollBackTable(table, records);
    }

    private <T> Outcome applyCompareAndSet(MetadataTable<T> table, String key, @Nullable T expectedValue, T value) {
        if (!Objects.equals(getTable(table).getValue(key), expectedValue)) {
            return Outcome.CONFLICT;
        }
        putRecord(table, key, value);
        return Outcome.APPLIED;
    }

    private void reportPendingChanges(SimulatedProcess process, Table<?> writtenTable) {
        for (Table<?> table : List.copyOf(tables.values())) {
            for (Watch<?> watch : List.copyOf(table.watches)) {
                if (table != writtenTable && watch.process == process) {
                    List.copyOf(watch.changedKeys).forEach(watch::reportChange);
                }
            }
        }
    }

    private <R> void sendRequest(
            SimulatedProcess process, Supplier<R> operation, R timeoutResult, Consumer<R> callback) {
        BooleanSupplier tryComplete = process.beginRequest(() -> callback.accept(timeoutResult));
        simulation.schedule(sampleDelayNanos(), () -> {
            boolean received = available && !network.isBlocked(process.getHost(), HOST);
            R result = received ? operation.get() : timeoutResult;
            simulation.schedule(sampleDelayNanos(), () -> {
                if (!tryComplete.getAsBoolean()) {
                    return;
                }
                if (received && canReach(process)) {
                    process.runTask(() -> callback.accept(result));
                } else {
                    process.schedule(TIMEOUT_NANOS, () -> callback.accept(timeoutResult));
                }
            });
        });
    }

    private boolean canReach(SimulatedProcess process) {
        return available && !network.isBlocked(HOST, process.getHost());
    }

    private long sampleDelayNanos() {
        return network.sampleDelayNanos()
                + network.getExtraDelayNanos(HOST)
                + simulation.getRandom().nextLong(TimeUnit.MILLISECONDS.toNanos(5));
    }

    @SuppressWarnings("unchecked") // Each table is stored under the key that carries its record type.
    private <T> Table<T> getTable(MetadataTable<T> table) {
        return (Table<T>) tables.computeIfAbsent(table, unused -> new Table<>());
    }

    private static final class Table<T> {
        final TreeMap<String, Versioned<T>> records = new TreeMap<>();
        final List<Watch<T>> watches = new ArrayList<>();
        final List<Consumer<T>> writeListeners = new ArrayList<>();

        @Nullable
        T getValue(String key) {
            Versioned<T> record = records.get(key);
            return record == null ? null : record.value();
        }
    }

    private final class Watch<T> {
        private final SimulatedProcess process;
        private final Table<T> table;
        private final BiConsumer<String, Versioned<T>> listener;
        private final Map<String, Versioned<T>> reportedRecords = new HashMap<>();
        private final Set<String> changedKeys = new TreeSet<>();
        private final Set<String> resetKeys = new HashSet<>();
        private final Consumer<String> onReset;

        Watch(
                SimulatedProcess process,
                Table<T> table,
                BiConsumer<String, Versioned<T>> listener,
                Consumer<String> onReset) {
            this.onReset = onReset;
            this.process = process;
            this.table = table;
            this.listener = listener;
        }

        void register() {
            table.watches.remove(this);
            table.watches.add(this);
            table.records.keySet().forEach(this::handleChange);
        }

        void handleChange(String key) {
            changedKeys.add(key);
            scheduleReport(key, sampleDelayNanos());
        }

        void handleRollback() {
            var keys = new TreeSet<>(reportedRecords.keySet());
            keys.removeIf(this::isReported);
            resetKeys.addAll(keys);
            keys.addAll(table.records.keySet());
            keys.forEach(this::handleChange);
        }

        Runnable takeSnapshot() {
            var savedRecords = Map.copyOf(reportedRecords);
            return () -> {
                reportedRecords.clear();
                reportedRecords.putAll(savedRecords);
                register();
            };
        }

        void scheduleReport(String key, long delayNanos) {
            process.schedule(delayNanos, () -> {
                if (canReach(process)) {
                    reportChange(key);
                } else if (!isReported(key)) {
                    scheduleReport(key, WATCH_RETRY_NANOS);
                }
            });
        }

        void reportChange(String key) {
            changedKeys.remove(key);
            boolean isReset = resetKeys.remove(key);
            if (isReported(key)) {
                return;
            }
            recordAccessCount++;
            Versioned<T> record = table.records.get(key);
            reportedRecords.compute(key, (unused, previous) -> record);
            if (isReset) {
                onReset.accept(key);
            }
            if (record != null) {
                listener.accept(key, record);
            }
        }

        private boolean isReported(String key) {
            return Objects.equals(table.records.get(key), reportedRecords.get(key));
        }
    }
}
