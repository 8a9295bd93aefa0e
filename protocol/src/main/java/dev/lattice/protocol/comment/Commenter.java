package dev.lattice.protocol.comment;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;

/**
 * The user who changes comments, as the token describes that user.
 *
 * @param isAdmin whether the user may delete other users' comments
 */
public record Commenter(String user, String name, String side, boolean isAdmin) implements Encodable {
    public static Commenter readFrom(ByteReader reader) {
        return new Commenter(reader.readString(), reader.readString(), reader.readString(), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(user).writeString(name).writeString(side).writeBoolean(isAdmin);
    }
}
