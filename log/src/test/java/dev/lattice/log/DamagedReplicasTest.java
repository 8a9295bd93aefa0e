package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bad blocks that a copy meets, or that a store knows of at its start. */
class DamagedReplicasTest {
    private final LogCluster cluster = LogCluster.startCluster(3, 1, LogCluster.COMPACTING);
    private final List<TestNode> nodes = cluster.getNodes();

    @BeforeEach
    void commitEntriesThatOnlyCopyCanTransfer() {
        cluster.commitEntries(0, 1000);
        cluster.runFor(Duration.ofNanos(2 * LogCluster.COMPACTING.retentionNanos()));
    }

    @Test
    void noReplicaIsDiscardedAndShardStaysServedAcrossRestarts() {
        long commitIndex = nodes.get(0).getLog().getCommitIndex(0);
        nodes.forEach(node -> restartWithBadBlock(node, false));

        nodes.get(0).getLog().reportCorruption(0);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(nodes.get(0).getCount("copy.bytes")).isPositive();
        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.getLog().getCommitIndex(0)).isGreaterThanOrEqualTo(commitIndex));
        nodes.get(0).kill();
        nodes.get(0).start();
        assertShardStaysServed();
        nodes.forEach(TestNode::kill);
        nodes.forEach(TestNode::start);
        assertShardStaysServed();
    }

    @Test
    void soleSurvivorServesAlthoughItsCopiesFail() {
        restartWithBadBlock(nodes.get(0), false);
        nodes.get(1).eraseDisk();
        nodes.get(2).eraseDisk();
        cluster.forceRecovery(0);

        nodes.forEach(TestNode::start);

        assertShardStaysServed();
    }

    @Test
    void replicaWithLostKeysIsRepairedWithoutAnyRead() {
        restartWithBadBlock(nodes.get(1), true);

        cluster.assertReplicasConverge();
        assertThat(nodes.get(1).getCount("copies")).isOne();
    }

    @Test
    void keysThatRunningStoreLosesAreRepairedWithoutAnyRead() {
        byte[] key = EntryApplier.createKeyPrefix(0);
        nodes.get(1)
                .getDisk()
                .getStore()
                .write(
                        new WriteBatch()
                                .markLost(key, LostRanges.Range.fromKey(key).endKey()),
                        true);

        cluster.runFor(Duration.ofSeconds(10));

        assertThat(nodes.get(1).getCount("copies")).isOne();
    }

    @Test
    void replicaThatCannotBeRepairedInPlaceCopiesShardFromIntactPeer() {
        TestNode node = nodes.get(1);
        restartWithBadBlock(node, false);
        cluster.isolateNode(node);
        node.getLog().reportCorruption(0);
        cluster.runFor(Duration.ofSeconds(10));

        cluster.getNetwork().healPartitions();
        cluster.runFor(Duration.ofSeconds(40));

        assertThat(node.getCount("copies")).isPositive();
    }

    @Test
    void shardStaysServedIfEachKeyIsReadableOnTwoReplicas() {
        nodes.forEach(node -> restartWithBadBlock(node, false));

        nodes.get(0).getLog().reportCorruption(0);

        assertShardStaysServed();
        assertThat(nodes.get(0).getLog().getHealth().unverifiedShards()).containsExactly(0);
    }

    @Test
    void emptyReplicaCopiesShardWhoseOtherReplicasStayDamaged() {
        restartWithBadBlock(nodes.get(0), false);
        restartWithBadBlock(nodes.get(1), false);
        nodes.get(2).eraseDisk();
        nodes.get(2).start();

        cluster.runFor(Duration.ofSeconds(60));

        assertThat(nodes.get(2).getLog().getCommitIndex(0)).isPositive();
    }

    @Test
    void shardWithBadBlockOnEachReplicaStaysServedAfterSimultaneousReports() {
        nodes.forEach(node -> restartWithBadBlock(node, false));

        nodes.forEach(node -> node.getLog().reportCorruption(0));

        cluster.runFor(Duration.ofSeconds(1));
        cluster.commitEntries(0, 1);
    }

    /** A salvage does not know the shard count, and every read searches the lost ranges. */
    @Test
    void startDropsLostKeysOfShardsThatDoNotExist() {
        TestNode node = nodes.get(1);
        node.kill();
        var batch = new WriteBatch();
        List<byte[]> keys = StoreFormat.listPositionAndCursorKeys();
        Stream.concat(keys.stream().limit(6), keys.stream().skip(keys.size() - 2))
                .forEach(
                        key -> batch.markLost(key, LostRanges.Range.fromKey(key).endKey()));
        node.getDisk().getStore().write(batch, true);

        node.start();

        cluster.assertReplicasConverge();
        assertThat(node.getCount("copies")).isOne();
        assertThat(node.getDisk().getStore().hasLostKeys(new byte[0], LostRanges.createKey()))
                .isFalse();
    }

    private void assertShardStaysServed() {
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.isServed(0)).isTrue();
        cluster.commitEntries(0, 1);
    }

    private void restartWithBadBlock(TestNode node, boolean isKnown) {
        node.kill();
        KeyValueStore store = node.getDisk().getStore();
        List<byte[]> keys = new ArrayList<>();
        store.scanRange(
                EntryApplier.createKeyPrefix(0), EntryApplier.createKeyPrefix(1), value -> keys.add(value.key()));
        byte[] badKey = keys.get(keys.size() - 1 - nodes.indexOf(node));
        node.replaceStorage(
                node.getDisk().getJournal(), new DamagedStore(store, store, badKey, new AtomicBoolean(isKnown)));
        node.start();
        cluster.runFor(Duration.ofSeconds(15));
    }

    /** Its snapshots, from which peers copy, cannot scan {@code badKey}. {@code reader} is {@code store} or a snapshot of it. */
    private record DamagedStore(KeyValueStore store, KeyValueReader reader, byte[] badKey, AtomicBoolean isKnown)
            implements KeyValueStore, KeyValueStore.Snapshot {
        @Override
        public boolean hasLostKeys(byte[] startKey, byte[] endKey) {
            return isKnown.get();
        }

        @Override
        public Snapshot openSnapshot() {
            return new DamagedStore(store, store.openSnapshot(), badKey, isKnown);
        }

        @Override
        public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
            reader.scanRange(startKey, endKey, value -> {
                if (reader != store && Arrays.equals(value.key(), badKey)) {
                    throw new StorageException("Bad block", true, null);
                }
                return visitor.test(value);
            });
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return reader.get(key);
        }

        @Override
        public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
            return reader.findLast(startKey, endKey);
        }

        @Override
        public void write(WriteBatch batch, boolean sync) {
            store.write(batch, sync);
            if (new LostRanges(List.of(LostRanges.Range.fromKey(badKey)))
                    .applyBatch(batch)
                    .ranges()
                    .isEmpty()) {
                isKnown.set(false);
            }
        }

        @Override
        public void compactRange(byte[] startKey, byte[] endKey) {}

        @Override
        public void close() {
            ((Snapshot) reader).close();
        }
    }
}
