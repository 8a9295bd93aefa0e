package dev.lattice.store;

import dev.lattice.runtime.storage.KeyValueReader;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An immutable, sorted set of document IDs in one string, which takes a byte per character and no object per ID. */
public final class PackedIds {
    private static final char TERMINATOR = '\n';

    private final String text;

    private PackedIds(String text) {
        this.text = text;
    }

    /** Returns the IDs that have keys in {@code shard}, unless they exceed {@code maxBytes}. Blocks. */
    public static Optional<PackedIds> readShard(KeyValueReader snapshot, int shard, int maxBytes) {
        var ids = new StoredIds(snapshot, shard, "", "", maxBytes);
        var text = new StringBuilder();
        for (String documentId = ids.peekId(); documentId != null; documentId = ids.peekId()) {
            if (text.append(documentId).append(TERMINATOR).length() > maxBytes) {
                return Optional.empty();
            }
            ids.removeId();
        }
        return Optional.of(new PackedIds(text.toString()));
    }

    public int getByteCount() {
        return text.length();
    }

    public PackedIds withId(String documentId) {
        int offset = findOffset(documentId);
        String element = documentId + TERMINATOR;
        return text.startsWith(element, offset)
                ? this
                : new PackedIds(text.substring(0, offset) + element + text.substring(offset));
    }

    /** Returns the lowest ID that is at least {@code bound}. */
    @Nullable
    String findCeiling(String bound) {
        int offset = findOffset(bound);
        return offset == text.length() ? null : text.substring(offset, text.indexOf(TERMINATOR, offset));
    }

    private int findOffset(String bound) {
        int low = 0;
        int high = text.length();
        while (low < high) {
            int start = text.lastIndexOf(TERMINATOR, ((low + high) >>> 1) - 1) + 1;
            int end = text.indexOf(TERMINATOR, start);
            if (text.substring(start, end).compareTo(bound) < 0) {
                low = end + 1;
            } else {
                high = start;
            }
        }
        return low;
    }
}
