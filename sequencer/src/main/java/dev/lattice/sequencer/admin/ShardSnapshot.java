package dev.lattice.sequencer.admin;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.PartitionReader.KeyRange;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.store.DocumentApplier;
import dev.lattice.store.TombstoneReader;
import dev.lattice.store.UploadIndex;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replica's stored documents at one log position, read a page at a time. Methods block; call one at a time. */
final class ShardSnapshot implements AutoCloseable {
    /** A page occupies one of the read threads that editors also use. */
    private static final int PAGE_BYTES = 256 << 10;

    private final KeyValueStore.Snapshot snapshot;
    private final KeyValueReader documents;
    private final int shard;
    private final EntryApplier applier = new DocumentApplier();
    private final String startDocumentId;
    private final byte[] endKey;
    private byte[] nextKey;

    ShardSnapshot(KeyValueStore store, int shard, String startDocumentId, String endDocumentId) {
        this.snapshot = store.openSnapshot();
        this.documents = new TombstoneReader(snapshot, shard);
        this.shard = shard;
        this.startDocumentId = startDocumentId;
        // A lost range can end at a document's prefix, which is its ID and a zero byte.
        this.nextKey =
                startDocumentId.isEmpty() ? new UploadIndex(shard).createEndKey() : encodeBound(startDocumentId + '\0');
        this.endKey = endDocumentId.isEmpty() ? StoreFormat.createStateEndKey(shard) : encodeBound(endDocumentId);
    }

    /** Returns 0 for a replica that is being copied, since a copy writes its position last. */
    long readAppliedIndex() {
        return StoreFormat.readAppliedPosition(snapshot, shard).index();
    }

    List<KeyValue> readNextValues() {
        List<KeyValue> values = new ArrayList<>();
        long[] byteCount = {0};
        try {
            documents.scanRange(nextKey, endKey, value -> {
                applier.checkValue(value);
                values.add(value);
                byteCount[0] += value.key().length + (long) value.value().length;
                return byteCount[0] < PAGE_BYTES;
            });
        } catch (StorageException exception) {
            // Otherwise the next page fails, and this one shows where the damage begins.
            if (values.isEmpty()) {
                throw exception;
            }
        }
        if (!values.isEmpty()) {
            byte[] lastKey = values.get(values.size() - 1).key();
            nextKey = Arrays.copyOf(lastKey, lastKey.length + 1);
        }
        return values;
    }

    /** See {@link AdminRequest.LocateDamage}. */
    List<String> locateDamage() {
        boolean[] hasReadValue = {false};
        Optional<KeyRange> damage = new PartitionReader(documents, applier).scanUntilDamage(nextKey, endKey, value -> {
            hasReadValue[0] = true;
            return true;
        });
        // Without a document before the damage, a later start would make the caller ask again without end.
        return damage.stream()
                .flatMap(range ->
                        Stream.of(hasReadValue[0] ? range.startKey() : encodeBound(startDocumentId), range.endKey()))
                .filter(key -> !Arrays.equals(key, endKey))
                .map(this::decodeBound)
                .toList();
    }

    @Nullable
    EntryBatch readLog(long afterIndex) {
        return StoreFormat.readRetainedEntries(snapshot, shard, afterIndex, PAGE_BYTES);
    }

    @Override
    public void close() {
        snapshot.close();
    }

    /** IDs are ASCII, but a bound between two IDs can have any byte. */
    private byte[] encodeBound(String documentId) {
        return new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(shard))
                .writeRaw(documentId.getBytes(StandardCharsets.ISO_8859_1))
                .toByteArray();
    }

    private String decodeBound(byte[] key) {
        int offset = EntryApplier.createKeyPrefix(shard).length;
        // The zero byte that ends a partition's prefix is not part of its ID.
        return new String(key, offset, key.length - offset, StandardCharsets.ISO_8859_1).replace("\0", "");
    }
}
