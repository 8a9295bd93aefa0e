package dev.lattice.runtime.storage;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads keys in unsigned byte order. Methods block, are thread-safe and throw {@link StorageException}. */
public interface KeyValueReader {
    /** A stored key and its value. */
    record KeyValue(byte[] key, byte[] value) {}

    byte @Nullable [] get(byte[] key);

    /** Visits the keys in {@code [startKey, endKey)} in ascending order, until {@code visitor} returns false. */
    void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor);

    /** Returns the greatest key in {@code [startKey, endKey)}. */
    @Nullable
    KeyValue findLast(byte[] startKey, byte[] endKey);
}
