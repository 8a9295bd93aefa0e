package dev.lattice.runtime.storage;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The key ranges that a salvage or the source of a copy could not read, and that no deletion has covered since, in ascending order. */
public record LostRanges(List<Range> ranges) {
    /** Follows the keys of the store's users. */
    public static byte[] createKey() {
        return new byte[] {-1, -1};
    }

    /** The keys in {@code [startKey, endKey)}. */
    public record Range(byte[] startKey, byte[] endKey) {
        public static Range fromKey(byte[] key) {
            return new Range(key, Arrays.copyOf(key, key.length + 1));
        }

        boolean overlaps(Range other) {
            return Arrays.compareUnsigned(startKey, other.endKey) < 0
                    && Arrays.compareUnsigned(other.startKey, endKey) < 0;
        }

        public StorageException createException() {
            return new StorageException(
                    "A bad block held the keys from startKey=%s to endKey=%s"
                            .formatted(
                                    HexFormat.of().formatHex(startKey),
                                    HexFormat.of().formatHex(endKey)),
                    true,
                    null);
        }
    }

    public static LostRanges decode(byte @Nullable [] value) {
        return new LostRanges(
                value == null
                        ? List.of()
                        : new ByteReader(value).readList(range -> new Range(range.readBytes(), range.readBytes())));
    }

    public byte[] encode() {
        return new ByteWriter()
                .writeList(
                        ranges,
                        (writer, range) -> writer.writeBytes(range.startKey).writeBytes(range.endKey))
                .toByteArray();
    }

    public List<Range> listOverlaps(Range keys) {
        return ranges.isEmpty()
                ? ranges
                : ranges.stream().filter(keys::overlaps).toList();
    }

    /** Returns the union with {@code addedRanges}. */
    public LostRanges addRanges(List<Range> addedRanges) {
        LostRanges result = this;
        for (Range keys : addedRanges) {
            List<Range> union = new ArrayList<>(result.subtractRange(keys).ranges);
            union.add(keys);
            union.sort(Comparator.comparing(Range::startKey, Arrays::compareUnsigned));
            result = new LostRanges(union);
        }
        return result;
    }

    /** Returns the ranges after {@code batch}, or this object if it changes none. */
    public LostRanges applyBatch(WriteBatch batch) {
        LostRanges result = this;
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            if (mutation instanceof WriteBatch.Delete delete) {
                result = result.subtractRange(Range.fromKey(delete.key()));
            } else if (mutation instanceof WriteBatch.DeleteRange range) {
                result = result.subtractRange(new Range(range.startKey(), range.endKey()));
            }
        }
        return result.addRanges(batch.getLostRanges());
    }

    /** Returns this object if {@code keys} overlaps no range. */
    public LostRanges subtractRange(Range keys) {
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
