package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The one stored value per document that every apply rewrites.
 *
 * @param changeIndex the log index of the latest {@linkplain LogRecord#isChange change}, or 0 if a release without the
 *     change feed wrote this value. Such a change precedes every cursor
 */
record DocumentMetadata(DocumentHead head, SnapshotSchedule schedule, long changeIndex) implements Encodable {
    /** Replaces the metadata of a document that lacks records on this replica. No release decodes it. */
    private static final byte[] DAMAGE_MARKER = "\0damaged".getBytes(StandardCharsets.US_ASCII);

    static DocumentMetadata load(KeyValueReader store, DocumentKeys keys) {
        byte[] value = store.get(keys.createMetadataKey());
        if (value == null) {
            return new DocumentMetadata(DocumentHead.ABSENT, SnapshotSchedule.INITIAL, 0);
        }
        requireUndamaged(value);
        DocumentMetadata stored = decode(value);
        return stored.head.exists() ? stored : LostMetadata.rebuildIfLost(stored, store, keys);
    }

    /** Returns {@code value} with {@code changeIndex}, or unchanged if it cannot be decoded. */
    static byte[] replaceChangeIndex(byte[] value, long changeIndex) {
        try {
            DocumentMetadata stored = decode(value);
            return StoredFormat.encodeValue(new DocumentMetadata(stored.head, stored.schedule, changeIndex));
        } catch (MalformedDataException exception) {
            return value;
        }
    }

    private static DocumentMetadata decode(byte[] value) {
        ByteReader reader = StoredFormat.openValue(value);
        return new DocumentMetadata(
                DocumentHead.readFrom(reader),
                SnapshotSchedule.readFrom(reader),
                reader.hasRemaining() ? reader.readVarint() : 0);
    }

    /** Returns false also for a {@code value} that cannot be decoded, such as the damage marker. */
    static boolean isTombstone(byte[] value) {
        try {
            return DocumentHead.readFrom(StoredFormat.openValue(value)).deleted();
        } catch (MalformedDataException exception) {
            return false;
        }
    }

    static byte[] createDamageMarker() {
        return DAMAGE_MARKER.clone();
    }

    static void requireUndamaged(byte[] value) {
        if (Arrays.equals(value, DAMAGE_MARKER)) {
            throw new StorageException("A bad block has kept records of the document from being applied", true, null);
        }
    }

    /** Returns whether the store holds parts of a creation that has not finished. */
    boolean hasStagedParts() {
        return !head.exists() && schedule.latestBytes() > 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        head.writeTo(writer);
        schedule.writeTo(writer);
        writer.writeVarint(changeIndex);
    }
}
