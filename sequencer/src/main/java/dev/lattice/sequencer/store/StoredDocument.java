package dev.lattice.sequencer.store;

import dev.lattice.log.LogEntry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every stored value of one document, in memory. Values are copied without being interpreted, so a backup carries any
 * kind of key. Its encoding omits the keys' prefix, so it fits a cluster with another number of shards.
 */
public final class StoredDocument implements KeyValueReader, Encodable {
    /** The shard of all keys here, whichever shard they were read from. */
    static final int SHARD = 0;

    private static final int TARGET_PART_BYTES = 512 << 10;

    private final String documentId;
    private final DocumentKeys keys;
    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    public StoredDocument(String documentId) {
        this.documentId = documentId;
        this.keys = new DocumentKeys(SHARD, documentId);
    }

    public static StoredDocument readFrom(ByteReader reader) {
        var document = new StoredDocument(reader.readString());
        reader.readList(StoredDocument::readValue)
                .forEach(value -> document.values.put(document.keys.addPrefix(value.key()), value.value()));
        return document;
    }

    /** Returns the ID of the document that a key of a sequencer's store belongs to. */
    public static String parseDocumentId(byte[] storeKey) {
        return DocumentKeys.parseDocumentId(storeKey);
    }

    public static KeyValue readValue(ByteReader reader) {
        return new KeyValue(reader.readBytes(), reader.readBytes());
    }

    public static void writeValue(ByteWriter writer, KeyValue value) {
        writer.writeBytes(value.key()).writeBytes(value.value());
    }

    public String getDocumentId() {
        return documentId;
    }

    /** Adds one of this document's values from a sequencer's store. */
    public void addStoredValue(KeyValue stored) {
        values.put(keys.addPrefix(keys.removePrefix(stored.key())), stored.value());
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
                values.put(put.key(), put.value());
            } else if (mutation instanceof WriteBatch.Delete delete) {
                values.remove(delete.key());
            } else if (mutation instanceof WriteBatch.DeleteRange range) {
                values.subMap(range.startKey(), range.endKey()).clear();
            }
        }
    }

    /** Returns the log records that recreate this document. Each must commit before the next is appended. */
    public List<LogRecord.Restoration> splitIntoParts() {
        List<LogRecord.Restoration> parts = new ArrayList<>();
        List<KeyValue> partValues = new ArrayList<>();
        long partBytes = 0;
        for (KeyValue value : listValues()) {
            if (partBytes >= TARGET_PART_BYTES) {
                parts.add(new LogRecord.Restoration(documentId, false, partValues));
                partValues = new ArrayList<>();
                partBytes = 0;
            }
            partValues.add(value);
            partBytes += value.key().length + (long) value.value().length;
        }
        parts.add(new LogRecord.Restoration(documentId, true, partValues));
        return parts;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(documentId).writeList(listValues(), StoredDocument::writeValue);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return values.get(key);
    }

    @Override
    public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
        for (Map.Entry<byte[], byte[]> value : values.subMap(startKey, endKey).entrySet()) {
            if (!visitor.test(new KeyValue(value.getKey(), value.getValue()))) {
                return;
            }
        }
    }

    @Override
    public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
        Map.Entry<byte[], byte[]> last =
                values.subMap(startKey, true, endKey, false).lastEntry();
        return last == null ? null : new KeyValue(last.getKey(), last.getValue());
    }

    DocumentReader createReader() {
        return new DocumentReader(this, SHARD, documentId, List.of());
    }

    /** Returns the values in key order, keyed without the document's prefix. */
    List<KeyValue> listValues() {
        return values.entrySet().stream()
                .map(value -> new KeyValue(keys.removePrefix(value.getKey()), value.getValue()))
                .toList();
    }
}
