package dev.lattice.log.rocksdb;

import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of a store's manifest, without which no table file can be read. RocksDB only appends to a manifest, so the
 * copy is always a prefix of it. See journal/bugs/damaged-manifest-discards-store.md.
 */
final class ManifestCopy {
    static final String FILE_PREFIX = "COPY-";

    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestCopy.class);

    private final Path directory;

    ManifestCopy(Path directory) {
        this.directory = directory;
    }

    /** Replaces the start of the current manifest by its copy, if more of that is intact. The store must be closed. */
    static void restoreManifest(Path directory) throws IOException {
        Path manifest = ManifestRepair.readManifestPath(directory).orElse(null);
        if (manifest == null) {
            return;
        }
        byte[] originalBytes = readBytesOrEmpty(manifest);
        byte[] copiedBytes = readBytesOrEmpty(getCopyPath(manifest));
        int validBytes = ManifestRepair.countValidBytes(copiedBytes);
        if (validBytes <= ManifestRepair.countValidBytes(originalBytes)) {
            return;
        }
        LOGGER.error("Restoring byteCount={} of the damaged file={} from its copy", validBytes, manifest);
        byte[] restoredBytes = Arrays.copyOf(originalBytes, Math.max(originalBytes.length, validBytes));
        System.arraycopy(copiedBytes, 0, restoredBytes, 0, validBytes);
        Path temporaryFile = Files.write(directory.resolve(FILE_PREFIX + "restored"), restoredBytes);
        FileOperations.syncPath(temporaryFile);
        Files.move(temporaryFile, manifest, StandardCopyOption.ATOMIC_MOVE);
        FileOperations.syncPath(directory);
    }

    /** A failure is only logged, because the store works without the copy, and the next call completes it. */
    synchronized void updateCopy() {
        try {
            appendNewBytes(ManifestRepair.readManifestPath(directory)
                    .orElseThrow(() -> new IOException("CURRENT names no manifest")));
        } catch (IOException exception) {
            LOGGER.warn("Cannot copy the manifest in directory={}: {}", directory, exception.toString());
        }
    }

    private void appendNewBytes(Path manifest) throws IOException {
        Path copy = getCopyPath(manifest);
        boolean isNew = Files.notExists(copy);
        try (var source = FileChannel.open(manifest);
                var target = FileChannel.open(copy, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            long copiedBytes = target.size();
            if (source.size() > copiedBytes) {
                target.transferFrom(source.position(copiedBytes), copiedBytes, source.size() - copiedBytes);
                target.force(false);
            }
        }
        if (isNew) {
            try (var files = Files.newDirectoryStream(directory, FILE_PREFIX + "*")) {
                for (Path file : files) {
                    if (!file.equals(copy)) {
                        Files.delete(file);
                    }
                }
            }
            FileOperations.syncPath(directory);
        }
    }

    private static Path getCopyPath(Path manifest) {
        return manifest.resolveSibling(FILE_PREFIX + manifest.getFileName());
    }

    private static byte[] readBytesOrEmpty(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (AccessDeniedException exception) {
            throw exception;
        } catch (IOException exception) {
            // The file is missing, or one of its sectors is unreadable.
            return new byte[0];
        }
    }
}
