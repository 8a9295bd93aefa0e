package dev.lattice.log.disk;

import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.BlobStore;
import dev.lattice.runtime.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link BlobStore} with one file per value, which starts with its CRC32C. The first write creates the directory. */
public final class FileBlobStore implements BlobStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileBlobStore.class);
    private static final String SUFFIX = ".blob";

    private final Path directory;

    public FileBlobStore(Path directory) {
        this.directory = directory.toAbsolutePath();
    }

    @Override
    public Map<String, byte[]> readBlobs() {
        var blobs = new TreeMap<String, byte[]>();
        if (Files.notExists(directory)) {
            return blobs;
        }
        try (var files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
            for (Path file : files) {
                String fileName = file.getFileName().toString();
                try {
                    blobs.put(fileName.substring(0, fileName.length() - SUFFIX.length()), readValue(file));
                } catch (IOException exception) {
                    LOGGER.error("Skipping the unreadable file={}", file, exception);
                }
            }
        } catch (IOException | DirectoryIteratorException exception) {
            throw new StorageException("Cannot list directory=" + directory + ": " + exception, false, exception);
        }
        return blobs;
    }

    @Override
    public void writeBlobs(Map<String, byte[]> blobs) {
        try {
            if (Files.notExists(directory)) {
                Files.createDirectory(directory);
                FileOperations.syncPath(Objects.requireNonNull(directory.getParent()));
            }
            for (var blob : blobs.entrySet()) {
                byte[] value = blob.getValue();
                Path temporaryFile = Files.write(
                        directory.resolve("next.tmp"),
                        ByteBuffer.allocate(Integer.BYTES + value.length)
                                .putInt(computeChecksum(value))
                                .put(value)
                                .array());
                FileOperations.syncPath(temporaryFile);
                Files.move(temporaryFile, directory.resolve(blob.getKey() + SUFFIX), StandardCopyOption.ATOMIC_MOVE);
            }
            FileOperations.syncPath(directory);
        } catch (IOException exception) {
            throw new StorageException("Cannot write to directory=" + directory + ": " + exception, false, exception);
        }
    }

    private static byte[] readValue(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length <= Integer.BYTES) {
            throw new IOException("The file is truncated at length=" + bytes.length);
        }
        byte[] value = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
        if (ByteBuffer.wrap(bytes).getInt() != computeChecksum(value)) {
            throw new IOException("The checksum does not match the value of length=" + value.length);
        }
        return value;
    }

    private static int computeChecksum(byte[] value) {
        var checksum = new CRC32C();
        checksum.update(value);
        return (int) checksum.getValue();
    }
}
