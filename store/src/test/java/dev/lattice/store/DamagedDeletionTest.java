package dev.lattice.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;
import dev.lattice.testkit.SimulatedDisk;
import dev.lattice.testkit.Simulation;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup omits the documents in the range that {@link PartitionReader} reports. */
class DamagedDeletionTest {
    private final KeyValueStore store = new SimulatedDisk(new Simulation(1)).getStore();
    private final DocumentApplier applier = new DocumentApplier();

    @ParameterizedTest
    @ValueSource(strings = {"contract-04", "contract-1", "contract-21", "deal"})
    void tombstoneIsOutsideDamageThatItsDocumentSharedWithAnother(String otherId) {
        var keys = new DocumentKeys(0, "contract-20");
        var otherKeys = new DocumentKeys(0, otherId);
        var batch = new WriteBatch();
        if (otherId.compareTo("contract-20") < 0) {
            batch.markLost(otherKeys.createSnapshotKey(1), keys.createHistoryKey(1));
        } else {
            batch.markLost(keys.createSnapshotKey(1), otherKeys.createHistoryKey(1));
        }
        var metadata = new DocumentMetadata(
                DocumentHead.ABSENT.applyRecord(new LogRecord.Creation("contract-20", 1, new byte[1])),
                SnapshotSchedule.INITIAL,
                0);
        store.write(batch.put(keys.createMetadataKey(), StoredFormat.encodeValue(metadata)), true);
        var deletion = new WriteBatch();
        applier.applyDespiteDamage(
                0, List.of(new LogEntry(1, 2, new LogRecord.Deletion("contract-20").encode())), store, deletion);
        store.write(deletion, true);

        KeyRange damage = new PartitionReader(store, applier)
                .scanUntilDamage(EntryApplier.createKeyPrefix(0), EntryApplier.createKeyPrefix(1), value -> true)
                .orElseThrow();

        assertThat(DocumentMetadata.load(store, keys).head().deleted()).isTrue();
        assertThat(containsKey(damage, keys.createMetadataKey())).isFalse();
        assertThat(containsKey(damage, otherKeys.createMetadataKey())).isTrue();
    }

    private static boolean containsKey(KeyRange range, byte[] key) {
        return Arrays.compareUnsigned(range.startKey(), key) <= 0 && Arrays.compareUnsigned(key, range.endKey()) < 0;
    }
}
