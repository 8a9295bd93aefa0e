package dev.lattice.archive.storage;

import dev.lattice.runtime.disk.FileOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** Stores each object as a file. A killed writer can leave a file whose name is a key and a suffix that ends in ".tmp". */
record DirectoryStore(Path root) implements ObjectStore {
    @Override
    public ObjectStore openChild(String name) {
        return new DirectoryStore(root.resolve(name));
    }

    @Override
    public String getLocation(String key) {
        return root.resolve(key).toString();
    }

    @Override
    public void writeObject(String key, byte[] content) throws IOException {
        Path file = root.resolve(key);
        Path directory = Objects.requireNonNull(file.getParent());
        createDirectories(directory);
        Path temporaryFile = root.resolve(key + "." + UUID.randomUUID() + ".tmp");
        try {
            Files.createFile(
                    temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            FileOperations.syncPath(Files.write(temporaryFile, content));
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        FileOperations.syncPath(directory);
    }

    @Override
    public InputStream openObject(String key) throws IOException {
        return Files.newInputStream(root.resolve(key));
    }

    @Override
    public List<String> listKeys(String directory, String afterKey) throws IOException {
        List<String> keys = new ArrayList<>();
        for (String name : listNames(root.resolve(directory))) {
            String key = directory + "/" + name;
            if (key.compareTo(afterKey) > 0 || afterKey.startsWith(key + "/")) {
                keys.addAll(isDirectory(root.resolve(key)) ? listKeys(key, afterKey) : List.of(key));
            }
        }
        return keys;
    }

    @Override
    public List<String> listNames() throws IOException {
        return listNames(root);
    }

    @Override
    public void deleteObject(String key) throws IOException {
        Path file = root.resolve(key);
        Files.deleteIfExists(file);
        Path directory = Objects.requireNonNull(file.getParent());
        if (!directory.equals(root)) {
            // This fails unless the directory is empty.
            boolean unused = directory.toFile().delete();
        }
    }

    private static List<String> listNames(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> String.valueOf(path.getFileName()))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException absent) {
            return List.of();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    /** {@link Files#isDirectory} also returns false after an I/O error, which would hide a directory's keys. */
    private static boolean isDirectory(Path path) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
        } catch (NoSuchFileException absent) {
            return false;
        }
    }

    /** Only their owner can read the new directories, since they hold documents. */
    private static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = Objects.requireNonNull(directory.getParent());
            createDirectories(parent);
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            FileOperations.syncPath(parent);
        }
    }
}
