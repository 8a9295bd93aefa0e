package dev.lattice.sequencer.store;

import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ContentCodec;
import dev.lattice.protocol.codec.MalformedDataException;

/** Encodes a stored snapshot: the content's checksum, then the content as a delta. */
final class SnapshotCodec {
    private SnapshotCodec() {}

    static byte[] encode(Document content) {
        byte[] delta = ContentCodec.encode(content);
        return StoredFormat.startValue(16 + delta.length)
                .writeInt32(content.getChecksum())
                .writeBytes(delta)
                .toByteArray();
    }

    static Document decode(byte[] value) {
        ByteReader reader = StoredFormat.openValue(value);
        int expectedChecksum = reader.readInt32();
        Document content = ContentCodec.decode(reader.readDelimited());
        requireChecksum(content.getChecksum(), expectedChecksum);
        return content;
    }

    /** Makes the checks of {@link #decode}, but returns the stored delta. */
    static EncodedContent extractContent(byte[] value) {
        ByteReader reader = StoredFormat.openValue(value);
        int expectedChecksum = reader.readInt32();
        var content = EncodedContent.fromDelta(reader.readBytes());
        requireChecksum(content.checksum(), expectedChecksum);
        return content;
    }

    private static void requireChecksum(int checksum, int expectedChecksum) {
        if (checksum != expectedChecksum) {
            throw new MalformedDataException(
                    "Snapshot has checksum=%08x, but expectedChecksum=%08x".formatted(checksum, expectedChecksum));
        }
    }
}
