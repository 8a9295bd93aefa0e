package dev.lattice.log.rocksdb;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * Truncates the manifest record that a power loss has torn. RocksDB opens a manifest whose last record is cut short, but
 * not one in which that record lacks a sector. The file is a sequence of blocks, each filled with fragments of {@code
 * maskedCrc32c: u32, payloadBytes: u16, type: u8, payload}, in little-endian order.
 */
final class ManifestRepair {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

    /** Exceeds what one flush or compaction appends. Earlier damage is left as it is, for a manual repair. */
    private static final int MAX_UNSYNCED_BYTES = 8 << 10;

    private ManifestRepair() {}

    /** Returns whether the manifest in {@code directory} had a torn end, which is now removed. */
    static boolean truncateTornRecord(Path directory) throws IOException {
        Path current = directory.resolve("CURRENT");
        String name = Files.exists(current)
                ? Files.readString(current, StandardCharsets.ISO_8859_1).strip()
                : "";
        if (!name.matches("MANIFEST-[0-9]+") || Files.notExists(directory.resolve(name))) {
            return false;
        }
        Path manifest = directory.resolve(name);
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        int validBytes = countValidBytes(bytes);
        if (validBytes >= bytes.limit() || bytes.limit() - validBytes > MAX_UNSYNCED_BYTES) {
            return false;
        }
        try (var channel = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
            channel.truncate(validBytes).force(true);
        }
        return true;
    }

    private static int countValidBytes(ByteBuffer bytes) {
        int offset = 0;
        while (offset + HEADER_BYTES <= bytes.limit()) {
            int endOffset = offset + HEADER_BYTES + Short.toUnsignedInt(bytes.getShort(offset + Integer.BYTES));
            if (endOffset > bytes.limit() || bytes.getInt(offset) != computeChecksum(bytes, offset, endOffset)) {
                break;
            }
            int blockRemainder = BLOCK_BYTES - endOffset % BLOCK_BYTES;
            offset = blockRemainder < HEADER_BYTES ? endOffset + blockRemainder : endOffset;
        }
        return offset;
    }

    private static int computeChecksum(ByteBuffer bytes, int offset, int endOffset) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice(offset + TYPE_OFFSET, endOffset - offset - TYPE_OFFSET));
        return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA;
    }
}
