package dev.lattice.archive;

import dev.lattice.archive.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** Objects in memory. {@code interceptor} runs each write and deletion, so it can delay, fail or skip one. */
record MemoryStore(NavigableMap<String, byte[]> objects, String prefix, Interceptor interceptor)
        implements ObjectStore {
    interface Interceptor {
        void runChange(Runnable change) throws IOException;
    }

    MemoryStore() {
        this(new ConcurrentSkipListMap<>(), "", Runnable::run);
    }

    MemoryStore withInterceptor(Interceptor newInterceptor) {
        return new MemoryStore(objects, prefix, newInterceptor);
    }

    @Override
    public ObjectStore openChild(String name) {
        return new MemoryStore(objects, prefix + name + "/", interceptor);
    }

    @Override
    public String getLocation(String key) {
        return prefix + key;
    }

    @Override
    public void writeObject(String key, byte[] content) throws IOException {
        interceptor.runChange(() -> objects.put(prefix + key, content));
    }

    @Override
    public InputStream openObject(String key) throws IOException {
        byte[] content = objects.get(prefix + key);
        if (content == null) {
            throw new NoSuchFileException(prefix + key);
        }
        return new ByteArrayInputStream(content);
    }

    @Override
    public List<String> listKeys(String directory, String afterKey) {
        return streamKeys()
                .filter(key -> key.startsWith(directory + "/") && key.compareTo(afterKey) > 0)
                .toList();
    }

    @Override
    public List<String> listNames() {
        return streamKeys().map(key -> key.split("/")[0]).distinct().toList();
    }

    @Override
    public void deleteObject(String key) throws IOException {
        interceptor.runChange(() -> objects.remove(prefix + key));
    }

    private Stream<String> streamKeys() {
        return objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> key.substring(prefix.length()));
    }
}
