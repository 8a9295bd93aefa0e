package dev.lattice.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.storage.KeyValueReader;
import dev.lattice.runtime.storage.StorageException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageLocatorTest {
    private static final int KEY_COUNT = 1_000;
    private static final int READABLE_RUN_LENGTH = 8;

    @ParameterizedTest
    @ValueSource(ints = {1, 12, 64})
    void skipsNoReadableKeyAfterAdjacentBadBlocks(int runLength) {
        assertEveryRunEndsAtFirstReadableKey(runLength);
    }

    @ParameterizedTest
    @ValueSource(ints = {65, 92, 300})
    void skipsNoReadableKeyAfterOverSixtyFourAdjacentBadBlocks(int runLength) {
        assertEveryRunEndsAtFirstReadableKey(runLength);
    }

    private static void assertEveryRunEndsAtFirstReadableKey(int runLength) {
        var indexesByKey = new TreeMap<byte[], Integer>(Arrays::compareUnsigned);
        for (int index = 0; index < KEY_COUNT; index++) {
            indexesByKey.put(createKey(index), index);
        }
        var locator = new DamageLocator(new DamagedReader(indexesByKey, runLength), value -> {});
        for (int index = 0; index + runLength < KEY_COUNT; index += runLength + READABLE_RUN_LENGTH) {
            byte[] readableKey = createKey(index);
            for (int blockCount = 0; blockCount < runLength; blockCount += 64) {
                readableKey = locator.findReadableKey(readableKey, new byte[] {'t'});
            }

            assertThat(indexesByKey.tailMap(readableKey).values()).startsWith(index + runLength);
        }
    }

    private static byte[] createKey(int index) {
        return ("s-contract-" + (1_000 + index)).getBytes(StandardCharsets.US_ASCII);
    }

    /** Each key has its own block. Runs of {@code runLength} bad blocks alternate with readable ones. */
    private record DamagedReader(NavigableMap<byte[], Integer> indexesByKey, int runLength) implements KeyValueReader {
        @Override
        public void scanRange(byte[] startKey, byte[] endKey, Predicate<KeyValue> visitor) {
            for (var entry : indexesByKey.subMap(startKey, endKey).entrySet()) {
                if (entry.getValue() % (runLength + READABLE_RUN_LENGTH) < runLength) {
                    throw new StorageException("Bad block=" + entry.getValue(), true, null);
                }
                if (!visitor.test(new KeyValue(entry.getKey(), new byte[0]))) {
                    return;
                }
            }
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            throw new UnsupportedOperationException("DamageLocator only scans");
        }

        @Override
        public @Nullable KeyValue findLast(byte[] startKey, byte[] endKey) {
            throw new UnsupportedOperationException("DamageLocator only scans");
        }
    }
}
