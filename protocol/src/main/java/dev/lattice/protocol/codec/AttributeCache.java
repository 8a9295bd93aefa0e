package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import java.util.Arrays;

/**
 * Recognizes attribute lists by their bytes. Each keystroke in formatted text repeats one, and parsing and validating it costs more
 * than the rest of the edit. See journal/contract-structure.md.
 */
final class AttributeCache {
    private static final int MAX_LIST_BYTES = 512;
    private static final int INDEX_BITS = 12;

    private record Entry(byte[] encoding, Attributes attributes) {}

    // Unsynchronized: the fields of an entry are final, and a lost update only costs a parse.
    private static final Entry[] ENTRIES = new Entry[1 << INDEX_BITS];

    private AttributeCache() {}

    /** Reads the attribute list at the position of {@code reader}. */
    static Attributes readAttributes(ByteReader reader) {
        byte[] buffer = reader.getBuffer();
        int start = reader.getPosition();
        var scanner = new ByteReader(buffer, start, reader.getRemainingBytes());
        for (int count = scanner.readVarint32();
                count > 0 && scanner.getPosition() - start <= MAX_LIST_BYTES;
                count--) {
            scanner.skipBytes(DeltaCodec.skipAttributeHeader(scanner));
        }
        int end = scanner.getPosition();
        if (end - start > MAX_LIST_BYTES) {
            return DeltaCodec.parseAttributes(reader);
        }
        int hash = 0;
        for (int index = start; index < end; index++) {
            hash = 31 * hash + buffer[index];
        }
        int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - INDEX_BITS);
        Entry entry = ENTRIES[slot];
        if (entry != null && Arrays.equals(buffer, start, end, entry.encoding, 0, entry.encoding.length)) {
            reader.skipBytes(end - start);
            return entry.attributes;
        }
        Attributes attributes = DeltaCodec.parseAttributes(reader);
        ENTRIES[slot] = new Entry(Arrays.copyOfRange(buffer, start, end), attributes);
        return attributes;
    }
}
