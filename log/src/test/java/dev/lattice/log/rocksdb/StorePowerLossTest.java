package dev.lattice.log.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lattice.runtime.storage.WriteBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorePowerLossTest {
    private static final int SEED_COUNT = Integer.getInteger("lattice.powerLossSeeds", 4);
    private static final int CRASHES_PER_SEED = 50;

    @TempDir
    private Path directory;

    @Test
    void recoversPrefixThatIncludesEverySyncedWrite() throws IOException {
        int lossCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            lossCount += runCrashes(seed);
        }
        assertThat(lossCount).as("crashes that lost unsynced writes").isGreaterThan(SEED_COUNT * CRASHES_PER_SEED / 4);
    }

    private int runCrashes(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        int lossCount = 0;
        try (var store = new PowerLossStore(directory.resolve("store-" + seed), random)) {
            int writtenCount = 0;
            for (int crash = 0; crash < CRASHES_PER_SEED; crash++) {
                int syncedCount = writtenCount;
                for (int count = random.nextInt(1, 16); count > 0; count--) {
                    var value = new byte[random.nextInt(1, 16 << random.nextInt(13))];
                    random.nextBytes(value);
                    boolean sync = random.nextInt(10) == 0;
                    store.write(new WriteBatch().put(encodeKey(writtenCount++), value), sync);
                    syncedCount = sync ? writtenCount : syncedCount;
                }
                store.cutPower();
                List<Integer> keys = readKeys(store);
                assertThat(keys)
                        .as("seed=%d, crash=%d", seed, crash)
                        .hasSizeBetween(syncedCount, writtenCount)
                        .isEqualTo(IntStream.range(0, keys.size()).boxed().toList());
                lossCount += keys.size() < writtenCount ? 1 : 0;
                writtenCount = keys.size();
            }
        }
        return lossCount;
    }

    private static List<Integer> readKeys(PowerLossStore store) {
        var keys = new ArrayList<Integer>();
        store.scanRange(
                encodeKey(0),
                encodeKey(Integer.MAX_VALUE),
                item -> keys.add(ByteBuffer.wrap(item.key()).getInt()));
        return keys;
    }

    private static byte[] encodeKey(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }
}
