package dev.lattice.archive.format;

import dev.lattice.archive.storage.ObjectStore;
import java.io.IOException;

/** An object is missing, or differs from what was written, in each of several reads. */
public final class DamagedObjectException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;
    private static final int READ_ATTEMPT_COUNT = 3;

    /** Reads an object and checks it. */
    interface CheckedRead<T> {
        T readValue() throws IOException;
    }

    /** Repeats {@code read} while it finds damage, which may have arisen in the transfer. */
    static <T> T confirmDamage(CheckedRead<T> read) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.readValue();
            } catch (DamagedObjectException damage) {
                if (attempt == READ_ATTEMPT_COUNT) {
                    throw damage;
                }
            }
        }
    }

    DamagedObjectException(ObjectStore store, String key, String detail) {
        super(store.getLocation(key) + " is missing or damaged: " + detail);
    }
}
