package dev.lattice.archive;

import dev.lattice.archive.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bucket with versioning, in memory. {@code interceptor} can delay, fail, repeat or truncate each call. */
record MemoryStore(
        NavigableMap<String, byte[]> objects,
        Map<OldVersion, byte[]> oldVersions,
        AtomicLong versionCount,
        String prefix,
        Interceptor interceptor)
        implements ObjectStore {
    interface Interceptor {
        /** Runs a write or a deletion. */
        default void runChange(String key, Runnable change) throws IOException {
            change.run();
        }

        /** Precedes a read or a listing, and returns the fraction of its result that arrives. Below 0, an object seems absent. */
        default double startRead(String key) throws IOException {
            return 1;
        }
    }

    MemoryStore() {
        this(
                new ConcurrentSkipListMap<>(),
                Collections.synchronizedMap(new LinkedHashMap<>()),
                new AtomicLong(),
                "",
                new Interceptor() {});
    }

    MemoryStore withInterceptor(Interceptor newInterceptor) {
        return new MemoryStore(objects, oldVersions, versionCount, prefix, newInterceptor);
    }

    @Override
    public ObjectStore openChild(String name) {
        return new MemoryStore(objects, oldVersions, versionCount, prefix + name + "/", interceptor);
    }

    @Override
    public String getLocation(String key) {
        return prefix + key;
    }

    @Override
    public void writeObject(String key, byte[] content) throws IOException {
        interceptor.runChange(prefix + key, () -> keepVersion(key, objects.put(prefix + key, content)));
    }

    @Override
    public InputStream openObject(String key) throws IOException {
        double fraction = interceptor.startRead(prefix + key);
        byte[] content = objects.get(prefix + key);
        if (content == null || fraction < 0) {
            throw new NoSuchFileException(prefix + key);
        }
        return new ByteArrayInputStream(Arrays.copyOf(content, (int) (fraction * content.length)));
    }

    @Override
    public List<String> listKeys(String directory, String afterKey) throws IOException {
        double fraction = interceptor.startRead(prefix + directory);
        return truncateListing(
                streamKeys().filter(key -> key.startsWith(directory + "/") && key.compareTo(afterKey) > 0), fraction);
    }

    @Override
    public List<String> listNames() {
        return streamKeys().map(key -> key.split("/")[0]).distinct().toList();
    }

    @Override
    public void deleteObject(String key) throws IOException {
        interceptor.runChange(prefix + key, () -> keepVersion(key, objects.remove(prefix + key)));
    }

    @Override
    public List<OldVersion> listOldVersions(String keyPrefix) throws IOException {
        double fraction = interceptor.startRead(prefix + keyPrefix);
        return truncateListing(
                oldVersions.keySet().stream()
                        .filter(version -> version.key().startsWith(prefix + keyPrefix))
                        .map(version -> new OldVersion(version.key().substring(prefix.length()), version.versionId())),
                fraction);
    }

    @Override
    public void deleteVersion(OldVersion version) throws IOException {
        interceptor.runChange(
                prefix + version.key() + "?versionId",
                () -> oldVersions.remove(new OldVersion(prefix + version.key(), version.versionId())));
    }

    private void keepVersion(String key, byte @Nullable [] content) {
        if (content != null) {
            oldVersions.put(new OldVersion(prefix + key, Long.toString(versionCount.incrementAndGet())), content);
        }
    }

    /** A negative {@code fraction} omits the first items, as a directory does that cannot be examined. */
    private static <T> List<T> truncateListing(Stream<T> items, double fraction) {
        List<T> all = items.toList();
        int count = (int) (Math.abs(fraction) * all.size());
        return fraction < 0 ? all.subList(all.size() - count, all.size()) : all.subList(0, count);
    }

    private Stream<String> streamKeys() {
        return objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> key.substring(prefix.length()));
    }
}
