package dev.lattice.log.disk;

import dev.lattice.runtime.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One journal file: records followed by zeros. A record is {@code crc32c: u32, payloadBytes: u32, number: u64,
 * previousNumber: u64, payload}, and its checksum covers everything after the checksum.
 */
final class JournalSegment implements AutoCloseable {
    static final int HEADER_BYTES = 24;

    private static final int ZERO_BLOCK_BYTES = 4096;

    /** A decoded record. {@code previousNumber} exposes records or files that are missing before it. */
    record StoredRecord(long number, long previousNumber, byte[] payload) {}

    private final FileChannel channel;
    private long sizeBytes;

    /** Opens a file that {@link #createZeroFilledFile} created. */
    JournalSegment(Path file) throws IOException {
        channel = FileChannel.open(file, StandardOpenOption.WRITE);
    }

    /**
     * Creates a file whose blocks are all written, so that syncing a record later changes no file system metadata.
     */
    static void createZeroFilledFile(Path file, int capacityBytes) throws IOException {
        try (var channel = FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            ByteBuffer zeros = ByteBuffer.allocate(ZERO_BLOCK_BYTES);
            for (int offset = 0; offset < capacityBytes; offset += ZERO_BLOCK_BYTES) {
                writeFully(channel, zeros.clear(), offset);
            }
            channel.force(true);
        }
    }

    /**
     * Visits the records of {@code file}. In the last segment, an invalid record with no valid one after it is a write
     * that a crash interrupted, and is cut off. Anywhere else it is corruption.
     */
    static void replayFile(Path file, boolean lastSegment, Consumer<StoredRecord> visitor) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        int offset = 0;
        for (StoredRecord record = parseRecord(bytes, offset); record != null; record = parseRecord(bytes, offset)) {
            visitor.accept(record);
            offset += HEADER_BYTES + record.payload().length;
        }
        boolean hasInvalidBytes = IntStream.range(offset, bytes.limit()).anyMatch(index -> bytes.get(index) != 0);
        if (hasInvalidBytes
                && (!lastSegment
                        || IntStream.range(offset, bytes.limit())
                                .anyMatch(index -> parseRecord(bytes, index) != null))) {
            throw new StorageException("Journal file=" + file + " is damaged at offset=" + offset, true, null);
        }
        if (lastSegment) {
            // The sync also covers a complete record whose own sync the crash interrupted.
            truncateFile(file, offset);
        }
    }

    static void truncateFile(Path file, long sizeBytes) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(sizeBytes).force(true);
        }
    }

    /** Returns the bytes of the records that were appended successfully. */
    long getSizeBytes() {
        return sizeBytes;
    }

    void appendRecord(StoredRecord record) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + record.payload().length)
                .putInt(0)
                .putInt(record.payload().length)
                .putLong(record.number())
                .putLong(record.previousNumber())
                .put(record.payload())
                .flip();
        bytes.putInt(0, computeChecksum(bytes, 0, bytes.limit()));
        writeFully(channel, bytes, sizeBytes);
        channel.force(false);
        sizeBytes += bytes.limit();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static @Nullable StoredRecord parseRecord(ByteBuffer bytes, int offset) {
        int maxPayloadBytes = bytes.limit() - offset - HEADER_BYTES;
        if (maxPayloadBytes < 0) {
            return null;
        }
        int payloadBytes = bytes.getInt(offset + 4);
        long number = bytes.getLong(offset + 8);
        long previousNumber = bytes.getLong(offset + 16);
        // No real number needs over 48 bits, which spares the checksum at almost every offset of a damaged file.
        boolean plausible = payloadBytes >= 0
                && payloadBytes <= maxPayloadBytes
                && number >>> 48 == 0
                && previousNumber >= -1
                && previousNumber < number;
        if (!plausible || bytes.getInt(offset) != computeChecksum(bytes, offset, HEADER_BYTES + payloadBytes)) {
            return null;
        }
        var payload = new byte[payloadBytes];
        bytes.get(offset + HEADER_BYTES, payload);
        return new StoredRecord(number, previousNumber, payload);
    }

    private static int computeChecksum(ByteBuffer bytes, int recordOffset, int recordBytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice(recordOffset + Integer.BYTES, recordBytes - Integer.BYTES));
        return (int) checksum.getValue();
    }

    private static void writeFully(FileChannel channel, ByteBuffer bytes, long fileOffset) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, fileOffset + bytes.position());
        }
    }
}
