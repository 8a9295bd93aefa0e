package dev.lattice.archive.format;

import dev.lattice.archive.storage.ObjectStore;

/** An object is missing, or differs from what was written. Another attempt to read it would find the same. */
public final class DamagedObjectException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    DamagedObjectException(ObjectStore store, String key, String detail) {
        super(store.getLocation(key) + " is missing or damaged: " + detail);
    }
}
