package dev.lattice.log.storage;

import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds the end of unreadable keys by probing {@code source}. {@code checkValue} may report a value as corrupt. */
public record DamageLocator(KeyValueReader source, Consumer<KeyValueReader.KeyValue> checkValue) {
    /** How far past its first differing byte the end of a lost range is located. */
    private static final int PRECISION_BYTES = 16;

    /** Bounds the duration of one call. Each block costs about 150 reads. */
    private static final int MAX_ADJACENT_BLOCK_COUNT = 64;

    /**
     * Returns a key shortly after the damage at {@code unreadableKey}. An error message names its bad block, so a probe
     * that meets a later one does not extend the damage over the readable keys between them. After {@link
     * #MAX_ADJACENT_BLOCK_COUNT} blocks, the key is the start of the next bad one, where the caller continues.
     */
    public byte[] findReadableKey(byte[] unreadableKey, byte[] endKey) {
        byte[] key = unreadableKey;
        for (int blockCount = 0; blockCount < MAX_ADJACENT_BLOCK_COUNT; blockCount++) {
            Optional<String> error = findReadError(key, endKey);
            key = findNextKey(
                    key,
                    probeKey -> error.isEmpty()
                            ? isReadable(probeKey, endKey)
                            : !findReadError(probeKey, endKey).equals(error));
            if (isReadable(key, endKey)) {
                return key;
            }
        }
        // Messages that differ with each read would never let the caller advance.
        return findReadError(key, endKey).equals(findReadError(key, endKey))
                ? key
                : findNextKey(key, probeKey -> isReadable(probeKey, endKey));
    }

    /** Returns whether the first value from {@code key} on can be read, or none precedes {@code endKey}. */
    boolean isReadable(byte[] key, byte[] endKey) {
        return findReadError(key, endKey).isEmpty();
    }

    /** Returns a low key after {@code startKey} that {@code isAccepted}. Skips ever shorter prefixes, and then bisects. */
    private static byte[] findNextKey(byte[] startKey, Predicate<byte[]> isAccepted) {
        int length = startKey.length;
        byte[] lowKey = startKey;
        byte[] highKey = incrementPrefix(startKey, length);
        while (!isAccepted.test(highKey)) {
            lowKey = highKey;
            highKey = incrementPrefix(startKey, --length);
        }
        length += PRECISION_BYTES;
        for (int step = 0; step < PRECISION_BYTES * Byte.SIZE; step++) {
            byte[] middleKey = toKey(
                    toNumber(lowKey, length).add(toNumber(highKey, length)).shiftRight(1), length);
            if (Arrays.compareUnsigned(middleKey, lowKey) <= 0) {
                break;
            } else if (isAccepted.test(middleKey)) {
                highKey = middleKey;
            } else {
                lowKey = middleKey;
            }
        }
        return highKey;
    }

    private Optional<String> findReadError(byte[] key, byte[] endKey) {
        if (Arrays.compareUnsigned(key, endKey) >= 0) {
            return Optional.empty();
        }
        return findCorruption(() -> source.scanRange(key, endKey, value -> {
                    checkValue.accept(value);
                    return false;
                }))
                .map(exception -> String.valueOf(exception.getMessage()));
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
        return findCorruption(read).isEmpty();
    }

    private static Optional<StorageException> findCorruption(Runnable read) {
        try {
            read.run();
            return Optional.empty();
        } catch (StorageException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            return Optional.of(exception);
        }
    }
}
