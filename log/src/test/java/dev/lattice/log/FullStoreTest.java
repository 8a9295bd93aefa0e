package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The store refuses writes although the journal has room, as RocksDB does for a while after space is added. */
class FullStoreTest {
    private final LogCluster cluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);
    private final TestNode node = cluster.getNode(1);
    private boolean isStoreFull;

    @Test
    void journalDoesNotGrowWhileStoreIsFull() {
        KeyValueStore store = node.getDisk().getStore();
        node.kill();
        node.replaceStorage(node.getDisk().getJournal(), (KeyValueStore) Proxy.newProxyInstance(
                KeyValueStore.class.getClassLoader(),
                new Class<?>[] {KeyValueStore.class},
                (proxy, method, arguments) -> {
                    if (isStoreFull && method.getName().equals("write")) {
                        throw new StorageException("No space left", false, null);
                    }
                    return method.invoke(store, arguments);
                }));
        node.start();
        cluster.runFor(Duration.ofSeconds(10));
        isStoreFull = true;
        cluster.commitEntries(0, 100);
        cluster.runFor(Duration.ofSeconds(30));
        long initialBytes = measureJournalBytes();

        cluster.runFor(Duration.ofMinutes(2));

        assertThat(measureJournalBytes()).isLessThan(2 * initialBytes);
        isStoreFull = false;
        cluster.assertReplicasConverge();
    }

    private long measureJournalBytes() {
        long[] byteCount = {0};
        node.getDisk().getJournal().replayRecords((recordNumber, record) -> byteCount[0] += record.length);
        return byteCount[0];
    }
}
