package dev.lattice.protocol.link;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** What a listing and the change feed show of a document. */
public record DocumentSummary(String documentId, long seq, boolean deleted, boolean frozen) implements Encodable {
    static DocumentSummary readFrom(ByteReader reader) {
        return new DocumentSummary(
                reader.readString(), reader.readVarint(), reader.readBoolean(), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(documentId).writeVarint(seq).writeBoolean(deleted).writeBoolean(frozen);
    }
}
