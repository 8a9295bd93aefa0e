package dev.lattice.coordination.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.NodeRecord;
import dev.lattice.runtime.MetadataStore.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.ServerMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restarted member copies the leader's database while that changes. */
class DatabaseCopyTest {
    private static final int WRITER_COUNT = 64;
    private static final int LARGE_RECORD_COUNT = 50;

    /** Makes the copy take long enough for several writes. */
    private static final String PADDING = "x".repeat(100_000);

    @TempDir
    Path directory;

    @Test
    void copyUnderLoadHasLeadersDigest() throws IOException {
        try (var ensemble = new TestEnsemble(directory, 3, null).createQuorum()) {
            int follower = (ensemble.findLeader() + 1) % 3;
            ensemble.stopMembers(follower);
            BlockingMetadataStore store = ensemble.openStore();
            for (int index = 0; index < LARGE_RECORD_COUNT; index++) {
                store.compareAndSet(
                        MetadataTable.NODES, "large-" + index, null, new NodeRecord("node", PADDING, "", 0, -1));
            }
            long mismatchCount = countDigestMismatches();
            var isStopped = new AtomicBoolean();
            List<CompletableFuture<Void>> writers = IntStream.range(0, WRITER_COUNT)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> writeUntilStopped(store, "small-" + index, isStopped),
                            task -> new Thread(task).start()))
                    .toList();

            ensemble.startMembers(follower);
            ensemble.waitUntilReady();
            isStopped.set(true);
            writers.forEach(CompletableFuture::join);

            // The read follows a write, at which the member compares its whole tree with the leader's.
            assertThat(ensemble.readNodeIds(follower)).isEqualTo(ensemble.readNodeIds(ensemble.findLeader()));
            ensemble.stopMembers(follower);
            try (var disk = new MemberDisk(ensemble.getDataDirectory(follower))) {
                assertThat(disk.recoverDatabase()).isNotNull();
            }
            assertThat(countDigestMismatches()).isEqualTo(mismatchCount);
        }
    }

    /** Alternates between a change of one record and the creation of another. */
    private static void writeUntilStopped(BlockingMetadataStore store, String key, AtomicBoolean isStopped) {
        NodeRecord storedRecord = null;
        for (int index = 0; !isStopped.get(); index++) {
            var record = new NodeRecord("node", "", "", index, -1);
            if (store.compareAndSet(MetadataTable.NODES, key, storedRecord, record) == Outcome.APPLIED) {
                storedRecord = record;
            }
            store.compareAndSet(MetadataTable.NODES, key + "-" + index, null, record);
        }
    }

    private static long countDigestMismatches() {
        return ServerMetrics.getMetrics().DIGEST_MISMATCHES_COUNT.get();
    }
}
