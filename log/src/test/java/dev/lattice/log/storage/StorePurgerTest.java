package dev.lattice.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorePurgerTest {
    private static final int SHARD = 3;

    /** Random bytes do not compress, so they appear verbatim in every file that holds them. */
    private final byte[] secret = new byte[4096];

    @TempDir
    private Path directory;

    @BeforeEach
    void createSecret() {
        new SplittableRandom(1).nextBytes(secret);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesDeletedRangeFromFilesOnceItsEntriesExpire(boolean isInTableFile) throws IOException {
        byte[] batchKey = StoreFormat.createBatchKey(SHARD, 7);
        try (var store = RocksDbStore.open(directory.resolve("store"))) {
            store.write(
                    new WriteBatch()
                            .put(createStateKey(1), secret)
                            .put(batchKey, secret)
                            .put(createStateKey(2), new byte[] {42}),
                    true);
            if (isInTableFile) {
                store.compactRange(new byte[] {0}, new byte[] {-1});
            }
            var deletion = new WriteBatch().deleteRange(createStateKey(1), createStateKey(2));
            StorePurger.recordDeletedRanges(deletion, SHARD, 8);
            store.write(deletion, true);
            assertThat(runPlan(store).purges()).isEmpty();
            store.write(new WriteBatch().delete(batchKey), true);
            assertThat(containsSecret()).isTrue();

            assertThat(runPlan(store).purges()).hasSize(1);

            assertThat(store.get(createStateKey(2))).containsExactly(42);
        }
        assertThat(containsSecret()).isFalse();
    }

    @Test
    void purgesThousandsOfRangesWithOneCompactionAndKeepsThoseWithRetainedEntries() throws IOException {
        try (var store = RocksDbStore.open(directory.resolve("store"))) {
            var documents = new WriteBatch();
            var deletions = new WriteBatch();
            for (int index = 0; index < 4000; index += 2) {
                documents.put(createStateKey(index), secret).put(createStateKey(index + 1), new byte[] {42});
                deletions.deleteRange(createStateKey(index), createStateKey(index + 1));
            }
            StorePurger.recordDeletedRanges(deletions, SHARD, 8);
            var laterDeletion = new WriteBatch().deleteRange(createStateKey(5000), createStateKey(5001));
            StorePurger.recordDeletedRanges(laterDeletion, SHARD, 9);
            store.write(documents.put(StoreFormat.createBatchKey(SHARD, 9), new byte[] {1}), true);
            store.write(deletions, false);
            store.write(laterDeletion, true);
            assertThat(containsSecret()).isTrue();

            PurgePlan plan = runPlan(store);

            assertThat(plan.purges()).hasSize(2000);
            assertThat(plan.compactions()).hasSize(1);
            assertThat(listPendingPurges(store))
                    .extracting(PendingPurge::lastIndex)
                    .containsExactly(9L);
            assertThat(store.get(createStateKey(3999))).containsExactly(42);
        }
        assertThat(containsSecret()).isFalse();
    }

    /** Each state key stands for 1 MiB. */
    @ParameterizedTest
    @CsvSource({"1, 8", "100, 7", "200, 20"})
    void mergesNearbyRangesIntoBoundedCompactionsThatCoverEveryRange(int keyDistance, int expectedCount) {
        KeyValueStore store = createStoreWithMebibytePerKey();
        var deletions = new WriteBatch();
        for (int index = 0; index < 4000; index += keyDistance) {
            StoreFormat.putPendingPurge(
                    deletions, new PendingPurge(SHARD, 0, createStateKey(index), createStateKey(index + 1)));
        }
        store.write(deletions, true);

        PurgePlan plan = PurgePlan.createPlan(store);

        assertThat(plan.compactions())
                .hasSize(expectedCount)
                .allMatch(range ->
                        store.estimateBytes(range.startKey(), range.endKey()) <= PurgePlan.MAX_COMPACTION_BYTES);
        assertThat(plan.purges())
                .hasSize(4000 / keyDistance)
                .allMatch(purge -> plan.compactions().stream()
                        .anyMatch(range -> Arrays.compareUnsigned(range.startKey(), purge.startKey()) <= 0
                                && Arrays.compareUnsigned(purge.endKey(), range.endKey()) <= 0));
    }

    @Test
    void nodePurgesReplicaThatWasReplacedByCopy() {
        LogCluster cluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);
        TestNode follower = cluster.getNode(2);
        follower.kill();
        cluster.commitEntries(0, 100);
        cluster.runFor(Duration.ofSeconds(10));
        follower.start();
        cluster.waitUntil("a pending purge", () -> hasPendingPurge(follower));

        cluster.runFor(Duration.ofSeconds(40));

        assertThat(hasPendingPurge(follower)).isFalse();
    }

    private static PurgePlan runPlan(KeyValueStore store) {
        PurgePlan plan = PurgePlan.createPlan(store);
        plan.compactions().forEach(range -> store.compactRange(range.startKey(), range.endKey()));
        store.write(plan.createCompletionBatch(shard -> true), false);
        return plan;
    }

    private static KeyValueStore createStoreWithMebibytePerKey() {
        KeyValueStore store = new SimulatedDisk(new Simulation(1)).getStore();
        return (KeyValueStore) Proxy.newProxyInstance(
                KeyValueStore.class.getClassLoader(),
                new Class<?>[] {KeyValueStore.class},
                (proxy, method, arguments) -> method.getName().equals("estimateBytes")
                        ? (Object) ((parseSuffix((byte[]) arguments[1]) - parseSuffix((byte[]) arguments[0])) << 20)
                        : method.invoke(store, arguments));
    }

    private static long parseSuffix(byte[] stateKey) {
        return ByteBuffer.wrap(stateKey).getInt(stateKey.length - Integer.BYTES);
    }

    private static boolean hasPendingPurge(TestNode node) {
        return !listPendingPurges(node.getDisk().getStore()).isEmpty();
    }

    private static List<PendingPurge> listPendingPurges(KeyValueStore store) {
        List<PendingPurge> purges = new ArrayList<>();
        StoreFormat.visitPendingPurges(store, purges::add);
        return purges;
    }

    private static byte[] createStateKey(int suffix) {
        return new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(SHARD))
                .writeInt32(suffix)
                .toByteArray();
    }

    private boolean containsSecret() throws IOException {
        String excerpt = new String(secret, 2000, 32, StandardCharsets.ISO_8859_1);
        try (var files = Files.newDirectoryStream(directory.resolve("store"))) {
            for (Path file : files) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(excerpt)) {
                    return true;
                }
            }
        }
        return false;
    }
}
