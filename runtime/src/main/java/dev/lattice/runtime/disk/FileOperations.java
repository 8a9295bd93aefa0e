package dev.lattice.runtime.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Blocking file operations that {@link Files} lacks. A tree that does not exist counts as empty. */
public final class FileOperations {
    private FileOperations() {}

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    public static void deleteTree(Path root) throws IOException {
        List<Path> paths = listTree(root);
        for (int index = paths.size() - 1; index >= 0; index--) {
            Files.delete(paths.get(index));
        }
    }

    public static void copyTree(Path source, Path destination) throws IOException {
        for (Path path : listTree(source)) {
            Files.copy(path, destination.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    private static List<Path> listTree(Path root) throws IOException {
        if (!Files.exists(root)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }
}
