package dev.lattice.simulation.cluster;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.storage.DamageLocator;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.cluster.ClusterConfig;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.check.UploadHistory;
import dev.lattice.store.DocumentHead;
import dev.lattice.store.DocumentReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;

/** Reads a sequencer's store directly, without its process. */
public record StoredReplicas(KeyValueReader store, int shardCount) {
    /** The first bytes of the keys of a shard: document state, applied position, retained entries and copy cursor. */
    private static final byte[] KEY_TAGS = {EntryApplier.STATE_KEY_TAG, 'p', 'e', 'c'};

    private static final String PART_KEY_KIND = "p";

    /** Returns the shards that have a value with a wrong checksum. */
    public List<Integer> listDamagedShards() {
        return IntStream.range(0, shardCount).filter(this::isDamaged).boxed().toList();
    }

    /** Returns whether the store holds entry {@code seq} of a document. It does not if the head is a damage marker. */
    public boolean hasEntry(String documentId, long seq) {
        long[] headSeq = {0};
        return DamageLocator.tryRead(
                        () -> headSeq[0] = createReader(documentId).readHead().seq())
                && headSeq[0] >= seq;
    }

    /** Returns whether the store has applied every committed record of {@code history}. */
    public boolean isCurrent(DocumentHistory history) {
        // A shard copy writes in key order, so a document's head can arrive before its other values.
        if (StoreFormat.readCopyCursor(store, ClusterConfig.getShard(history.getDocumentId(), shardCount)) != null) {
            return false;
        }
        // A damage marker stays until the repair in place.
        if (!hasEntry(history.getDocumentId(), 0)) {
            return false;
        }
        DocumentHead head = createReader(history.getDocumentId()).readHead();
        return head.seq() == history.getCommittedSeq()
                && head.deleted() == history.isDeleted()
                && (head.freeze() != null) == history.isFrozen()
                && hasExpectedParts(history);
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

    private boolean hasExpectedParts(DocumentHistory history) {
        String documentId = history.getDocumentId();
        UploadHistory uploads = history.getUploads();
        if (createReader(documentId).hasIdleUpload(Long.MAX_VALUE) != uploads.isUnfinished()) {
            return false;
        }
        int expectedCount = history.isDeleted() ? 0 : uploads.getRetainedPartCount();
        // An ID without a document or parts must have no value of any kind.
        String keyKind = history.getCommittedSeq() == 0 && expectedCount == 0 ? "" : PART_KEY_KIND;
        return countValues(documentId, keyKind) == expectedCount;
    }

    private int countValues(String documentId, String keyKind) {
        byte[] startKey = new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(ClusterConfig.getShard(documentId, shardCount)))
                .writeRaw((documentId + '\0' + keyKind).getBytes(StandardCharsets.UTF_8))
                .toByteArray();
        byte[] endKey = startKey.clone();
        endKey[endKey.length - 1]++;
        int[] valueCount = {0};
        store.scanRange(startKey, endKey, stored -> ++valueCount[0] > 0);
        return valueCount[0];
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
