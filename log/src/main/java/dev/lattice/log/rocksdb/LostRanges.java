package dev.lattice.log.rocksdb;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.runtime.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The key ranges that {@link StoreSalvage} could not read, and that no deletion has covered since, in ascending order. */
record LostRanges(List<Range> ranges) {
    /** Follows the keys of the store's users. */
    static final byte[] KEY = {-1, -1};

    /** The keys in {@code [startKey, endKey)}. */
    record Range(byte[] startKey, byte[] endKey) {
        static Range fromKey(byte[] key) {
            return new Range(key, Arrays.copyOf(key, key.length + 1));
        }

        boolean overlaps(Range other) {
            return Arrays.compareUnsigned(startKey, other.endKey) < 0
                    && Arrays.compareUnsigned(other.startKey, endKey) < 0;
        }

        StorageException createException() {
            return new StorageException(
                    "A bad block held the keys from startKey=%s to endKey=%s"
                            .formatted(
                                    HexFormat.of().formatHex(startKey),
                                    HexFormat.of().formatHex(endKey)),
                    true,
                    null);
        }
    }

    static LostRanges decode(byte @Nullable [] value) {
        return new LostRanges(
                value == null
                        ? List.of()
                        : new ByteReader(value).readList(range -> new Range(range.readBytes(), range.readBytes())));
    }

    byte[] encode() {
        return new ByteWriter()
                .writeList(
                        ranges,
                        (writer, range) -> writer.writeBytes(range.startKey).writeBytes(range.endKey))
                .toByteArray();
    }

    List<Range> listOverlaps(Range keys) {
        return ranges.isEmpty()
                ? ranges
                : ranges.stream().filter(keys::overlaps).toList();
    }

    /** Returns this object if {@code keys} overlaps no range. */
    LostRanges subtractRange(Range keys) {
        if (listOverlaps(keys).isEmpty()) {
            return this;
        }
        List<Range> remainder = new ArrayList<>();
        for (Range range : ranges) {
            if (!range.overlaps(keys)) {
                remainder.add(range);
                continue;
            }
            if (Arrays.compareUnsigned(range.startKey, keys.startKey) < 0) {
                remainder.add(new Range(range.startKey, keys.startKey));
            }
            if (Arrays.compareUnsigned(keys.endKey, range.endKey) < 0) {
                remainder.add(new Range(keys.endKey, range.endKey));
            }
        }
        return new LostRanges(remainder);
    }
}
