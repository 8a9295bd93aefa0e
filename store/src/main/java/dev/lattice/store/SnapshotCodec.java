package dev.lattice.store;

import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.ContentCodec;
import dev.lattice.protocol.codec.MalformedDataException;

/** Encodes a stored snapshot: the content's checksum, then the content as a delta. */
final class SnapshotCodec {
    private SnapshotCodec() {}

    static byte[] encode(Document content) {
        ByteChunks delta = ContentCodec.encode(content);
        ByteWriter header =
                StoredFormat.startValue(16).writeInt32(content.getChecksum()).writeVarint(delta.size());
        return new ByteChunks.Builder()
                .appendBytes(header.toByteArray())
                .appendChunks(delta)
                .build()
                .joinChunks();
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
        var content = EncodedContent.fromDelta(reader.readDelimited().readRemainingChunks());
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
