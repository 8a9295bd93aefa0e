package dev.lattice.testkit;

import dev.lattice.runtime.storage.BlobStore;
import java.util.Map;
import java.util.TreeMap;

/** The {@link BlobStore} of a {@link SimulatedDisk}. */
final class SimulatedBlobStore implements BlobStore {
    private final Runnable requireFreeSpace;
    private Map<String, byte[]> storedBlobs = new TreeMap<>();

    SimulatedBlobStore(Runnable requireFreeSpace) {
        this.requireFreeSpace = requireFreeSpace;
    }

    @Override
    public Map<String, byte[]> readBlobs() {
        return new TreeMap<>(storedBlobs);
    }

    @Override
    public void writeBlobs(Map<String, byte[]> blobs) {
        requireFreeSpace.run();
        storedBlobs.putAll(blobs);
    }

    void copyTo(SimulatedBlobStore target) {
        target.storedBlobs = readBlobs();
    }
}
