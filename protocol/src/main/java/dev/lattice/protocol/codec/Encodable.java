package dev.lattice.protocol.codec;

/** A value with a binary encoding. */
@FunctionalInterface
public interface Encodable {
    void writeTo(ByteWriter writer);

    default byte[] toBytes() {
        var writer = new ByteWriter();
        writeTo(writer);
        return writer.toByteArray();
    }
}
