package dev.lattice.log.rocksdb;

import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a damaged {@code CURRENT} file, and truncates the manifest record that a power loss has torn. RocksDB opens a manifest whose last record is cut short, but
 * not one in which that record lacks a sector. The file is a sequence of blocks, each filled with fragments of {@code
 * maskedCrc32c: u32, payloadBytes: u16, type: u8, payload}, in little-endian order.
 */
final class ManifestRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestRepair.class);
    private static final String CURRENT_FILE = "CURRENT";
    private static final String MANIFEST_PATTERN = "MANIFEST-[0-9]+";
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

    /** Exceeds what one flush or compaction appends. Earlier damage is left as it is, for a manual repair. */
    private static final int MAX_UNSYNCED_BYTES = 8 << 10;

    private ManifestRepair() {}

    /**
     * Makes {@code CURRENT} name the store's only manifest, if it names none. Without that file, RocksDB would create an
     * empty database and delete every table file.
     *
     * @throws StorageException that reports corruption if there is no manifest, or several, of which one may be incomplete
     */
    static void repairCurrentFile(Path directory) throws IOException {
        if (findCurrentManifest(directory).isPresent()) {
            return;
        }
        List<String> names;
        try (Stream<Path> files = Files.list(directory)) {
            names = files.map(file -> file.getFileName().toString()).toList();
        }
        if (!names.contains(CURRENT_FILE)
                && names.stream().noneMatch(name -> name.endsWith(".sst") || name.endsWith(".log"))) {
            return;
        }
        List<String> manifestNames =
                names.stream().filter(name -> name.matches(MANIFEST_PATTERN)).toList();
        if (manifestNames.size() != 1) {
            throw new StorageException(
                    "CURRENT names none of manifests=" + manifestNames + " in directory=" + directory, true, null);
        }
        LOGGER.error("Rewriting the damaged CURRENT file in directory={}", directory);
        Path current = directory.resolve(CURRENT_FILE);
        Files.deleteIfExists(current);
        FileOperations.syncPath(Files.writeString(current, manifestNames.get(0) + "\n"));
        FileOperations.syncPath(directory);
    }

    private static Optional<Path> findCurrentManifest(Path directory) throws IOException {
        return readManifestPath(directory).filter(Files::exists);
    }

    /** Returns the file that {@code CURRENT} names, which may be missing. */
    static Optional<Path> readManifestPath(Path directory) throws IOException {
        String content;
        try {
            content = Files.readString(directory.resolve(CURRENT_FILE), StandardCharsets.ISO_8859_1);
        } catch (AccessDeniedException exception) {
            throw exception;
        } catch (IOException exception) {
            // The file is missing, or its sector is unreadable.
            return Optional.empty();
        }
        return content.matches(MANIFEST_PATTERN + "\n")
                ? Optional.of(directory.resolve(content.strip()))
                : Optional.empty();
    }

    /** Returns whether the manifest in {@code directory} had a torn end, which is now removed. */
    static boolean truncateTornRecord(Path directory) throws IOException {
        Path manifest = findCurrentManifest(directory).orElse(null);
        if (manifest == null) {
            return false;
        }
        byte[] bytes = Files.readAllBytes(manifest);
        int validBytes = countValidBytes(bytes);
        if (validBytes == bytes.length || bytes.length - validBytes > MAX_UNSYNCED_BYTES) {
            return false;
        }
        try (var channel = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
            channel.truncate(validBytes).force(true);
        }
        return true;
    }

    /** Returns the length of the intact fragments at the start of {@code manifest}. */
    static int countValidBytes(byte[] manifest) {
        ByteBuffer bytes = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
        int offset = 0;
        while (offset + HEADER_BYTES <= bytes.limit()) {
            int endOffset = offset + HEADER_BYTES + Short.toUnsignedInt(bytes.getShort(offset + Integer.BYTES));
            if (endOffset > bytes.limit() || bytes.getInt(offset) != computeChecksum(bytes, offset, endOffset)) {
                break;
            }
            int blockRemainder = BLOCK_BYTES - endOffset % BLOCK_BYTES;
            offset = blockRemainder < HEADER_BYTES ? endOffset + blockRemainder : endOffset;
        }
        return Math.min(offset, manifest.length);
    }

    private static int computeChecksum(ByteBuffer bytes, int offset, int endOffset) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice(offset + TYPE_OFFSET, endOffset - offset - TYPE_OFFSET));
        return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA;
    }
}
