package dev.lattice.protocol.codec;

/** A message encoded as a type byte and length-delimited fields, so that a newer release can append fields. */
public interface TypedMessage extends Encodable {
    int getType();

    void writeFields(ByteWriter writer);

    @Override
    default void writeTo(ByteWriter writer) {
        writer.writeByte(getType()).writeDelimited(this::writeFields);
    }
}
