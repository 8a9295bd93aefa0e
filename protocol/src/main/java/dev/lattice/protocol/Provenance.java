package dev.lattice.protocol;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * What the log keeps beside an {@link Entry}. No client receives it.
 *
 * @param declaration an encoded {@link Declaration}, or empty if the entry has none
 * @param originals those of a client below feature level 5. Empty without a declaration
 */
public record Provenance(byte[] declaration, Originals originals) implements Encodable {
    public static final Provenance NONE = new Provenance(new byte[0], Originals.NONE);

    public static Provenance fromDeclaration(Declaration declaration) {
        return new Provenance(declaration.encode(), Originals.NONE);
    }

    public static Provenance readFrom(ByteReader reader) {
        int header = reader.readVarint32();
        return header == 0
                ? NONE
                : new Provenance(
                        reader.readRaw(header / 2), header % 2 == 0 ? Originals.NONE : Originals.readAppended(reader));
    }

    public boolean isEmpty() {
        return declaration.length == 0;
    }

    public int getByteCount() {
        return declaration.length + originals.encoded().length;
    }

    public @Nullable Declaration decodeDeclaration() {
        return isEmpty() ? null : Declaration.decode(declaration);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        originals.writeAppended(writer.writeVarint(2L * declaration.length + (originals.isEmpty() ? 0 : 1))
                .writeRaw(declaration));
    }
}
