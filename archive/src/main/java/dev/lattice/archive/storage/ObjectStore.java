package dev.lattice.archive.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A directory or an S3 prefix. Keys are relative paths with slashes. Methods block, and are thread-safe. */
public interface ObjectStore {
    /** An overwritten or deleted version that a bucket with versioning keeps, or the marker of a deletion. */
    record OldVersion(String key, String versionId) {}

    /** Opens a directory, or {@code s3://BUCKET/PREFIX}. Neither is accessed yet. */
    static ObjectStore open(String location) {
        if (location.startsWith(S3Store.SCHEME)) {
            return S3Store.open(location);
        }
        if (location.isBlank() || location.matches("\\p{Alpha}\\w*://.*")) {
            throw new IllegalArgumentException("location='" + location + "' must be a directory or s3://BUCKET/PREFIX");
        }
        return new DirectoryStore(Path.of(location).toAbsolutePath().normalize());
    }

    /** Returns the store of the keys that start with {@code name} and a slash. */
    ObjectStore openChild(String name);

    /** Returns the path or URL of {@code key}, or of this store for an empty one. */
    String getLocation(String key);

    /** Returns what {@link #open} needs for this store. */
    default String getUrl() {
        return getLocation("");
    }

    /** Creates or replaces an object, atomically and durably. After a failure, the write may still take effect. */
    void writeObject(String key, byte[] content) throws IOException;

    /** Throws a {@link NoSuchFileException} if {@code key} has no object. */
    InputStream openObject(String key) throws IOException;

    default Optional<byte[]> readObject(String key) throws IOException {
        try (InputStream input = openObject(key)) {
            return Optional.of(input.readAllBytes());
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        }
    }

    /** Returns the keys in {@code directory}, at any depth, that are greater than {@code afterKey}, in order. */
    List<String> listKeys(String directory, String afterKey) throws IOException;

    /** Returns the distinct first elements of all keys, in order. */
    List<String> listNames() throws IOException;

    /** Does nothing if {@code key} has no object. */
    void deleteObject(String key) throws IOException;

    /**
     * Returns the old versions of the keys that start with {@code keyPrefix}. Those of one key are ordered from the oldest, and
     * its markers follow them, because the deletion of a marker would make a remaining version current again.
     */
    default List<OldVersion> listOldVersions(String keyPrefix) throws IOException {
        return List.of();
    }

    /** Permanently deletes a result of {@link #listOldVersions}. */
    default void deleteVersion(OldVersion version) throws IOException {
        throw new UnsupportedOperationException(getLocation("") + " has no versions");
    }
}
