package dev.lattice.log.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** What a power loss can do to the bytes that were written to a file after its last fsync. */
public final class PowerLoss {
    private static final int SECTOR_BYTES = 512;

    private PowerLoss() {}

    /**
     * Keeps the unsynced bytes of an append-only file, truncates them between two writes or within one, or tears them.
     *
     * @param writeEndOffsets the file's size at its last fsync, then after each later write
     */
    public static void damageAppendedBytes(Path file, List<Long> writeEndOffsets, RandomGenerator random)
            throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int syncedBytes = Math.toIntExact(writeEndOffsets.get(0));
        switch (random.nextInt(4)) {
            case 0 -> {}
            case 1 ->
                bytes = Arrays.copyOf(
                        bytes, Math.toIntExact(writeEndOffsets.get(random.nextInt(writeEndOffsets.size()))));
            case 2 -> bytes = Arrays.copyOf(bytes, random.nextInt(syncedBytes, bytes.length + 1));
            default -> tearBytes(bytes, syncedBytes, random);
        }
        Files.write(file, bytes);
    }

    /** Zeroes the bytes from {@code startOffset} on in a random set of sectors, which reach the disk in any order. */
    public static void tearBytes(byte[] bytes, int startOffset, RandomGenerator random) {
        double lossProbability = random.nextDouble();
        int offset = startOffset;
        while (offset < bytes.length) {
            int endOffset = Math.min(bytes.length, (offset / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (random.nextDouble() < lossProbability) {
                Arrays.fill(bytes, offset, endOffset, (byte) 0);
            }
            offset = endOffset;
        }
    }
}
