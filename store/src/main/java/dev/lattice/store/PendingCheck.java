package dev.lattice.store;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/** The originals that entry {@code seq} of {@code client} carried. They are stored until they are checked. */
public record PendingCheck(long seq, ClientKey client, Originals originals) implements Encodable {
    public static PendingCheck fromEdit(LogRecord.Edit edit) {
        Entry entry = DocumentReader.decodeEntry(edit);
        return new PendingCheck(edit.seq(), new ClientKey(entry.user(), entry.clientId()), edit.originals());
    }

    static PendingCheck readFrom(ByteReader reader) {
        return new PendingCheck(
                reader.readVarint(),
                new ClientKey(reader.readString(), reader.readString()),
                Originals.readAppended(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        originals.writeAppended(
                writer.writeVarint(seq).writeString(client.user()).writeString(client.clientId()));
    }
}
