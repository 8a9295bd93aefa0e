package dev.lattice.store;

import dev.lattice.log.EntryApplier;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The IDs in one shard that have staged parts and no document, each with the log index of its latest part. A key is the
 * shard's prefix, a zero byte and the ID, so the index precedes the keys of all documents.
 */
public record UploadIndex(int shard) {
    /** Returns the key that follows the index. No document has a lower one. */
    public byte[] createEndKey() {
        return startKey(1).toByteArray();
    }

    /** Returns the first ID after {@code afterDocumentId} that has no part after {@code maxLogIndex}. Blocks. */
    public Optional<String> findIdleUpload(KeyValueReader store, String afterDocumentId, long maxLogIndex) {
        int prefixLength = createKey("").length;
        List<String> documentIds = new ArrayList<>(1);
        // IDs have no control characters, and a second zero byte starts the keys of RequestOutcomes.
        store.scanRange(createKey(afterDocumentId + '\1'), createEndKey(), stored -> {
            if (StoredFormat.openValue(stored.value()).readVarint() <= maxLogIndex) {
                byte[] key = stored.key();
                documentIds.add(new String(key, prefixLength, key.length - prefixLength, StandardCharsets.UTF_8));
            }
            return documentIds.isEmpty();
        });
        return documentIds.stream().findFirst();
    }

    /** Returns whether {@code documentId} has staged parts, and none after {@code maxLogIndex}. Blocks. */
    boolean isIdle(KeyValueReader store, String documentId, long maxLogIndex) {
        byte[] value = store.get(createKey(documentId));
        return value != null && StoredFormat.openValue(value).readVarint() <= maxLogIndex;
    }

    void putUpload(WriteBatch batch, String documentId, long logIndex) {
        batch.put(createKey(documentId), StoredFormat.encodeValue(writer -> writer.writeVarint(logIndex)));
    }

    void deleteUpload(WriteBatch batch, String documentId) {
        batch.delete(createKey(documentId));
    }

    private byte[] createKey(String documentId) {
        return startKey(0).writeRaw(documentId.getBytes(StandardCharsets.UTF_8)).toByteArray();
    }

    private ByteWriter startKey(int firstByte) {
        return new ByteWriter().writeRaw(EntryApplier.createKeyPrefix(shard)).writeByte(firstByte);
    }
}
