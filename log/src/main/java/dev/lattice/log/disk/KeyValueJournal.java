package dev.lattice.log.disk;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.Journal;
import dev.lattice.runtime.storage.KeyValueStore;
import dev.lattice.runtime.storage.WriteBatch;

/** A journal in a store of its own, with one key per record. */
public final class KeyValueJournal implements Journal {
    private static final byte[] FIRST_KEY = createKey(0);
    private static final byte[] END_KEY = createKey(Long.MAX_VALUE);

    private final KeyValueStore store;

    public KeyValueJournal(KeyValueStore store) {
        this.store = store;
    }

    @Override
    public void replayRecords(RecordVisitor visitor) {
        store.scanRange(FIRST_KEY, END_KEY, record -> {
            visitor.visitRecord(new ByteReader(record.key()).readInt64(), record.value());
            return true;
        });
    }

    @Override
    public void appendRecord(long recordNumber, byte[] record) {
        store.write(new WriteBatch().put(createKey(recordNumber), record), true);
    }

    @Override
    public void discardRecordsBefore(long recordNumber) {
        store.write(new WriteBatch().deleteRange(FIRST_KEY, createKey(recordNumber)), false);
    }

    @Override
    public void discardAllRecords() {
        store.write(new WriteBatch().deleteRange(FIRST_KEY, END_KEY), true);
    }

    private static byte[] createKey(long recordNumber) {
        return new ByteWriter(Long.BYTES).writeInt64(recordNumber).toByteArray();
    }
}
