package dev.lattice.cli.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes' crash markers in shared memory. A marker outlives its directory, so a link beside it names that. */
public final class CrashMarkerFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(CrashMarkerFiles.class);
    private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");
    private static final String PREFIX = "lattice-";
    private static final String LINK_SUFFIX = ".directory";

    /** Captures the directory of a local cluster. */
    private static final Pattern LOCAL_DATA_DIRECTORY =
            Pattern.compile("(.+)/(?:sequencer-[0-9]+/replicas|coordinator-[0-9]+)");

    private CrashMarkerFiles() {}

    /** Returns the marker's file for {@code dataDirectory}, which must be a real path. */
    static Path prepareMarkerFile(Path dataDirectory) throws IOException {
        if (!Files.isDirectory(SHARED_MEMORY_DIRECTORY)) {
            // Without shared memory the marker lasts for one start only, so every crash is treated as a power loss.
            return Files.createTempFile(PREFIX, null);
        }
        String markerName =
                PREFIX + UUID.nameUUIDFromBytes(dataDirectory.toString().getBytes(StandardCharsets.UTF_8));
        Path link = SHARED_MEMORY_DIRECTORY.resolve(markerName + LINK_SUFFIX);
        if (!Files.isSymbolicLink(link)) {
            Files.createSymbolicLink(link, dataDirectory);
        }
        return SHARED_MEMORY_DIRECTORY.resolve(markerName);
    }

    /**
     * Deletes the markers of local clusters whose directories are gone. One whose node alone has lost its directory stays,
     * because it proves a restored copy of that directory old.
     */
    public static void deleteOrphanedMarkers() {
        if (!Files.isDirectory(SHARED_MEMORY_DIRECTORY)) {
            return;
        }
        try (DirectoryStream<Path> links =
                Files.newDirectoryStream(SHARED_MEMORY_DIRECTORY, PREFIX + "*" + LINK_SUFFIX)) {
            links.forEach(CrashMarkerFiles::deleteIfOrphaned);
        } catch (IOException exception) {
            LOGGER.warn("Cannot list the crash markers in directory={}", SHARED_MEMORY_DIRECTORY, exception);
        }
    }

    private static void deleteIfOrphaned(Path link) {
        try {
            Matcher target =
                    LOCAL_DATA_DIRECTORY.matcher(Files.readSymbolicLink(link).toString());
            if (target.matches() && Files.notExists(Path.of(target.group(1)))) {
                Files.deleteIfExists(Path.of(link.toString().replace(LINK_SUFFIX, "")));
                Files.deleteIfExists(link);
            }
        } catch (IOException exception) {
            // The link belongs to another user, or another process has just deleted it.
            LOGGER.debug("Skipping the crash marker of link={}", link, exception);
        }
    }
}
