package dev.lattice.runtime.storage;

import java.util.Map;

/**
 * A few small, non-empty values, each of which is replaced atomically and without a flush of the {@link KeyValueStore}. The methods
 * block, must not run concurrently, and throw {@link StorageException}.
 */
public interface BlobStore {
    /** Returns the values by name, without the damaged ones. */
    Map<String, byte[]> readBlobs();

    /** Replaces the value of each name in {@code blobs}. All are durable on return. */
    void writeBlobs(Map<String, byte[]> blobs);
}
