package dev.lattice.store;

import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every stored value of one document, as one replica holds them. The keys are in memory. */
public final class StoredDocument implements KeyValueReader {
    /** Keeps a value, and returns a function that reads it. */
    public interface ValueStorage {
        Supplier<byte[]> storeValue(byte[] value);
    }

    /** The shard of all keys here, whichever shard they were read from. */
    static final int SHARD = 0;

    private final String documentId;
    private final DocumentKeys keys;
    private final ValueStorage storage;
    private final NavigableMap<byte[], Supplier<byte[]>> values = new TreeMap<>(Arrays::compareUnsigned);

    public StoredDocument(String documentId, ValueStorage storage) {
        this.documentId = documentId;
        this.keys = new DocumentKeys(SHARD, documentId);
        this.storage = storage;
    }

    public static KeyValue readValue(ByteReader reader) {
        return new KeyValue(reader.readBytes(), reader.readBytes());
    }

    public static void writeValue(ByteWriter writer, KeyValue value) {
        writer.writeBytes(value.key()).writeBytes(value.value());
    }

    /**
     * Compresses a large history chunk or snapshot, and returns any other value unchanged. Needs {@link
     * dev.lattice.protocol.Feature#COMPRESSED_VALUES}.
     */
    public static KeyValue compressValue(KeyValue value) {
        return DocumentKeys.isHistoryOrSnapshot(value.key())
                ? new KeyValue(value.key(), ValueCompression.compressValue(value.value()))
                : value;
    }

    public String getDocumentId() {
        return documentId;
    }

    /** {@code value} is keyed as in a {@link DocumentValue}. */
    public void addValue(KeyValue value) {
        values.put(keys.addPrefix(value.key()), storage.storeValue(value.value()));
    }

    public DocumentHead readHead() {
        return createReader().readHead();
    }

    public boolean isRestoring() {
        return createReader().isRestoring();
    }

    /** Applies log entries of this document, as a replica would, but keeps no {@link UploadIndex}. */
    public void applyEntries(List<LogEntry> entries) {
        var batch = new WriteBatch();
        new DocumentApplier().applyEntries(SHARD, entries, this, batch);
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            if (mutation instanceof WriteBatch.Put put && keys.containsKey(put.key())) {
                values.put(put.key(), storage.storeValue(put.value()));
            } else if (mutation instanceof WriteBatch.Delete delete) {
                values.remove(delete.key());
            } else if (mutation instanceof WriteBatch.DeleteRange range) {
                values.subMap(range.startKey(), range.endKey()).clear();
            }
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        Supplier<byte[]> value = values.get(key);
        return value == null ? null : value.get();
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        for (Map.Entry<byte[], Supplier<byte[]>> value :
                values.subMap(startKey, endKey).entrySet()) {
            if (!visitor.test(new KeyValue(value.getKey(), value.getValue().get()))) {
                return;
            }
        }
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        Map.Entry<byte[], Supplier<byte[]>> last =
                values.subMap(startKey, true, endKey, false).lastEntry();
        return last == null ? null : new KeyValue(last.getKey(), last.getValue().get());
    }

    DocumentReader createReader() {
        return new DocumentReader(this, SHARD, documentId, List.of());
    }

    /** Returns the values in key order, keyed without the document's prefix. */
    public Stream<KeyValue> streamValues() {
        return values.entrySet().stream()
                .map(value -> new KeyValue(
                        keys.removePrefix(value.getKey()), value.getValue().get()));
    }
}
