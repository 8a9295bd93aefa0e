package dev.lattice.store;

import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.WriteBatch;
import java.util.List;
import java.util.function.Predicate;

/**
 * The records of a stopped document, from the first that this replica could not interpret. They are stored byte for byte
 * under the document's keys, so checkpoints, copies and backups keep them for a release that can apply them.
 */
record HeldRecords(KeyValueReader store, DocumentKeys keys) {
    void appendPayloads(WriteBatch batch, List<byte[]> payloads) {
        KeyValueReader.KeyValue last =
                store.findLast(keys.createHeldRecordKey(0), keys.createHeldRecordKey(Long.MAX_VALUE));
        long ordinal = last == null ? 0 : DocumentKeys.parseSeq(last.key());
        for (byte[] payload : payloads) {
            batch.put(keys.createHeldRecordKey(++ordinal), payload);
        }
    }

    /** Deletes the records that {@code applyRecord} accepts, in order, and returns whether that was all of them. */
    boolean releaseRecords(WriteBatch batch, Predicate<LogRecord> applyRecord) {
        boolean[] isApplied = {true};
        scanRecords(stored -> {
            isApplied[0] = applyRecord.test(LogRecord.decode(stored.value()));
            if (isApplied[0]) {
                batch.delete(stored.key());
            }
            return isApplied[0];
        });
        return isApplied[0];
    }

    /** Returns whether this release can interpret the first record, which an earlier one has held. */
    boolean canReleaseFirst() {
        boolean[] isInterpretable = {false};
        scanRecords(stored -> {
            isInterpretable[0] = isInterpretable(LogRecord.decode(stored.value()));
            return false;
        });
        return isInterpretable[0];
    }

    private static boolean isInterpretable(LogRecord record) {
        try {
            if (record instanceof LogRecord.Edit edit) {
                DeltaCodec.decode(DocumentReader.decodeEntry(edit).delta());
            }
            return !(record instanceof LogRecord.Uninterpretable);
        } catch (MalformedDataException | InvalidDeltaException exception) {
            return false;
        }
    }

    private void scanRecords(Predicate<KeyValueReader.KeyValue> visitor) {
        store.scanRange(keys.createHeldRecordKey(0), keys.createHeldRecordKey(Long.MAX_VALUE), visitor);
    }
}
