package dev.lattice.sequencer.store;

import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;

/** Encodes a stored snapshot: the content's checksum, then the content as a delta. */
final class SnapshotCodec {
    private SnapshotCodec() {}

    static byte[] encode(Document content) {
        byte[] delta = DeltaCodec.encode(content.toDelta());
        return StoredFormat.startValue(16 + delta.length)
                .writeInt32(content.getChecksum())
                .writeBytes(delta)
                .toByteArray();
    }

    static Document decode(byte[] value) {
        ByteReader reader = StoredFormat.openValue(value);
        int expectedChecksum = reader.readInt32();
        Document content = Document.fromContent(DeltaCodec.decode(reader.readBytes()));
        if (content.getChecksum() != expectedChecksum) {
            throw new MalformedDataException("Snapshot has checksum=%08x, but expectedChecksum=%08x"
                    .formatted(content.getChecksum(), expectedChecksum));
        }
        return content;
    }
}
