package dev.lattice.cli.warmup;

import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one warm-up. Their directory names the process, so that the next start can delete those of a killed one. */
record WarmupDirectory(Path path) implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmupDirectory.class);
    private static final String PREFIX = "lattice-warmup-";
    private static final Pattern NAME_WITH_PROCESS_ID = Pattern.compile(PREFIX + "(\\d{1,10})-\\d+");

    static WarmupDirectory create(Path parentDirectory) throws IOException {
        return new WarmupDirectory(Files.createTempDirectory(
                Files.createDirectories(parentDirectory),
                PREFIX + ProcessHandle.current().pid() + "-"));
    }

    /** Deletes the directories of processes that have ended. Call it before {@link #create}. */
    static void deleteAbandoned(Path parentDirectory) {
        if (!Files.isDirectory(parentDirectory)) {
            return;
        }
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(parentDirectory, PREFIX + "[0-9]*")) {
            for (Path directory : directories) {
                if (!isInUse(directory) && Files.isWritable(directory)) {
                    FileOperations.deleteTree(directory);
                }
            }
        } catch (IOException | UncheckedIOException exception) {
            LOGGER.warn("Cannot delete an earlier warm-up's files in {}: {}", parentDirectory, exception.toString());
        }
    }

    @Override
    public void close() throws IOException {
        FileOperations.deleteTree(path);
    }

    /** In a container, a restarted process has the ID of its predecessor. */
    private static boolean isInUse(Path directory) {
        Matcher name = NAME_WITH_PROCESS_ID.matcher(directory.getFileName().toString());
        return name.matches()
                && ProcessHandle.of(Long.parseLong(name.group(1)))
                        .filter(process -> !process.equals(ProcessHandle.current()))
                        .isPresent();
    }
}
