package dev.lattice.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.log.rocksdb.RocksDbStore;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
            assertThat(StorePurger.compactNextRange(store)).isEmpty();
            store.write(new WriteBatch().delete(batchKey), true);
            assertThat(containsSecret()).isTrue();

            assertThat(StorePurger.compactNextRange(store)).isPresent();

            assertThat(store.get(createStateKey(2))).containsExactly(42);
        }
        assertThat(containsSecret()).isFalse();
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

    private static boolean hasPendingPurge(TestNode node) {
        List<PendingPurge> purges = new ArrayList<>();
        StoreFormat.visitPendingPurges(node.getDisk().getStore(), purges::add);
        return !purges.isEmpty();
    }

    private static byte[] createStateKey(int suffix) {
        return new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(SHARD))
                .writeByte(suffix)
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
