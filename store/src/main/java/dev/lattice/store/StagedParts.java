package dev.lattice.store;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteSource;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A staged content whose parts are read from the store on demand. */
final class StagedParts implements ByteSource {
    private final IntFunction<@Nullable ByteReader> findPart;
    private final NavigableMap<Integer, Integer> indexesByOffset = new TreeMap<>();
    private int size;

    private StagedParts(IntFunction<@Nullable ByteReader> findPart) {
        this.findPart = findPart;
    }

    /** Returns null unless the parts from index 0 have {@code byteCount} bytes together. They must not change afterwards. */
    static @Nullable StagedParts openParts(int byteCount, IntFunction<@Nullable ByteReader> findPart) {
        var parts = new StagedParts(findPart);
        for (int index = 0; parts.size < byteCount; index++) {
            ByteReader part = findPart.apply(index);
            if (part == null) {
                return null;
            }
            parts.indexesByOffset.put(parts.size, index);
            parts.size += part.getRemainingBytes();
        }
        return parts.size == byteCount ? parts : null;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public byte[] copyRange(int offset, int maxBytes) {
        var range = new byte[Math.min(maxBytes, size - offset)];
        for (int copiedBytes = 0; copiedBytes < range.length; ) {
            Map.Entry<Integer, Integer> location = indexesByOffset.floorEntry(offset + copiedBytes);
            ByteReader part = Objects.requireNonNull(findPart.apply(location.getValue()));
            part.skipBytes(offset + copiedBytes - location.getKey());
            int count = Math.min(range.length - copiedBytes, part.getRemainingBytes());
            System.arraycopy(part.getBuffer(), part.getPosition(), range, copiedBytes, count);
            copiedBytes += count;
        }
        return range;
    }
}
