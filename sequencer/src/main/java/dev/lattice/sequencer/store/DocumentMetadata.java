package dev.lattice.sequencer.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import dev.lattice.runtime.storage.KeyValueReader;

/** The one stored value per document that every apply rewrites. */
record DocumentMetadata(DocumentHead head, SnapshotSchedule schedule) implements Encodable {
    static DocumentMetadata load(KeyValueReader store, DocumentKeys keys) {
        byte[] value = store.get(keys.createMetadataKey());
        if (value == null) {
            return new DocumentMetadata(DocumentHead.ABSENT, SnapshotSchedule.INITIAL);
        }
        ByteReader reader = StoredFormat.openValue(value);
        var stored = new DocumentMetadata(DocumentHead.readFrom(reader), SnapshotSchedule.readFrom(reader));
        return stored.head.exists() ? stored : LostMetadata.rebuildIfLost(stored, store, keys);
    }

    /** Returns whether the store holds parts of a creation that has not finished. */
    boolean hasStagedParts() {
        return !head.exists() && schedule.latestBytes() > 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        head.writeTo(writer);
        schedule.writeTo(writer);
    }
}
