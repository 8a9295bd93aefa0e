package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * The latest change of a document's legal hold, which refuses its deletion while it is active.
 *
 * @param revision counts the changes, so that the later of two states is known without their log
 * @param user who has placed or lifted it
 */
public record LegalHold(long revision, boolean isActive, String user, long timeMillis) implements Encodable {
    /** The state of a document that was never held. */
    public static final LegalHold NONE = new LegalHold(0, false, "", 0);

    public static LegalHold readFrom(ByteReader reader) {
        return new LegalHold(reader.readVarint(), reader.readBoolean(), reader.readString(), reader.readVarint());
    }

    /** Returns {@code other} unless it precedes this state. */
    public LegalHold selectLater(LegalHold other) {
        return other.revision >= revision ? other : this;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(revision).writeBoolean(isActive).writeString(user).writeVarint(timeMillis);
    }
}
