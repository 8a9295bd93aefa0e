package dev.lattice.protocol.history;

import dev.lattice.ot.Delta;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.List;

/**
 * One part of a redline.
 *
 * @param user who made the change; empty for an unchanged passage
 * @param content inserts, formatted as in the earlier version for a deleted passage and as in the later one otherwise
 */
public record Passage(Type type, String user, Delta content) implements Encodable {
    /** What happened to a passage between two versions. Ordinals are sent between nodes. */
    public enum Type {
        UNCHANGED,
        INSERTED,
        DELETED,
        FORMATTED
    }

    private static final List<Type> TYPES = List.of(Type.values());

    public static List<Passage> decodeAll(byte[] encodedPassages) {
        var reader = new ByteReader(encodedPassages);
        List<Passage> passages = new ArrayList<>();
        while (reader.hasRemaining()) {
            passages.add(new Passage(
                    TYPES.get(reader.readByte()), reader.readString(), DeltaCodec.decode(reader.readBytes())));
        }
        return passages;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(TYPES.indexOf(type)).writeString(user).writeBytes(DeltaCodec.encode(content));
    }
}
