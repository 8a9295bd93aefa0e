package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * What the log keeps beside an {@link Entry} from feature level 5. No client receives it.
 *
 * @param declaration encoded, or empty if the entry has none
 * @param firstReadableSeq the earliest version that the entry's user has shown it may read, or {@link Originals#NO_READABLE_SEQ}
 */
public record Provenance(byte[] declaration, long firstReadableSeq) implements Encodable {
    public static final Provenance NONE = new Provenance(new byte[0], Originals.NO_READABLE_SEQ);

    public static Provenance readFrom(ByteReader reader) {
        byte[] declaration = reader.readBytes();
        if (declaration.length == 0) {
            return NONE;
        }
        long firstReadableSeq = reader.readVarint();
        return new Provenance(declaration, firstReadableSeq == 0 ? Originals.NO_READABLE_SEQ : firstReadableSeq);
    }

    public boolean isEmpty() {
        return declaration.length == 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(declaration);
        if (!isEmpty()) {
            writer.writeVarint(firstReadableSeq == Originals.NO_READABLE_SEQ ? 0 : firstReadableSeq);
        }
    }
}
