package dev.lattice.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lattice.log.harness.LogCluster;
import dev.lattice.log.harness.TestNode;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.cluster.MetadataTable;
import dev.lattice.protocol.cluster.ShardRecord;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Copies of a shard with a key that its sources cannot read. */
class CopyGapsTest {
    private static final byte[] START_KEY = EntryApplier.createKeyPrefix(0);
    private static final byte[] END_KEY = EntryApplier.createKeyPrefix(1);

    private final LogCluster cluster = LogCluster.startCluster(4, 1, LogCluster.COMPACTING);
    private final List<TestNode> nodes = cluster.getNodes();
    private final List<KeyValueReader.KeyValue> values = new ArrayList<>();

    @BeforeEach
    void commitEntriesThatOnlyCopyCanTransfer() {
        commitAndCompactEntries();
        getStore(0).scanRange(START_KEY, END_KEY, values::add);
    }

    @Test
    void emptyReplicaGetsEveryReadableValueAndReportsGapAsCorruption() {
        damageReplicas(0, 1, 2);
        nodes.get(2).eraseDisk();
        nodes.get(2).start();

        cluster.waitUntil("the copy", () -> nodes.get(2).getCount("copies") > 0);

        assertOnlyDamagedKeyIsUnreadable(2);
        assertThat(nodes.get(2).getLog().getHealth().unverifiedShards()).containsExactly(0);
    }

    @Test
    void damageIsUnrepairableOnlyOnceEveryPeerHasAnswered() {
        nodes.get(2).kill();
        damageReplicas(0, 1);
        assertThat(nodes.get(0).getLog().getHealth().unrepairableShards()).isEmpty();

        nodes.get(2).getDisk().corruptValue(getDamagedKey());
        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(nodes.get(0).getLog().getHealth().unrepairableShards()).containsExactly(0);
        assertThat(nodes.get(0).getLog().getHealth().unverifiedShards()).containsExactly(0);
    }

    /** The two replicas with gaps would be a quorum, and leave the only intact one behind their retained entries. */
    @Test
    void memberAcceptsNoGapWhileAnotherMemberIsDown() {
        nodes.get(2).getLog().reportCorruption(0);
        cluster.waitUntil("the start of the copy", () -> StoreFormat.readCopyCursor(getStore(2), 0) != null);
        nodes.get(0).kill();
        cluster.startLoad(Duration.ofMillis(200));
        damageReplicas(1);
        cluster.stopLoad();
        assertThat(getStore(2).hasLostKeys(START_KEY, END_KEY)).isFalse();

        nodes.get(0).start();
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(nodes).allMatch(TestNode::isVerified);
        cluster.assertReplicasConverge();
    }

    /** Node 0 is intact. It reaches the empty replica, which therefore sees every member, but not the damaged one. */
    @Test
    void memberCopiesNoGapWhileIntactMemberIsCutOffFromOwner() {
        cluster.setPlan(0, nodes.get(1), nodes.subList(0, 3));
        cluster.waitUntil("the handover", cluster::isSettled);
        nodes.get(2).eraseDisk();
        cluster.partitionNodes(nodes.get(0), nodes.get(1));
        nodes.get(1).getDisk().corruptValue(getDamagedKey());
        cluster.runFor(Duration.ofSeconds(2));

        nodes.get(2).start();
        cluster.startLoad(Duration.ofMillis(200));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(getStore(2).hasLostKeys(START_KEY, END_KEY)).isFalse();
        cluster.getNetwork().healPartitions();
        cluster.assertReplicasConverge();
    }

    /** At level 4 the source may be of release 0.4.0, which sends its gaps whether or not the third replica is intact. */
    @ParameterizedTest
    @CsvSource({"4, false", "5, true"})
    void memberReliesOnSourceToWithholdGapsOnlyFromLevel5(int featureLevel, boolean copiesGap) {
        damageReplicas(0, 1, 2);
        nodes.get(2).eraseDisk();
        cluster.getCoordinator()
                .putRecord(MetadataTable.CLUSTER, ClusterConfig.KEY, new ClusterConfig(7, 1, featureLevel));
        cluster.partitionNodes(nodes.get(1), nodes.get(2));

        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(getStore(2).hasLostKeys(START_KEY, END_KEY)).isEqualTo(copiesGap);
    }

    /** Node 0 has the damaged key in its log only, followed by an entry that node 1 has replaced. Node 2 is outdated. */
    @Test
    void restartedReplicaWithReplacedSuffixNeedsNoCopyFromDamagedOwner() {
        nodes.get(2).kill();
        commitAndCompactEntries();
        cluster.commitEntries(0, 2);
        cluster.isolateNode(nodes.get(0));
        assertThat(nodes.get(0).getUser().tryAppend(0, 20)).isPresent();
        cluster.runFor(Duration.ofMillis(20));
        restartFirstNodeBesideDamagedOwner();

        assertThat(nodes.get(0).getLog().getCommitIndex(0))
                .isEqualTo(nodes.get(1).getLog().getCommitIndex(0));
        cluster.assertReplicasConverge();
    }

    /** As above, but the replaced entry begins an epoch, so the reply has no checksum of the owner's applied position. */
    @Test
    @ExpectedToFail(
            value = "JH9: a reply has only the checksums of the replica's last epoch",
            withExceptions = AssertionFailedError.class)
    void restartedReplicaWithReplacedEpochNeedsNoCopyFromDamagedOwner() {
        nodes.get(2).kill();
        commitAndCompactEntries();
        cluster.commitEntries(0, 2);
        ShardRecord record = cluster.getRecord(0);
        long nextEpoch = record.epoch() + 1;
        cluster.getNetwork().delayRoute(nodes.get(0).getNodeId(), nodes.get(1).getNodeId(), Duration.ofMillis(50));
        cluster.getCoordinator()
                .putRecord(
                        MetadataTable.SHARDS,
                        "0",
                        new ShardRecord(0, nextEpoch, record.owner(), record.replicas(), List.of(), 0));
        cluster.waitUntil(
                "the first entry of the epoch",
                () -> nodes.get(0)
                                .readDisk()
                                .replicas()
                                .get(0)
                                .tail()
                                .getLastPosition()
                                .epoch()
                        == nextEpoch);
        cluster.isolateNode(nodes.get(0));
        cluster.getNetwork().resetConnections(nodes.get(0).getNodeId(), 1);
        restartFirstNodeBesideDamagedOwner();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.findOwner(0).isPresent())
                .as("an owner with a quorum")
                .isTrue();
    }

    @Test
    void copyThatIsInterruptedAfterGapKeepsIt() {
        damageReplicas(0, 1, 2);
        nodes.get(2).eraseDisk();
        nodes.get(2).start();
        cluster.waitUntil("the gap", () -> getStore(2).hasLostKeys(START_KEY, END_KEY));
        assertThat(StoreFormat.readCopyCursor(getStore(2), 0)).isNotNull();

        nodes.get(2).kill();
        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(30));

        assertOnlyDamagedKeyIsUnreadable(2);
    }

    @Test
    void replacedReplicaIsKeptWhileOneSuccessorHasGap() {
        nodes.get(2).kill();
        damageReplicas(0, 1);
        cluster.setPlan(0, nodes.get(0), List.of(nodes.get(0), nodes.get(1), nodes.get(3)));
        cluster.waitUntil(
                "the move",
                () -> cluster.getRecord(0).replicas().contains(nodes.get(3).getNodeId()));
        assertOnlyDamagedKeyIsUnreadable(3);
        nodes.get(2).start();
        cluster.waitUntil("the deletion", () -> getStore(2).get(getDamagedKey()) == null);

        for (int nodeIndex : List.of(0, 1, 3)) {
            assertThat(getStore(nodeIndex).get(getDamagedKey()))
                    .isEqualTo(values.get(10).value());
        }
    }

    @Test
    void outdatedReplicaKeepsOnlyReadableValue() {
        nodes.get(2).kill();
        commitAndCompactEntries();
        damageReplicas(0, 1);

        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(getStore(2).get(getDamagedKey())).isNotNull();
    }

    @Test
    void outdatedReplicaCatchesUp() {
        nodes.get(2).kill();
        commitAndCompactEntries();
        long commitIndex = nodes.get(0).getLog().getCommitIndex(0);
        damageReplicas(0, 1);

        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(nodes.get(2).getLog().getCommitIndex(0)).isGreaterThanOrEqualTo(commitIndex);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaBehindRetainedEntriesRepairsUnchangedKey(boolean isReplaced) {
        nodes.get(2).kill();
        cluster.setPlan(0, nodes.get(1), nodes.subList(0, 3));
        commitAndCompactEntries();
        damageReplicas(0, 1);
        if (isReplaced) {
            replaceThirdReplica();
        }
        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(getStore(0).get(getDamagedKey())).isEqualTo(values.get(10).value());
        // The harness serves no epoch that it has begun with a damaged store.
        List<TestNode> replicas = List.of(nodes.get(0), nodes.get(1), nodes.get(isReplaced ? 3 : 2));
        cluster.setPlan(0, replicas.get(2), replicas);
        cluster.assertReplicasConverge();
        assertThat(nodes.get(2).readStoredEntries(0).isEmpty()).isEqualTo(isReplaced);
    }

    /** The outdated replica lacks the damaged key, which must not become absent. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaBehindRetainedEntriesRepairsNoKeyThatHasChangedSince(boolean isReplaced) {
        damageKeyThatThirdReplicaLacks();
        if (isReplaced) {
            replaceThirdReplica();
        }
        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(60));

        assertOnlyDamagedKeyIsUnreadable(0);
        assertOnlyDamagedKeyIsUnreadable(1);
        assertThat(nodes.get(2).readStoredEntries(0)).hasSize(1000);
    }

    @Test
    @ExpectedToFail(
            value = "A replica that is behind the retained log does not copy a shard with gaps",
            withExceptions = AssertionError.class)
    void outdatedReplicaCatchesUpAlthoughUnreadableKeyHasChanged() {
        damageKeyThatThirdReplicaLacks();
        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(nodes.get(2).getLog().getCommitIndex(0)).isGreaterThan(2000);
    }

    @Test
    void replicaWithoutAppliedPositionKeepsOnlyReadableValue() {
        nodes.get(2).kill();
        nodes.get(2).getDisk().corruptValue(new byte[] {'p', 0, 0});
        damageReplicas(0, 1);

        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(getStore(2).get(getDamagedKey())).isNotNull();
    }

    private void restartFirstNodeBesideDamagedOwner() {
        nodes.get(0).kill();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(nodes.get(0).readStoredEntries(0))
                .hasSizeLessThan(nodes.get(1).readStoredEntries(0).size());
        values.clear();
        getStore(1).scanRange(START_KEY, END_KEY, values::add);
        Collections.rotate(values, 11);
        damageReplicas(1);
        cluster.getNetwork().healPartitions();
        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getRecord(0).owner()).isEqualTo(nodes.get(1).getNodeId());

        nodes.get(0).start();
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void damageKeyThatThirdReplicaLacks() {
        nodes.get(2).kill();
        commitAndCompactEntries();
        values.clear();
        getStore(0).scanRange(START_KEY, END_KEY, values::add);
        // The last value of the third replica then directly precedes the damaged one.
        Collections.rotate(values, -990);
        damageReplicas(0, 1);
    }

    private void replaceThirdReplica() {
        cluster.setPlan(0, nodes.get(0), List.of(nodes.get(0), nodes.get(1), nodes.get(3)));
        cluster.waitUntil(
                "the move",
                () -> cluster.getRecord(0).replicas().contains(nodes.get(3).getNodeId()));
    }

    private void commitAndCompactEntries() {
        cluster.commitEntries(0, 1000);
        cluster.runFor(Duration.ofNanos(2 * LogCluster.COMPACTING.retentionNanos()));
    }

    private void damageReplicas(int... nodeIndexes) {
        for (int nodeIndex : nodeIndexes) {
            nodes.get(nodeIndex).getDisk().corruptValue(getDamagedKey());
            nodes.get(nodeIndex).getLog().reportCorruption(0);
        }
        cluster.runFor(Duration.ofSeconds(20));
    }

    private void assertOnlyDamagedKeyIsUnreadable(int nodeIndex) {
        KeyValueStore store = getStore(nodeIndex);
        assertThatThrownBy(() -> store.get(getDamagedKey())).isInstanceOf(StorageException.class);
        values.stream()
                .filter(value -> !Arrays.equals(value.key(), getDamagedKey()))
                .forEach(value -> assertThat(store.get(value.key())).isEqualTo(value.value()));
    }

    private byte[] getDamagedKey() {
        return values.get(10).key();
    }

    private KeyValueStore getStore(int nodeIndex) {
        return nodes.get(nodeIndex).getDisk().getStore();
    }
}
