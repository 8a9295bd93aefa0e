package dev.lattice.sequencer.store;

import dev.lattice.log.EntryApplier;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.WriteBatch;
import java.nio.charset.StandardCharsets;

/** The store keys of one document: the shard's prefix, the document ID, a zero byte, a kind, then fields of that kind. */
final class DocumentKeys {
    private static final int CLIENT = 'c';
    private static final int HISTORY = 'h';
    private static final int METADATA = 'm';
    private static final int NAME = 'n';
    private static final int SNAPSHOT = 's';

    private final byte[] prefix;

    DocumentKeys(int shard, String documentId) {
        // IDs contain no zero byte, so no document's prefix is a prefix of another's.
        prefix = new ByteWriter()
                .writeRaw(EntryApplier.createKeyPrefix(shard))
                .writeRaw(documentId.getBytes(StandardCharsets.UTF_8))
                .writeByte(0)
                .toByteArray();
    }

    /** Returns the number at the end of a history, name or snapshot key. */
    static long parseSeq(byte[] key) {
        return new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readInt64();
    }

    byte[] createMetadataKey() {
        return startKey(METADATA).toByteArray();
    }

    byte[] createClientKey(ClientKey client) {
        return startKey(CLIENT)
                .writeString(client.user())
                .writeString(client.clientId())
                .toByteArray();
    }

    /** A chunk is keyed by its last entry, so one forward seek finds the chunk that holds any entry. */
    byte[] createHistoryKey(long lastSeq) {
        return startKey(HISTORY).writeInt64(lastSeq).toByteArray();
    }

    byte[] createSnapshotKey(long seq) {
        return startKey(SNAPSHOT).writeInt64(seq).toByteArray();
    }

    byte[] createNameKey(long seq) {
        return startKey(NAME).writeInt64(seq).toByteArray();
    }

    /** Deletes every key of the document. */
    void deleteAllKeys(WriteBatch batch) {
        batch.deleteRange(prefix, startKey(0xFF).toByteArray());
    }

    private ByteWriter startKey(int kind) {
        return new ByteWriter(prefix.length + 1 + Long.BYTES).writeRaw(prefix).writeByte(kind);
    }
}
