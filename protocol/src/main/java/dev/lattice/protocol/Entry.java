package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * One edit of a document's log. The owner encodes it once; the log, the links and every client get those bytes.
 *
 * @param delta encoded, as transformed by the owner
 */
public record Entry(String user, String clientId, long clientSeq, long timeMillis, byte[] delta) implements Encodable {
    public static Entry readFrom(ByteReader reader) {
        return new Entry(
                reader.readString(), reader.readString(), reader.readVarint(), reader.readVarint(), reader.readBytes());
    }

    /** Returns whether the encoded {@code entry} has this edit ID. It decodes no text unless {@code clientSeq} matches. */
    public static boolean hasEditId(byte[] entry, String clientId, long clientSeq) {
        var reader = new ByteReader(entry);
        reader.skipBytes(reader.readVarint32());
        ByteReader encodedClientId = reader.readDelimited();
        return reader.readVarint() == clientSeq
                && encodedClientId.readUtf8(encodedClientId.getRemainingBytes()).equals(clientId);
    }

    /** Returns the 64-bit FNV-1a hash of the user and client ID of the encoded {@code entry}. */
    public static long hashAuthor(byte[] entry) {
        int authorBytes = skipAuthor(new ByteReader(entry)).getPosition();
        long hash = 0xcbf29ce484222325L;
        for (int index = 0; index < authorBytes; index++) {
            hash = (hash ^ (entry[index] & 0xFF)) * 0x100000001b3L;
        }
        return hash;
    }

    public static long readClientSeq(byte[] entry) {
        return skipAuthor(new ByteReader(entry)).readVarint();
    }

    /** Returns a reader of the delta of the encoded {@code entry}, without copying it. */
    public static ByteReader readDelta(byte[] entry) {
        ByteReader reader = skipAuthor(new ByteReader(entry));
        reader.readVarint();
        reader.readVarint();
        return reader.readDelimited();
    }

    private static ByteReader skipAuthor(ByteReader reader) {
        reader.skipBytes(reader.readVarint32());
        reader.skipBytes(reader.readVarint32());
        return reader;
    }

    public Entry withDelta(byte[] newDelta) {
        return new Entry(user, clientId, clientSeq, timeMillis, newDelta);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user)
                .writeString(clientId)
                .writeVarint(clientSeq)
                .writeVarint(timeMillis)
                .writeBytes(delta);
    }
}
