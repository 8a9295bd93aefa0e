package dev.lattice.coordination.zookeeper;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.runtime.ClusterIdentity;
import dev.lattice.runtime.EventLoop;
import dev.lattice.runtime.MetadataStore;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.zookeeper.common.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * The {@link MetadataStore} of production: JSON records in ZooKeeper. It connects in the background, and a request waits
 * for a session until its timeout. Sessions and requests are confined to a private thread.
 */
public final class ZooKeeperMetadataStore implements MetadataStore, AutoCloseable {
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_PENDING_REQUESTS = 16_384;

    private final EventLoop loop;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("metadata", true), new ThreadPoolExecutor.DiscardPolicy());
    private final SessionConnector connector;
    private final Set<Request<?>> pendingRequests = new LinkedHashSet<>();
    private final List<Watch<?>> watches = new ArrayList<>();

    public ZooKeeperMetadataStore(Ensemble ensemble, EventLoop loop) {
        this(ensemble, loop, new ClusterIdentity());
    }

    /** Binds {@code clusterIdentity} to the first cluster whose record it reads, and afterwards uses no other cluster. */
    public ZooKeeperMetadataStore(Ensemble ensemble, EventLoop loop, ClusterIdentity clusterIdentity) {
        this.loop = loop;
        executor.setRemoveOnCancelPolicy(true);
        connector = new SessionConnector(ensemble, clusterIdentity, executor, this::handleNewSession);
        executor.execute(connector::startConnecting);
    }

    @Override
    public <T> void readTable(MetadataTable<T> table, Consumer<Optional<Map<String, Versioned<T>>>> callback) {
        submitRead(table, session -> session.readRecords(table.name()), callback);
    }

    @Override
    public <T> void readRecord(
            MetadataTable<T> table, String key, Consumer<Optional<Map<String, Versioned<T>>>> callback) {
        submitRead(table, session -> session.readRecord(table.name(), key), callback);
    }

    @Override
    public <T> void compareAndSet(
            MetadataTable<T> table, String key, @Nullable T expectedValue, T value, Consumer<Outcome> callback) {
        if (key.isEmpty() || key.contains("/")) {
            throw new IllegalArgumentException("key='" + key + "' must be non-empty and contain no slash");
        }
        PathUtils.validatePath("/" + key);
        byte[] json = Json.encodeValue(value);
        Predicate<byte[]> isExpected =
                stored -> Json.decodeValue(stored, table.recordType()).equals(expectedValue);
        submitRequest(new Request<Outcome>(
                session -> (expectedValue == null
                                ? session.createRecord(table.name(), key, json)
                                : session.replaceRecord(table.name(), key, isExpected, json))
                        .thenCompose(outcome ->
                                session.getPendingReports().awaitReports().thenApply(unused -> outcome)),
                // A repeated write would report CONFLICT after its own success.
                /* idempotent= */ false,
                result -> callback.accept(result.orElse(Outcome.UNKNOWN))));
    }

    @Override
    public <T> void watchTable(MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener) {
        watchTableWithResets(table, listener, key -> {});
    }

    @Override
    public <T> void watchTableWithResets(
            MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener, Consumer<String> onReset) {
        addWatch(new Watch<>(table, listener, onReset));
    }

    private void addWatch(Watch<?> watch) {
        executor.execute(() -> {
            watches.add(watch);
            ZooKeeperSession session = connector.getSession();
            if (session != null) {
                watch.registerWith(session);
            }
        });
    }

    /** Returns at once. Callbacks of pending requests may never run. */
    @Override
    public void close() {
        executor.execute(() -> {
            connector.close();
            executor.shutdownNow();
        });
    }

    private <T> void submitRead(
            MetadataTable<T> table,
            Function<ZooKeeperSession, CompletableFuture<Map<String, Versioned<byte[]>>>> read,
            Consumer<Optional<Map<String, Versioned<T>>>> callback) {
        submitRequest(new Request<Map<String, Versioned<byte[]>>>(
                session -> session.writeBarrier().thenCompose(unused -> bindCluster(table, read.apply(session))),
                /* idempotent= */ true,
                result -> callback.accept(result.map(records -> decodeRecords(table, records)))));
    }

    /** A session can be older than its cluster, whose ID then arrives with a read or a watch. */
    private CompletableFuture<Map<String, Versioned<byte[]>>> bindCluster(
            MetadataTable<?> table, CompletableFuture<Map<String, Versioned<byte[]>>> read) {
        if (!table.equals(MetadataTable.CLUSTER)) {
            return read;
        }
        return read.thenApplyAsync(
                records -> {
                    if (!records.isEmpty()) {
                        connector.requireOwnCluster(records);
                    }
                    return records;
                },
                executor);
    }

    private void submitRequest(Request<?> request) {
        executor.execute(request::start);
    }

    private void handleNewSession(ZooKeeperSession session) {
        watches.forEach(watch -> watch.registerWith(session));
        pendingRequests.forEach(Request::sendIfConnected);
    }

    private static <T> Map<String, Versioned<T>> decodeRecords(
            MetadataTable<T> table, Map<String, Versioned<byte[]>> records) {
        var decoded = new TreeMap<String, Versioned<T>>();
        records.forEach((key, record) -> decoded.put(
                key, new Versioned<>(Json.decodeValue(record.value(), table.recordType()), record.version())));
        return decoded;
    }

    private final class Request<R> {
        private final Function<ZooKeeperSession, CompletableFuture<R>> operation;
        private final boolean idempotent;
        private final Consumer<Optional<R>> callback;
        private @Nullable ScheduledFuture<?> timer;
        private @Nullable ZooKeeperSession usedSession;
        private long sentNanos;

        Request(
                Function<ZooKeeperSession, CompletableFuture<R>> operation,
                boolean idempotent,
                Consumer<Optional<R>> callback) {
            this.operation = operation;
            this.idempotent = idempotent;
            this.callback = callback;
        }

        void start() {
            pendingRequests.add(this);
            if (pendingRequests.size() > MAX_PENDING_REQUESTS) {
                complete(Optional.empty());
                return;
            }
            timer = executor.schedule(this::handleTimeout, REQUEST_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
            sendIfConnected();
        }

        void sendIfConnected() {
            ZooKeeperSession session = connector.getSession();
            if (session == null || session == usedSession || (usedSession != null && !idempotent)) {
                return;
            }
            usedSession = session;
            sentNanos = System.nanoTime();
            operation
                    .apply(session)
                    .whenCompleteAsync(
                            (result, failure) -> {
                                if (failure == null) {
                                    complete(Optional.of(result));
                                    return;
                                }
                                connector.replaceSession(session, failure.toString());
                                if (!idempotent) {
                                    complete(Optional.empty());
                                }
                            },
                            executor);
        }

        private void handleTimeout() {
            // A request that spent most of its time waiting for a session says nothing about that session.
            if (usedSession != null && System.nanoTime() - sentNanos > REQUEST_TIMEOUT_NANOS / 2) {
                connector.replaceSession(usedSession, "a request timed out");
            }
            complete(Optional.empty());
        }

        private void complete(Optional<R> result) {
            if (pendingRequests.remove(this)) {
                if (timer != null) {
                    timer.cancel(false);
                }
                loop.execute(() -> callback.accept(result));
            }
        }
    }

    private final class Watch<T> {
        private final MetadataTable<T> table;
        private final BiConsumer<String, Versioned<T>> listener;
        private final Consumer<String> onReset;
        /** Confined to the event loop. */
        private final ReportedRecords reported = new ReportedRecords();

        private int sessionCount;

        Watch(MetadataTable<T> table, BiConsumer<String, Versioned<T>> listener, Consumer<String> onReset) {
            this.onReset = onReset;
            this.table = table;
            this.listener = listener;
        }

        /** Watches before it reads, so that no change falls between the two. */
        void registerWith(ZooKeeperSession session) {
            int sessionNumber = ++sessionCount;
            Consumer<String> reportKey = key -> reportRead(
                    session, session.readRecord(table.name(), key), records -> reportRecords(sessionNumber, records));
            reportRead(
                    session,
                    session.watchKeys(table.name(), reportKey).thenCompose(unused -> session.readRecords(table.name())),
                    records -> {
                        reported.removeAbsent(sessionNumber, records.keySet()).forEach(onReset);
                        reportRecords(sessionNumber, records);
                    });
        }

        private void reportRead(
                ZooKeeperSession session,
                CompletableFuture<Map<String, Versioned<byte[]>>> read,
                Consumer<Map<String, Versioned<byte[]>>> reporter) {
            session.getPendingReports().addReport(bindCluster(table, read).whenComplete((records, failure) -> {
                if (failure == null) {
                    loop.execute(() -> reporter.accept(records));
                } else {
                    executor.execute(() -> connector.replaceSession(session, failure.toString()));
                }
            }));
        }

        private void reportRecords(int sessionNumber, Map<String, Versioned<byte[]>> records) {
            decodeRecords(table, reported.takeChanged(sessionNumber, records, onReset))
                    .forEach(listener);
        }
    }
}
