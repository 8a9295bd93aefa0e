package dev.lattice.store;

import dev.lattice.ot.Document;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentCodec;

/** A version of a document as snapshots and clients get it. */
public record EncodedContent(int checksum, ByteChunks delta) {
    public static EncodedContent encodeDocument(Document content) {
        return new EncodedContent(content.getChecksum(), ContentCodec.encode(content));
    }

    /** Checks an encoded content and computes its checksum, without building a rope. */
    static EncodedContent fromDelta(ByteChunks delta) {
        return new EncodedContent(ContentCodec.scanContent(delta).checksum(), delta);
    }
}
