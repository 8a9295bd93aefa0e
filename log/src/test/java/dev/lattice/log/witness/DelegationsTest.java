package dev.lattice.log.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.log.witness.Delegation.Delegate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A survivor of a lost site owns a quarter of 8,192 shards, and stores a delegation for each in one record. */
class DelegationsTest {
    private static final int OWNED_SHARD_COUNT = 2_048;

    /** ZooKeeper closes the connection of a larger write. */
    private static final int MAX_RECORD_BYTES = (1 << 20) - 1;

    @Test
    void fitInOneRecordWithShortNodeIds() {
        assertThat(countEncodedBytes(11)).isLessThan(MAX_RECORD_BYTES);
    }

    @Test
    @ExpectedToFail(value = "core-3: each delegation repeats four node IDs", withExceptions = AssertionError.class)
    void fitInOneRecordWithLongNodeIds() {
        assertThat(countEncodedBytes(110)).isLessThan(MAX_RECORD_BYTES);
    }

    private static int countEncodedBytes(int nodeIdLength) {
        var delegations = new Delegations();
        List<String> inSyncIds = List.of("a".repeat(nodeIdLength), "b".repeat(nodeIdLength));
        var delegates = List.of(new Delegate("c".repeat(nodeIdLength), 1), new Delegate("d".repeat(nodeIdLength), 1));
        for (int shard = 0; shard < OWNED_SHARD_COUNT; shard++) {
            delegations.putDelegation(new Delegation(shard, 1, 1, inSyncIds, delegates));
        }
        return delegations.encodeDelegations().length();
    }
}
