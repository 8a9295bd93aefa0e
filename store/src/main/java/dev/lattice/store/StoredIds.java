package dev.lattice.store;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.storage.ChangeIndex;
import dev.lattice.log.storage.DamageLocator;
import dev.lattice.log.storage.LogPosition;
import dev.lattice.log.storage.PartitionReader;
import dev.lattice.log.storage.StoreFormat;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The IDs with a prefix that have keys in one shard, in ascending order. The documents' own keys are the index. Blocks. */
final class StoredIds {
    /** A seek costs about as much as reading this many keys, or {@link #MAX_SKIPPED_BYTES} of values. */
    private static final int MAX_SKIPPED_KEY_COUNT = 16;

    private static final int MAX_SKIPPED_BYTES = 8 << 10;

    private final KeyValueReader store;
    private final int shard;
    private final byte[] endKey;
    private final int batchSize;
    private final ArrayDeque<String> bufferedIds = new ArrayDeque<>(2);
    private byte[] nextKey;
    private int skippedKeyCount;
    private long skippedBytes;
    private boolean isExhausted;

    /** @param batchSize how many IDs to read with one seek, if their documents are short */
    StoredIds(KeyValueReader snapshot, int shard, String prefix, String afterId, int batchSize) {
        this.store = new TombstoneReader(snapshot, shard);
        this.shard = shard;
        this.batchSize = batchSize;
        this.nextKey = createKey(computeLowerBound(prefix, afterId));
        this.endKey = createKey(prefix + '\177');
        this.isExhausted = Arrays.compareUnsigned(nextKey, endKey) >= 0;
    }

    /** IDs have no character below 2 or above 126. The keys that start with a zero byte belong to no document. */
    static String computeLowerBound(String prefix, String afterId) {
        return afterId.compareTo(prefix) >= 0 ? afterId + '\1' : prefix;
    }

    /**
     * Restricts the IDs to a superset of those with a record at {@code startIndex} or later. It has no effect if the
     * replica's {@link ChangeIndex} is unreadable or begins after that, as it does after a copy or an upgrade.
     */
    void skipUnchanged(long startIndex) {
        LogPosition applied = StoreFormat.readAppliedPosition(store, shard);
        isExhausted |= startIndex > applied.index();
        if (!isExhausted) {
            // A committed index is in every later epoch's log, so the current epoch can stand for its own.
            var position = new LogPosition(applied.epoch(), startIndex - 1);
            DamageLocator.tryRead(() -> new ChangeIndex(shard, new DocumentApplier())
                    .listChangedPartitions(store, position, new PartitionReader.KeyRange(nextKey, endKey))
                    .ifPresent(prefixes -> {
                        prefixes.forEach(prefix -> bufferedIds.add(DocumentKeys.parseDocumentId(prefix)));
                        isExhausted = true;
                    }));
        }
    }

    @Nullable
    String peekId() {
        if (bufferedIds.isEmpty() && !isExhausted) {
            isExhausted = true;
            store.scanRange(nextKey, endKey, stored -> {
                isExhausted = visitValue(stored);
                return isExhausted;
            });
        }
        return bufferedIds.peek();
    }

    void removeId() {
        bufferedIds.remove();
    }

    /** Returns whether reading on is cheaper than a seek, and needed. */
    private boolean visitValue(KeyValueReader.KeyValue stored) {
        if (Arrays.compareUnsigned(stored.key(), nextKey) >= 0) {
            String documentId = DocumentKeys.parseDocumentId(stored.key());
            bufferedIds.add(documentId);
            nextKey = createKey(documentId + '\1');
            skippedKeyCount = 0;
            skippedBytes = 0;
        }
        skippedBytes += stored.value().length;
        return bufferedIds.size() < batchSize
                && ++skippedKeyCount < MAX_SKIPPED_KEY_COUNT
                && skippedBytes < MAX_SKIPPED_BYTES;
    }

    private byte[] createKey(String bound) {
        return new ByteWriter(bound.length() + 4)
                .writeRaw(EntryApplier.createKeyPrefix(shard))
                .writeRaw(bound.getBytes(StandardCharsets.US_ASCII))
                .toByteArray();
    }
}
