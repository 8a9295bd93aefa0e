package dev.lattice.runtime.storage;

import org.jspecify.annotations.Nullable;

/** A disk operation failed. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final boolean corruption;

    /** Creates an exception; {@code corruption} means that stored data is damaged, so a retry cannot succeed. */
    public StorageException(String message, boolean corruption, @Nullable Throwable cause) {
        super(message, cause);
        this.corruption = corruption;
    }

    public boolean isCorruption() {
        return corruption;
    }
}
