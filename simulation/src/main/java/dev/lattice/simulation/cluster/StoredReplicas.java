package dev.lattice.simulation.cluster;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.sequencer.store.DocumentHead;
import dev.lattice.sequencer.store.DocumentReader;
import dev.lattice.simulation.check.DocumentHistory;
import java.util.List;
import java.util.stream.IntStream;

/** Reads a sequencer's store directly, without its process. */
public record StoredReplicas(KeyValueReader store, int shardCount) {
    /** The first bytes of the keys of a shard: document state, applied position, retained entries and copy cursor. */
    private static final byte[] KEY_TAGS = {EntryApplier.STATE_KEY_TAG, 'p', 'e', 'c'};

    /** Returns the shards that have a value with a wrong checksum. */
    public List<Integer> listDamagedShards() {
        return IntStream.range(0, shardCount).filter(this::isDamaged).boxed().toList();
    }

    /** Returns the last entry that the store holds of a document, or 0. The store must not be damaged. */
    public long readHeadSeq(String documentId) {
        return createReader(documentId).readHead().seq();
    }

    /** Returns whether the store has applied every committed record of {@code history}. */
    public boolean isCurrent(DocumentHistory history) {
        // A shard copy writes in key order, so a document's head can arrive before its other values.
        if (StoreFormat.readCopyCursor(store, ClusterConfig.getShard(history.getDocumentId(), shardCount)) != null) {
            return false;
        }
        DocumentHead head = createReader(history.getDocumentId()).readHead();
        return head.seq() == history.getCommittedSeq()
                && head.deleted() == history.isDeleted()
                && (head.freeze() != null) == history.isFrozen();
    }

    /** Checks that the store holds the entries and the latest content of {@code history}, unless it was deleted. */
    public void checkDocument(DocumentHistory history) {
        if (history.isDeleted()) {
            return;
        }
        DocumentReader reader = createReader(history.getDocumentId());
        long headSeq = history.getCommittedSeq();
        reader.visitEntries(0, headSeq, (seq, entry) -> {
            history.checkEntry(seq, entry.toBytes());
            return true;
        });
        history.checkContent(headSeq, reader.readContent(headSeq).toDelta());
    }

    private DocumentReader createReader(String documentId) {
        return new DocumentReader(store, ClusterConfig.getShard(documentId, shardCount), documentId, List.of());
    }

    private boolean isDamaged(int shard) {
        byte[] startKey = EntryApplier.createKeyPrefix(shard);
        byte[] endKey = EntryApplier.createKeyPrefix(shard + 1);
        try {
            for (byte tag : KEY_TAGS) {
                startKey[0] = tag;
                endKey[0] = tag;
                store.scanRange(startKey, endKey, stored -> true);
            }
            return false;
        } catch (StorageException exception) {
            return true;
        }
    }
}
