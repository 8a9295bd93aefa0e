package dev.lattice.coordination.zookeeper;

import static dev.lattice.protocol.cluster.MetadataTable.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.RestoreRecord;
import dev.lattice.protocol.cluster.RevocationBucket;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.runtime.MetadataStore.Outcome;
import dev.lattice.runtime.MetadataStore.Versioned;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.client.StaticHostProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperMetadataStoreTest {
    @TempDir
    Path directory;

    @Test
    void appliesWriteOnlyToExpectedValue() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            BlockingMetadataStore store = ensemble.openStore();
            assertThat(store.readTable(SHARDS)).contains(Map.of());

            assertThat(store.compareAndSet(SHARDS, "0", createRecord(0), createRecord(1)))
                    .isEqualTo(Outcome.CONFLICT);
            assertThat(store.compareAndSet(SHARDS, "0", null, createRecord(2))).isEqualTo(Outcome.APPLIED);
            assertThat(store.compareAndSet(SHARDS, "0", null, createRecord(3))).isEqualTo(Outcome.CONFLICT);
            assertThat(store.compareAndSet(SHARDS, "0", createRecord(2), createRecord(4)))
                    .isEqualTo(Outcome.APPLIED);
            assertThat(store.compareAndSet(SHARDS, "0", createRecord(2), createRecord(5)))
                    .isEqualTo(Outcome.CONFLICT);

            assertThat(store.readTable(SHARDS)).contains(Map.of("0", new Versioned<>(createRecord(4), 1)));
            assertThatThrownBy(() -> store.compareAndSet(SHARDS, "a/b", null, createRecord(1)))
                    .hasMessageContaining("key='a/b'");
        }
    }

    /** Two writes compete for each existing record, so batches have conflicts, and the reads of absent records. */
    @Test
    void eachOfManySimultaneousWritesHasItsOwnOutcome() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            BlockingMetadataStore store = ensemble.openStore();
            List<String> keys =
                    IntStream.range(0, 200).mapToObj(Integer::toString).toList();
            List<String> existingKeys = keys.subList(0, 150);
            existingKeys.forEach(key -> store.compareAndSet(SHARDS, key, null, createRecord(0)));
            Map<String, List<Integer>> appliedEpochs = new ConcurrentHashMap<>();
            List<Outcome> outcomes = new CopyOnWriteArrayList<>();

            store.loop()
                    .execute(() -> keys.forEach(key -> {
                        for (int epoch : List.of(1, 2)) {
                            store.store().compareAndSet(SHARDS, key, createRecord(0), createRecord(epoch), outcome -> {
                                if (outcome == Outcome.APPLIED) {
                                    appliedEpochs
                                            .computeIfAbsent(key, unused -> new CopyOnWriteArrayList<>())
                                            .add(epoch);
                                }
                                outcomes.add(outcome);
                            });
                        }
                    }));
            TestEnsemble.waitUntil(() -> outcomes.size() == 2 * keys.size(), "every write has an outcome");

            assertThat(outcomes).doesNotContain(Outcome.UNKNOWN);
            assertThat(appliedEpochs).containsOnlyKeys(existingKeys);
            assertThat(store.readTable(SHARDS).orElseThrow())
                    .containsOnlyKeys(existingKeys)
                    .allSatisfy((key, record) -> assertThat(appliedEpochs.get(key))
                            .containsExactly((int) record.value().epoch()));
        }
    }

    @Test
    void reportsEarlierWriteToWatchBeforeOutcomeOfLaterOne() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            BlockingMetadataStore store = ensemble.openStore();
            var reportedVersion = new AtomicInteger(-1);
            store.loop()
                    .execute(() ->
                            store.store().watchTable(SHARDS, (key, record) -> reportedVersion.set(record.version())));
            TestEnsemble.waitUntil(() -> store.readTable(SHARDS).isPresent(), "the store has a session");
            var otherTable = new MetadataTable<>("other", ShardRecord.class);

            for (int version = 0; version < 50; version++) {
                ShardRecord previousRecord = version == 0 ? null : createRecord(1);
                var versionAtOutcome = new CompletableFuture<Integer>();
                store.loop().execute(() -> {
                    store.store().compareAndSet(SHARDS, "0", previousRecord, createRecord(1), outcome -> {});
                    store.store()
                            .compareAndSet(
                                    otherTable,
                                    "0",
                                    previousRecord,
                                    createRecord(1),
                                    outcome -> versionAtOutcome.complete(
                                            outcome == Outcome.APPLIED ? reportedVersion.get() : Integer.MAX_VALUE));
                });
                assertThat(versionAtOutcome.join()).isGreaterThanOrEqualTo(version);
            }
        }
    }

    @Test
    void continuesWatchAfterLeaderFailureAndTimesOutWithoutQuorum() {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum();
                var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            BlockingMetadataStore store = ensemble.openStore();
            admin.putRecord(SHARDS, "0", createRecord(1));
            List<Long> reportedEpochs = new CopyOnWriteArrayList<>();
            store.loop()
                    .execute(() -> store.store()
                            .watchTable(
                                    SHARDS,
                                    (key, record) ->
                                            reportedEpochs.add(record.value().epoch())));
            TestEnsemble.waitUntil(() -> reportedEpochs.contains(1L), "the existing record is reported");
            admin.putRecord(SHARDS, "0", createRecord(2));
            TestEnsemble.waitUntil(() -> reportedEpochs.contains(2L), "a change is reported");

            int leader = ensemble.findLeader();
            ensemble.stopMembers(leader);
            admin.putRecord(SHARDS, "0", createRecord(3));
            TestEnsemble.waitUntil(() -> reportedEpochs.contains(3L), "a change under the new leader is reported");
            assertThat(reportedEpochs).isSorted().startsWith(1L, 2L, 3L);

            ensemble.stopMembers((leader + 1) % 3);
            assertThat(store.compareAndSet(SHARDS, "1", null, createRecord(1))).isEqualTo(Outcome.UNKNOWN);
            assertThat(store.readTable(SHARDS)).isEmpty();
        }
    }

    /** Each report or reset makes a sequencer decode and merge a whole bucket on its event loop. */
    @Test
    void newSessionNeitherResetsNorReportsUnchangedRevocations() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum();
                var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            BlockingMetadataStore store = ensemble.openStore();
            var bucket = new RevocationBucket(List.of(new StoredRevocation("ann", "deal", 5, "dan")));
            List<String> events = new CopyOnWriteArrayList<>();
            admin.putRecord(MetadataTable.REVOCATIONS, "0", bucket);
            store.loop()
                    .execute(() -> store.store()
                            .watchTableWithResets(
                                    MetadataTable.REVOCATIONS,
                                    (key, record) -> events.add("report " + key),
                                    key -> events.add("reset " + key)));
            TestEnsemble.waitUntil(() -> events.contains("report 0"), "the existing bucket is reported");

            ensemble.stopMembers(0);
            ensemble.startMembers(0);
            TestEnsemble.waitUntil(
                    () -> store.compareAndSet(MetadataTable.REVOCATIONS, "1", null, bucket) != Outcome.UNKNOWN,
                    "the store has a new session");
            TestEnsemble.waitUntil(() -> events.contains("report 1"), "the new bucket is reported");
            // Pending reports precede the result of a later read.
            TestEnsemble.waitUntil(() -> store.readTable(SHARDS).isPresent(), "the store answers");

            assertThat(events).containsExactly("report 0", "report 1");
        }
    }

    @Test
    void refusesWriteAndReportsRecordsAfterVersionIsReused() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum();
                var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            BlockingMetadataStore store = ensemble.openStore();
            Map<String, Long> reportedEpochs = new ConcurrentHashMap<>();
            store.loop()
                    .execute(() -> store.store()
                            .watchTable(
                                    SHARDS,
                                    (key, record) -> reportedEpochs.put(
                                            key, record.value().epoch())));
            admin.putRecord(SHARDS, "reused", createRecord(1));
            admin.putRecord(SHARDS, "older", createRecord(1));
            Runnable rollBack = ensemble.takeSnapshot(0);
            admin.putRecord(SHARDS, "older", createRecord(2));
            TestEnsemble.waitUntil(
                    () -> store.compareAndSet(SHARDS, "reused", createRecord(1), createRecord(2)) != Outcome.UNKNOWN,
                    "the store has a session");
            TestEnsemble.waitUntil(
                    () -> reportedEpochs.equals(Map.of("reused", 2L, "older", 2L)), "the writes are reported");

            rollBack.run();
            assertThat(admin.readTable(SHARDS)).containsEntry("reused", new Versioned<>(createRecord(1), 0));
            admin.putRecord(SHARDS, "reused", createRecord(3));

            TestEnsemble.waitUntil(
                    () -> store.compareAndSet(SHARDS, "reused", createRecord(2), createRecord(4)) != Outcome.UNKNOWN,
                    "the store has a new session");
            assertThat(admin.readTable(SHARDS)).containsEntry("reused", new Versioned<>(createRecord(3), 1));
            TestEnsemble.waitUntil(
                    () -> reportedEpochs.equals(Map.of("reused", 3L, "older", 1L)), "the current records are reported");
        }
    }

    @Test
    void repeatsRevocationWhoseReadHasTimedOut() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum();
                var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            ensemble.stopMembers(0);
            var stored = CompletableFuture.runAsync(
                    () -> admin.storeRevocation(new StoredRevocation("ann", "deal", 5, "dan")));
            // This read starts later than the first one of the revocation, and has the same timeout.
            assertThat(ensemble.openStore().readTable(SHARDS)).isEmpty();
            ensemble.startMembers(0);

            stored.join();

            assertThat(admin.readTable(MetadataTable.REVOCATIONS)).hasSize(1);
        }
    }

    @Test
    void sessionNeverReconnects() {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        var provider = new SingleConnectionHostProvider(new StaticHostProvider(List.of(address)));
        assertThat(provider.next(0).isUnresolved()).isFalse();

        provider.onConnected();

        assertThat(provider.next(0).isUnresolved()).isTrue();
    }

    @Test
    void createsClusterOnceSequencersHaveRegistered() {
        try (var ensemble = new TestEnsemble(directory, 3, null);
                var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            ensemble.startMembers(0, 1);
            assertThatThrownBy(() -> admin.createCluster(2, 256, Duration.ZERO))
                    .hasMessageContaining(
                            ensemble.getEnsemble().members().get(2).toString());
            ensemble.startMembers(2);
            assertThat(ensemble.fetchReport(0).hasEmptyDisk()).isTrue();

            var created = CompletableFuture.supplyAsync(() -> admin.createCluster(2, 256, TestEnsemble.TIMEOUT));
            ensemble.writeNode("a");
            ensemble.writeNode("b");

            assertThat(created.join()).isTrue();
            assertThat(admin.readTable(SHARDS).values())
                    .hasSize(256)
                    .allSatisfy(shard -> assertThat(shard.value().replicas()).containsExactlyInAnyOrder("a", "b"));
            assertThat(admin.createCluster(2, 256, TestEnsemble.TIMEOUT)).isFalse();
        }
    }

    @Test
    void readsTableWhoseRecordsTogetherExceedOneMegabyte() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            BlockingMetadataStore store = ensemble.openStore();
            var record = new RestoreRecord("x".repeat(100_000), false);
            for (int index = 0; index < 20; index++) {
                assertThat(store.compareAndSet(MetadataTable.RESTORES, "key-" + index, null, record))
                        .isEqualTo(Outcome.APPLIED);
            }

            assertThat(store.readTable(MetadataTable.RESTORES).map(Map::size)).contains(20);
        }
    }

    @Test
    void boundsDatabaseDirectoryWhileOneRecordIsRewritten() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum();
                var admin = new ClusterAdmin(ensemble.getEnsemble())) {
            for (int index = 0; index < 300; index++) {
                admin.putRecord(MetadataTable.RESTORES, "key", new RestoreRecord(index + "x".repeat(512 << 10), false));
            }
            ensemble.stopMembers(0);

            assertThat(FileUtils.sizeOfDirectory(directory.toFile())).isLessThan(80L << 20);
            ensemble.startMembers(0);
            ensemble.waitUntilReady();
            assertThat(admin.readTable(MetadataTable.RESTORES).values())
                    .extracting(Versioned::value)
                    .containsExactly(new RestoreRecord(299 + "x".repeat(512 << 10), false));
        }
    }

    @Test
    void readsOneRecordOrItsAbsence() {
        try (var ensemble = new TestEnsemble(directory, 1, null).createQuorum()) {
            BlockingMetadataStore store = ensemble.openStore();
            assertThat(readRecord(store, "0")).contains(Map.of());

            store.compareAndSet(SHARDS, "0", null, createRecord(1));
            store.compareAndSet(SHARDS, "1", null, createRecord(2));

            assertThat(readRecord(store, "0")).contains(Map.of("0", new Versioned<>(createRecord(1), 0)));
        }
    }

    private static ShardRecord createRecord(long epoch) {
        return new ShardRecord(0, epoch, "a", List.of("a", "b", "c"), List.of(), 0);
    }

    private static Optional<Map<String, Versioned<ShardRecord>>> readRecord(BlockingMetadataStore store, String key) {
        return store.awaitCallback(callback -> store.store().readRecord(SHARDS, key, callback));
    }
}
