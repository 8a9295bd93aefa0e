package dev.lattice.sequencer.admin;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.sequencer.store.UploadIndex;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's stored documents at one log position, read a page at a time. Methods block; call one at a time. */
final class ShardSnapshot implements AutoCloseable {
    /** A page occupies one of the read threads that editors also use. */
    private static final int PAGE_BYTES = 256 << 10;

    private final KeyValueStore.Snapshot snapshot;
    private final int shard;
    private byte[] nextKey;

    ShardSnapshot(KeyValueStore store, int shard, String startDocumentId) {
        this.snapshot = store.openSnapshot();
        this.shard = shard;
        this.nextKey = startDocumentId.isEmpty()
                ? new UploadIndex(shard).createEndKey()
                : new ByteWriter()
                        .writeRaw(EntryApplier.createKeyPrefix(shard))
                        .writeRaw(startDocumentId.getBytes(StandardCharsets.UTF_8))
                        .toByteArray();
    }

    /** Returns 0 for a replica that is being copied, since a copy writes its position last. */
    long readAppliedIndex() {
        return StoreFormat.readAppliedPosition(snapshot, shard).index();
    }

    List<KeyValue> readNextValues() {
        List<KeyValue> values = new ArrayList<>();
        long[] byteCount = {0};
        try {
            snapshot.scanRange(nextKey, StoreFormat.createStateEndKey(shard), value -> {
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

    @Nullable
    EntryBatch readLog(long afterIndex) {
        return StoreFormat.readRetainedEntries(snapshot, shard, afterIndex, PAGE_BYTES);
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
