package dev.lattice.log.storage;

import dev.lattice.log.EntryApplier;
import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.LostRanges;
import dev.lattice.runtime.storage.StorageException;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The log's own keys and values in the key-value store. Each value starts with a version byte. */
public final class StoreFormat {
    private static final int VERSION = 1;
    private static final int POSITION_TAG = 'p';
    private static final int BATCH_TAG = 'e';
    private static final int CURSOR_TAG = 'c';
    private static final int PURGE_TAG = 'x';
    private static final int SCRUB_TAG = 'v';

    /** The first byte of the keys of a {@link ChangeIndex}, which is valid only if it is complete. */
    public static final int CHANGE_INDEX_TAG = 'i';

    /** The first bytes of the keys whose loss damages no replica: retained entries and pending purges. */
    public static final List<Integer> OPTIONAL_KEY_TAGS = List.of(BATCH_TAG, PURGE_TAG);

    private StoreFormat() {}

    /** Returns these two keys for every shard that a key can name. */
    public static List<byte[]> listPositionAndCursorKeys() {
        var keys = new ArrayList<byte[]>();
        for (int shard = 0; shard < 1 << Short.SIZE; shard++) {
            keys.add(createKey(POSITION_TAG, shard));
            keys.add(createKey(CURSOR_TAG, shard));
        }
        return keys;
    }

    /** Deletes the keys from {@code shardCount} on that a salvage, which does not know that count, has recorded as lost. */
    static void deleteUnusedLostKeys(KeyValueStore store, int shardCount) {
        for (int tag : List.of(POSITION_TAG, CURSOR_TAG)) {
            byte[] startKey =
                    LostRanges.Range.fromKey(createKey(tag, shardCount - 1)).endKey();
            byte[] endKey = {(byte) (tag + 1)};
            if (store.hasLostKeys(startKey, endKey)) {
                store.write(new WriteBatch().deleteRange(startKey, endKey), true);
            }
        }
    }

    /** Returns the first key after the applier's keys of {@code shard}. */
    public static byte[] createStateEndKey(int shard) {
        return EntryApplier.createKeyPrefix(shard + 1);
    }

    public static LogPosition readAppliedPosition(KeyValueReader store, int shard) {
        return readAppliedPrefix(store, shard).position();
    }

    public static LogPrefix readAppliedPrefix(KeyValueReader store, int shard) {
        byte[] value = store.get(createKey(POSITION_TAG, shard));
        return value == null ? LogPrefix.EMPTY : decodeValue(value, LogPrefix::readFrom);
    }

    public static void putAppliedPrefix(WriteBatch batch, int shard, LogPrefix prefix) {
        batch.put(createKey(POSITION_TAG, shard), encodeValue(prefix));
    }

    /** Returns applied entries that directly follow {@code afterIndex}, or null if they have expired or are unreadable. Their loss damages no replica. */
    public static @Nullable EntryBatch readRetainedEntries(
            KeyValueReader store, int shard, long afterIndex, int maxBytes) {
        try {
            return scanRetainedEntries(store, shard, afterIndex, maxBytes);
        } catch (StorageException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            return null;
        }
    }

    /**
     * Returns the entries after {@code afterIndex} of the batch that ends at {@code appliedIndex}, or null unless that has all of them.
     * This point read finds the batch in a memtable, whereas a scan reads a block of every table file.
     */
    public static @Nullable EntryBatch findLastRetainedEntries(
            KeyValueReader store, int shard, long afterIndex, long appliedIndex) {
        byte[] value = store.get(createBatchKey(shard, appliedIndex));
        EntryBatch batch = value == null ? null : decodeValue(value, EntryBatch::readFrom);
        return batch == null || batch.previous().index() > afterIndex ? null : batch.sliceAfter(afterIndex);
    }

    private static @Nullable EntryBatch scanRetainedEntries(
            KeyValueReader store, int shard, long afterIndex, int maxBytes) {
        var values = new ArrayList<byte[]>();
        var remainingBytes = new long[] {maxBytes};
        store.scanRange(createBatchKey(shard, afterIndex + 1), createKey(BATCH_TAG, shard + 1), stored -> {
            values.add(stored.value());
            remainingBytes[0] -= stored.value().length;
            return remainingBytes[0] > 0;
        });
        LogPosition previous = null;
        var entries = new ArrayList<LogEntry>();
        for (byte[] value : values) {
            EntryBatch batch = decodeValue(value, EntryBatch::readFrom);
            long lastIndex = afterIndex + entries.size();
            if (batch.previous().index() > lastIndex) {
                break;
            }
            EntryBatch slice = batch.sliceAfter(lastIndex);
            previous = previous == null ? slice.previous() : previous;
            entries.addAll(slice.entries());
        }
        return previous == null ? null : new EntryBatch(previous, entries);
    }

    /** Adds {@code entries} for catch-up and returns their stored size. */
    static int putRetainedEntries(WriteBatch batch, int shard, EntryBatch entries) {
        byte[] value = encodeValue(entries);
        batch.put(createBatchKey(shard, entries.getLastIndex()), value);
        return value.length;
    }

    static byte[] createBatchKey(int shard, long lastIndex) {
        return new ByteWriter(11)
                .writeRaw(createKey(BATCH_TAG, shard))
                .writeInt64(lastIndex)
                .toByteArray();
    }

    public static @Nullable CopyCursor readCopyCursor(KeyValueReader store, int shard) {
        byte[] value = store.get(createKey(CURSOR_TAG, shard));
        return value == null ? null : decodeValue(value, CopyCursor::readFrom);
    }

    public static void putCopyCursor(WriteBatch batch, int shard, CopyCursor cursor) {
        batch.put(createKey(CURSOR_TAG, shard), encodeValue(cursor));
    }

    public static void deleteCopyCursor(WriteBatch batch, int shard) {
        batch.delete(createKey(CURSOR_TAG, shard));
    }

    /** Deletes everything that the store holds for {@code shard}. */
    public static void deleteShard(WriteBatch batch, int shard) {
        for (var range : List.of(
                new WriteBatch.DeleteRange(EntryApplier.createKeyPrefix(shard), createStateEndKey(shard)),
                new WriteBatch.DeleteRange(createKey(BATCH_TAG, shard), createKey(BATCH_TAG, shard + 1)))) {
            batch.deleteRange(range.startKey(), range.endKey());
            putPendingPurge(batch, new PendingPurge(shard, 0, range.startKey(), range.endKey()));
        }
        batch.deleteRange(createKey(CHANGE_INDEX_TAG, shard), createKey(CHANGE_INDEX_TAG, shard + 1));
        batch.delete(createKey(POSITION_TAG, shard));
        deleteCopyCursor(batch, shard);
    }

    static Optional<ScrubCursor> readScrubCursor(KeyValueReader store) {
        return Optional.ofNullable(store.get(new byte[] {SCRUB_TAG}))
                .map(value -> decodeValue(value, ScrubCursor::readFrom));
    }

    static void putScrubCursor(WriteBatch batch, ScrubCursor cursor) {
        batch.put(new byte[] {SCRUB_TAG}, encodeValue(cursor));
    }

    static void putPendingPurge(WriteBatch batch, PendingPurge purge) {
        batch.put(createPurgeKey(purge), encodeValue(purge));
    }

    /** Visits the pending purges in order of shard and index, until {@code visitor} returns false. */
    static void visitPendingPurges(KeyValueReader store, Predicate<PendingPurge> visitor) {
        store.scanRange(
                new byte[] {PURGE_TAG},
                new byte[] {PURGE_TAG + 1},
                stored -> visitor.test(decodeValue(stored.value(), PendingPurge::readFrom)));
    }

    /** Visits the first key of each range of {@code shard} that is deleted, but not yet compacted. */
    public static void visitPurgeStartKeys(KeyValueReader store, int shard, Consumer<byte[]> visitor) {
        store.scanRange(createKey(PURGE_TAG, shard), createKey(PURGE_TAG, shard + 1), stored -> {
            visitor.accept(decodeValue(stored.value(), PendingPurge::readFrom).startKey());
            return true;
        });
    }

    static byte[] createPurgeKey(PendingPurge purge) {
        return new ByteWriter()
                .writeRaw(createKey(PURGE_TAG, purge.shard()))
                .writeInt64(purge.lastIndex())
                .writeRaw(purge.startKey())
                .toByteArray();
    }

    static byte[] createKey(int tag, int shard) {
        return new byte[] {(byte) tag, (byte) (shard >>> 8), (byte) shard};
    }

    static byte[] encodeValue(Encodable value) {
        var writer = ByteWriter.createGathering(64).writeByte(VERSION);
        value.writeTo(writer);
        return writer.toByteArray();
    }

    static <T> T decodeValue(byte[] value, Function<ByteReader, T> readValue) {
        try {
            var reader = new ByteReader(value);
            int version = reader.readByte();
            if (version != VERSION) {
                throw new IllegalStateException("Cannot read store format version=%d: this release reads version=%d"
                        .formatted(version, VERSION));
            }
            return readValue.apply(reader);
        } catch (MalformedDataException exception) {
            throw new StorageException("Malformed log value of length=" + value.length, true, exception);
        }
    }
}
