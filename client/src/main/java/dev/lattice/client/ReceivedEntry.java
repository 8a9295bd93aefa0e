package dev.lattice.client;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import java.util.Arrays;

/**
 * A view of one entry of the stream, valid only during {@link DocumentListener#onEntry}. It is reused, and decodes
 * strings on demand, because a reader of a busy document sees thousands of entries per second.
 */
public final class ReceivedEntry {
    private byte[] buffer = new byte[0];
    private int offset;
    private int length;
    private long seq;
    private long clientSeq;
    private long timeMillis;
    private boolean own;
    private Delta delta = Delta.EMPTY;
    private Delta change = Delta.EMPTY;

    ReceivedEntry() {}

    /** Returns the bytes with which every entry of this author starts. */
    static byte[] encodeAuthor(String user, String clientId) {
        return new ByteWriter().writeString(user).writeString(clientId).toByteArray();
    }

    /** Points this view at the {@link Entry} that {@code reader} holds. */
    void readFrom(long entrySeq, ByteReader reader, byte[] ownAuthor) {
        seq = entrySeq;
        buffer = reader.getBuffer();
        offset = reader.getPosition();
        length = reader.getRemainingBytes();
        reader.skipBytes(reader.readVarint32());
        reader.skipBytes(reader.readVarint32());
        own = Arrays.equals(buffer, offset, reader.getPosition(), ownAuthor, 0, ownAuthor.length);
        clientSeq = reader.readVarint();
        timeMillis = reader.readVarint();
        delta = DeltaCodec.decode(reader.readDelimited());
        change = Delta.EMPTY;
    }

    void setChange(Delta transformedDelta) {
        change = transformedDelta;
    }

    public long getSeq() {
        return seq;
    }

    public String getUser() {
        return createReader().readString();
    }

    public String getClientId() {
        ByteReader reader = createReader();
        reader.skipBytes(reader.readVarint32());
        return reader.readString();
    }

    public long getClientSeq() {
        return clientSeq;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns whether this entry acknowledges an edit of this client. */
    public boolean isOwn() {
        return own;
    }

    /** Returns the delta as logged. */
    public Delta getDelta() {
        return delta;
    }

    /** Returns what the entry changed in this client's copy, which has pending edits. Empty for an own entry. */
    public Delta getChange() {
        return change;
    }

    /** Returns a reader of the encoded entry, without copying it. */
    public ByteReader createReader() {
        return new ByteReader(buffer, offset, length);
    }

    /** Returns a copy that stays valid. */
    public Entry toEntry() {
        return Entry.readFrom(createReader());
    }
}
