package dev.lattice.log.storage;

import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.Consumer;

/** Finds the end of unreadable keys by probing {@code source}. {@code checkValue} may report a value as corrupt. */
public record DamageLocator(KeyValueReader source, Consumer<KeyValueReader.KeyValue> checkValue) {
    /** How far past its first differing byte the end of a lost range is located. */
    private static final int PRECISION_BYTES = 16;

    /** Returns a key shortly after the damage at {@code unreadableKey}. Skips ever shorter prefixes, and then bisects. */
    public byte[] findReadableKey(byte[] unreadableKey, byte[] endKey) {
        int length = unreadableKey.length;
        byte[] lowKey = unreadableKey;
        byte[] highKey = incrementPrefix(unreadableKey, length);
        while (!isReadable(highKey, endKey)) {
            lowKey = highKey;
            highKey = incrementPrefix(unreadableKey, --length);
        }
        length += PRECISION_BYTES;
        for (int step = 0; step < PRECISION_BYTES * Byte.SIZE; step++) {
            byte[] middleKey = toKey(
                    toNumber(lowKey, length).add(toNumber(highKey, length)).shiftRight(1), length);
            if (Arrays.compareUnsigned(middleKey, lowKey) <= 0) {
                break;
            } else if (isReadable(middleKey, endKey)) {
                highKey = middleKey;
            } else {
                lowKey = middleKey;
            }
        }
        return highKey;
    }

    private boolean isReadable(byte[] key, byte[] endKey) {
        return Arrays.compareUnsigned(key, endKey) >= 0
                || tryRead(() -> source.scanRange(key, endKey, value -> {
                    checkValue.accept(value);
                    return false;
                }));
    }

    static byte[] incrementPrefix(byte[] key, int length) {
        return toKey(toNumber(key, length).add(BigInteger.ONE), length);
    }

    private static BigInteger toNumber(byte[] key, int length) {
        return new BigInteger(1, Arrays.copyOf(key, length));
    }

    private static byte[] toKey(BigInteger number, int length) {
        byte[] bytes = number.toByteArray();
        return Arrays.copyOfRange(bytes, bytes.length - length, bytes.length);
    }

    /** Returns false if {@code read} reports corruption. */
    public static boolean tryRead(Runnable read) {
        try {
            read.run();
            return true;
        } catch (StorageException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            return false;
        }
    }
}
