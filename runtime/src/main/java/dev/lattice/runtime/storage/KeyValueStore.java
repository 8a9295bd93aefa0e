package dev.lattice.runtime.storage;

/** An ordered store whose blocks are compressed and checksummed. */
public interface KeyValueStore extends KeyValueReader {
    /** A view of the store at one moment. */
    interface Snapshot extends KeyValueReader, AutoCloseable {
        @Override
        void close();
    }

    Snapshot openSnapshot();

    /** Returns whether keys in {@code [startKey, endKey)} are already known to be unreadable. Does not block. */
    default boolean hasLostKeys(byte[] startKey, byte[] endKey) {
        return false;
    }

    /**
     * Applies {@code batch} atomically. With {@code sync}, this batch and all earlier ones are durable on return.
     * Without, any end of the process may drop a suffix of the batches.
     */
    void write(WriteBatch batch, boolean sync);

    /** Returns about how many bytes of the store's files hold {@code [startKey, endKey)}. Reads no values. */
    default long estimateBytes(byte[] startKey, byte[] endKey) {
        return 0;
    }

    /** Rewrites the files that hold {@code [startKey, endKey)}, so that deleted values leave the disk. Slow. */
    void compactRange(byte[] startKey, byte[] endKey);
}
