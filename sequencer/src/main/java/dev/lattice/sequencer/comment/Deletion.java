package dev.lattice.sequencer.comment;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** The characters {@code [start, end)} of the version before entry {@code seq}, which that entry deletes. */
record Deletion(long seq, int start, int end) implements Encodable {
    static Deletion readFrom(ByteReader reader) {
        return new Deletion(reader.readVarint(), reader.readVarint32(), reader.readVarint32());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(seq).writeVarint(start).writeVarint(end);
    }
}
