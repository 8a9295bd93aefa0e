package dev.lattice.log.storage;

import dev.lattice.runtime.storage.StorageException;

/** Separates disk failures, which the log survives, from broken invariants, which it does not. */
public final class StorageFailures {
    private StorageFailures() {}

    /** Returns {@code failure} if the disk caused it, and throws it otherwise. */
    public static StorageException requireStorageFailure(RuntimeException failure) {
        if (failure instanceof StorageException storageFailure) {
            return storageFailure;
        }
        throw failure;
    }
}
