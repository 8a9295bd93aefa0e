package dev.lattice.coordination.zookeeper;

import dev.lattice.runtime.MetadataStore.Outcome;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * One session with one member, as operations on records stored at {@code /table/key}. No operation blocks or retries.
 * A future fails when the connection does, and the session is then of no further use.
 */
final class ZooKeeperSession {
    /** The client gives up on a silent member after two thirds of this. */
    static final int TIMEOUT_MILLIS = 4_000;

    private static final int RECORDS_PER_READ = RequestBatcher.MAX_BATCH_SIZE;

    /** A batch of such records fits in one transaction, whose limit is 1 MB. */
    private static final int MAX_BATCHED_RECORD_BYTES = 1 << 10;

    /** Fits a batch of records of ZooKeeper's maximum size, 1 MB, which by default is also the limit of a response. */
    static final int MAX_RESPONSE_BYTES = (RECORDS_PER_READ + 1) << 20;

    private final MemberAddress member;
    private final CompletableFuture<Void> disconnection = new CompletableFuture<>();
    private final Set<String> createdTables = ConcurrentHashMap.newKeySet();
    private final PendingReports pendingReports = new PendingReports();

    /** By path. The next write of such a record needs no read, which would add a round trip to each witnessed commit. */
    private final Map<String, Versioned<byte[]>> writtenRecords = new ConcurrentHashMap<>();

    private final RequestBatcher<String, Optional<Versioned<byte[]>>> reads = new RequestBatcher<>(this::readPaths);
    private final RequestBatcher<Write, Outcome> writes = new RequestBatcher<>(this::writeRecords);
    private final ZooKeeper client;

    private record Write(String path, Versioned<byte[]> record) {
        int getExpectedVersion() {
            return record.version() - 1;
        }
    }

    ZooKeeperSession(MemberAddress member, ZKClientConfig config) throws IOException {
        this.member = member;
        var hostProvider = new SingleConnectionHostProvider(
                new StaticHostProvider(new ConnectStringParser(member.toString()).getServerAddresses()));
        client = new ZooKeeper(
                member.toString(),
                TIMEOUT_MILLIS,
                this::handleStateEvent,
                /* canBeReadOnly= */ false,
                hostProvider,
                config);
    }

    MemberAddress getMember() {
        return member;
    }

    /** Returns a future that completes when an established connection is lost. */
    CompletableFuture<Void> getDisconnection() {
        return disconnection;
    }

    /**
     * Commits an empty transaction. Later reads of this session see every write that was acknowledged before the call.
     * ZooKeeper's {@code sync} does not guarantee that, because a deposed leader answers it without a quorum.
     */
    CompletableFuture<?> writeBarrier() {
        var future = new CompletableFuture<Boolean>();
        client.multi(
                List.of(Op.check("/", -1)), (code, path, context, results) -> completeFuture(future, code, true), null);
        return future;
    }

    CompletableFuture<Map<String, Versioned<byte[]>>> readRecords(String table) {
        var keys = new CompletableFuture<List<String>>();
        client.getChildren(
                "/" + table,
                false,
                (code, path, context, children) -> {
                    if (code == Code.NONODE.intValue()) {
                        keys.complete(List.of());
                    } else {
                        completeFuture(keys, code, children);
                    }
                },
                null);
        return keys.thenCompose(existingKeys -> readRecords(table, existingKeys));
    }

    /** The result is empty if the record does not exist. */
    CompletableFuture<Map<String, Versioned<byte[]>>> readRecord(String table, String key) {
        return reads.submitRequest(getPath(table, key))
                .thenApply(record -> record.map(stored -> Map.of(key, stored)).orElse(Map.of()));
    }

    private CompletableFuture<Map<String, Versioned<byte[]>>> readRecords(String table, List<String> keys) {
        Map<String, Versioned<byte[]>> records = new ConcurrentSkipListMap<>();
        var batchReads = new ArrayList<CompletableFuture<?>>();
        for (int startIndex = 0; startIndex < keys.size(); startIndex += RECORDS_PER_READ) {
            List<String> batch = keys.subList(startIndex, Math.min(keys.size(), startIndex + RECORDS_PER_READ));
            batchReads.add(readPaths(
                            batch.stream().map(key -> getPath(table, key)).toList())
                    .thenAccept(results -> {
                        for (int index = 0; index < batch.size(); index++) {
                            records.put(batch.get(index), results.get(index).orElseThrow());
                        }
                    }));
        }
        return CompletableFuture.allOf(batchReads.toArray(CompletableFuture[]::new))
                .thenApply(unused -> records);
    }

    private CompletableFuture<List<Optional<Versioned<byte[]>>>> readPaths(List<String> paths) {
        var future = new CompletableFuture<List<OpResult>>();
        client.multi(
                paths.stream().map(Op::getData).toList(),
                // Each read has its own result, and the code is that of the first failure.
                (code, path, context, results) ->
                        completeFuture(future, results == null ? code : Code.OK.intValue(), results),
                null);
        return future.thenApply(
                results -> results.stream().map(ZooKeeperSession::convertResult).toList());
    }

    private static Optional<Versioned<byte[]>> convertResult(OpResult result) {
        if (result instanceof OpResult.GetDataResult read) {
            return Optional.of(new Versioned<>(read.getData(), read.getStat().getVersion()));
        }
        Code code = Code.get(((OpResult.ErrorResult) result).getErr());
        if (code != Code.NONODE) {
            throw new CompletionException(KeeperException.create(code));
        }
        return Optional.empty();
    }

    /** Writes {@code value} if the record exists and {@code isExpected}. The write names the version that this session saw. */
    CompletableFuture<Outcome> replaceRecord(String table, String key, Predicate<byte[]> isExpected, byte[] value) {
        Function<Versioned<byte[]>, CompletableFuture<Outcome>> write =
                stored -> writeVersion(getPath(table, key), stored.version(), value);
        Supplier<CompletableFuture<Optional<Versioned<byte[]>>>> readExpected = () -> readRecord(table, key)
                .thenApply(records ->
                        Optional.ofNullable(records.get(key)).filter(stored -> isExpected.test(stored.value())));
        Versioned<byte[]> written = writtenRecords.remove(getPath(table, key));
        if (written != null && isExpected.test(written.value())) {
            return write.apply(written);
        }
        return readExpected
                .get()
                // The member may lag the leader, so a difference counts only after a barrier.
                .thenCompose(stored -> stored.isPresent()
                        ? CompletableFuture.completedFuture(stored)
                        : writeBarrier().thenCompose(unused -> readExpected.get()))
                .thenCompose(stored -> stored.map(write).orElse(CompletableFuture.completedFuture(Outcome.CONFLICT)));
    }

    CompletableFuture<Outcome> createRecord(String table, String key, byte[] value) {
        var outcome = new CompletableFuture<Outcome>();
        if (createdTables.add(table)) {
            // A session's requests apply in order, so the record's creation need not wait for this one.
            createNode("/" + table, new byte[0], new CompletableFuture<>());
        }
        createNode(getPath(table, key), value, outcome);
        return rememberWrite(getPath(table, key), new Versioned<>(value, 0), outcome);
    }

    /** Passes the key of each record that is created or changed from now on to {@code listener}. */
    CompletableFuture<?> watchKeys(String table, Consumer<String> listener) {
        String prefix = getPath(table, "");
        var registration = new CompletableFuture<Boolean>();
        client.addWatch(
                "/" + table,
                event -> {
                    if (event.getType() != EventType.None && event.getPath().startsWith(prefix)) {
                        listener.accept(event.getPath().substring(prefix.length()));
                    }
                },
                AddWatchMode.PERSISTENT_RECURSIVE,
                (code, path, context) -> completeFuture(registration, code, true),
                null);
        return registration;
    }

    PendingReports getPendingReports() {
        return pendingReports;
    }

    /** Ends the session on a thread of its own, because closing waits for the member, which may be unresponsive. */
    void closeInBackground() {
        var thread = new Thread(
                () -> {
                    try {
                        client.close();
                    } catch (InterruptedException exception) {
                        Thread.currentThread().interrupt();
                    }
                },
                "metadata-close");
        thread.setDaemon(true);
        thread.start();
    }

    private void handleStateEvent(WatchedEvent event) {
        if (event.getState() != KeeperState.SyncConnected) {
            disconnection.complete(null);
        }
    }

    private CompletableFuture<Outcome> writeVersion(String nodePath, int expectedVersion, byte[] value) {
        var write = new Write(nodePath, new Versioned<>(value, expectedVersion + 1));
        return rememberWrite(
                nodePath,
                write.record(),
                value.length <= MAX_BATCHED_RECORD_BYTES ? writes.submitRequest(write) : writeRecord(write));
    }

    /** A transaction applies all of its writes or none, so after a conflict each write is sent by itself. */
    private CompletableFuture<List<Outcome>> writeRecords(List<Write> batch) {
        var batchOutcome = new CompletableFuture<Outcome>();
        client.multi(
                batch.stream()
                        .map(write -> Op.setData(write.path(), write.record().value(), write.getExpectedVersion()))
                        .toList(),
                (code, path, context, results) -> completeWrite(batchOutcome, code),
                null);
        return batchOutcome.thenCompose(outcome -> {
            if (outcome == Outcome.APPLIED || batch.size() == 1) {
                return CompletableFuture.completedFuture(Collections.nCopies(batch.size(), outcome));
            }
            List<CompletableFuture<Outcome>> outcomes =
                    batch.stream().map(this::writeRecord).toList();
            return CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new))
                    .thenApply(unused ->
                            outcomes.stream().map(CompletableFuture::join).toList());
        });
    }

    private CompletableFuture<Outcome> writeRecord(Write write) {
        var outcome = new CompletableFuture<Outcome>();
        client.setData(
                write.path(),
                write.record().value(),
                write.getExpectedVersion(),
                (code, path, context, stat) -> completeWrite(outcome, code),
                null);
        return outcome;
    }

    private CompletableFuture<Outcome> rememberWrite(
            String nodePath, Versioned<byte[]> record, CompletableFuture<Outcome> outcome) {
        return outcome.whenComplete((result, failure) -> {
            if (result == Outcome.APPLIED) {
                writtenRecords.put(nodePath, record);
            }
        });
    }

    private void createNode(String nodePath, byte[] value, CompletableFuture<Outcome> outcome) {
        client.create(
                nodePath,
                value,
                ZooDefs.Ids.OPEN_ACL_UNSAFE,
                CreateMode.PERSISTENT,
                (code, path, context, name) -> completeWrite(outcome, code),
                null);
    }

    private static void completeWrite(CompletableFuture<Outcome> outcome, int code) {
        switch (Code.get(code)) {
            case BADVERSION, NODEEXISTS, NONODE -> outcome.complete(Outcome.CONFLICT);
            default -> completeFuture(outcome, code, Outcome.APPLIED);
        }
    }

    private static <T> void completeFuture(CompletableFuture<T> future, int code, T result) {
        if (code == Code.OK.intValue()) {
            future.complete(result);
        } else {
            future.completeExceptionally(KeeperException.create(Code.get(code)));
        }
    }

    private static String getPath(String table, String key) {
        return "/" + table + "/" + key;
    }
}
