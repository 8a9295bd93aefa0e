package dev.lattice.loadgen.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes the directory trees of stopped nodes. */
public final class DataDirectories {
    private DataDirectories() {}

    public static void deleteTree(Path root) throws IOException {
        List<Path> paths = listTree(root);
        for (int index = paths.size() - 1; index >= 0; index--) {
            Files.delete(paths.get(index));
        }
    }

    static void copyTree(Path source, Path destination) throws IOException {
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
