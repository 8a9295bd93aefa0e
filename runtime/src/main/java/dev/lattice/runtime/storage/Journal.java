package dev.lattice.runtime.storage;

/**
 * A node's write-ahead log: checksummed records with increasing numbers, one per group commit. Methods block, are
 * called by one background thread at a time, and throw {@link StorageException}.
 */
public interface Journal {
    /** Receives stored records. */
    interface RecordVisitor {
        void visitRecord(long recordNumber, byte[] record);
    }

    /** Visits the stored records in order. Called before the first append. It may include discarded records. */
    void replayRecords(RecordVisitor visitor);

    /** Appends a record atomically and returns once it is fsynced. After a failure, the record may or may not exist. */
    void appendRecord(long recordNumber, byte[] record);

    /** Allows the records before {@code recordNumber} to be deleted, oldest first. */
    void discardRecordsBefore(long recordNumber);

    /** Deletes every record durably, damaged ones included. */
    void discardAllRecords();
}
