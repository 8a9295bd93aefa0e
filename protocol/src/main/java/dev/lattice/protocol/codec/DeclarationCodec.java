package dev.lattice.protocol.codec;

import dev.lattice.ot.Schema;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Declaration.Address;
import dev.lattice.protocol.Declaration.Dismissal;
import dev.lattice.protocol.Declaration.Range;
import dev.lattice.protocol.Declaration.References;
import dev.lattice.protocol.Declaration.Source;
import java.util.List;
import java.util.function.Function;

/** The binary form of a {@link Declaration}. See docs/integrators/protocol.md#declarations. */
public final class DeclarationCodec {
    public static final int MAX_LIST_SIZE = 65_536;

    private static final int HAS_OUTLINE = 1;
    private static final int HAS_REFERENCES = 2;
    private static final int IS_OPAQUE = 4;
    private static final int IS_CONTINUATION = 8;
    private static final int HAS_FIRST_READABLE_SEQ = 16;
    private static final int HAS_READ_NAMED_VERSIONS = 32;
    private static final int IS_OFFLINE = 64;
    private static final int IS_UNDO = 128;
    private static final int MAX_INDEX = 2 * Schema.MAX_DOCUMENT_LENGTH;

    private DeclarationCodec() {}

    public static byte[] encode(Declaration declaration) {
        byte[] outline = declaration.outline();
        References references = declaration.references();
        var writer = new ByteWriter(outline == null ? 16 : 16 + outline.length);
        writer.writeByte((outline == null ? 0 : HAS_OUTLINE)
                | (references.isEmpty() ? 0 : HAS_REFERENCES)
                | (declaration.isOpaque() ? IS_OPAQUE : 0)
                | (declaration.isOffline() ? IS_OFFLINE : 0)
                | (declaration.isUndo() ? IS_UNDO : 0)
                | (declaration.isContinuation() ? IS_CONTINUATION : 0)
                | (declaration.firstReadableSeq() == 0 ? 0 : HAS_FIRST_READABLE_SEQ)
                | (declaration.hasReadNamedVersions() ? HAS_READ_NAMED_VERSIONS : 0));
        writer.writeVarint(declaration.seenSeq()).writeVarint(declaration.screenSeq() - declaration.seenSeq());
        if (outline != null) {
            writer.writeBytes(outline);
        }
        if (!references.isEmpty()) {
            writeReferences(writer, references);
        }
        if (declaration.firstReadableSeq() != 0) {
            writer.writeVarint(declaration.firstReadableSeq());
        }
        return writer.toByteArray();
    }

    /** Returns whether the edit of {@code encoded} may declare sources, or could not declare any. */
    public static boolean mayHaveSources(byte[] encoded) {
        return (encoded[0] & (HAS_REFERENCES | IS_OPAQUE)) != 0;
    }

    /** Throws {@link MalformedDataException}. Unknown flags and bytes after the known fields are ignored. */
    public static Declaration decode(byte[] encoded) {
        var reader = new ByteReader(encoded);
        int flags = reader.readByte();
        long seenSeq = reader.readVarint();
        long screenSeq = seenSeq + reader.readVarint();
        if (seenSeq < 1 || screenSeq < seenSeq) {
            throw new MalformedDataException("A declaration has seenSeq=%d and screenSeq=%d, which must be positive"
                    .formatted(seenSeq, screenSeq));
        }
        byte[] outline = (flags & HAS_OUTLINE) == 0 ? null : reader.readBytes();
        References references = (flags & HAS_REFERENCES) == 0 ? References.NONE : readReferences(reader);
        long firstReadableSeq = (flags & HAS_FIRST_READABLE_SEQ) == 0 ? 0 : reader.readVarint();
        return new Declaration(
                screenSeq,
                seenSeq,
                outline,
                (flags & IS_OPAQUE) != 0,
                (flags & IS_OFFLINE) != 0,
                (flags & IS_UNDO) != 0,
                (flags & IS_CONTINUATION) != 0,
                firstReadableSeq,
                (flags & HAS_READ_NAMED_VERSIONS) != 0,
                references);
    }

    private static void writeReferences(ByteWriter writer, References references) {
        writer.writeList(
                references.sources(),
                (output, source) -> writeAddress(
                        output.writeVarint(source.insertOffset()).writeBoolean(source.isCopy()), source.address()));
        writer.writeList(references.lostRemovals(), DeclarationCodec::writeAddress);
        writer.writeList(references.lostFormats(), DeclarationCodec::writeAddress);
        Address lostNeighbor = references.lostNeighbor();
        writer.writeBoolean(lostNeighbor != null);
        if (lostNeighbor != null) {
            writeAddress(writer, lostNeighbor);
        }
        writer.writeList(
                references.dismissals(),
                (output, dismissal) -> writeRange(
                        output.writeString(Long.toString(dismissal.conflictId()))
                                .writeVarint(dismissal.marksSeq()),
                        dismissal.range()));
        writer.writeList(references.markedRanges(), DeclarationCodec::writeRange);
    }

    private static References readReferences(ByteReader reader) {
        return new References(
                readList(reader, fields -> new Source(readIndex(fields), fields.readBoolean(), readAddress(fields))),
                readList(reader, DeclarationCodec::readAddress),
                readList(reader, DeclarationCodec::readAddress),
                reader.readBoolean() ? readAddress(reader) : null,
                readList(
                        reader,
                        fields -> new Dismissal(readConflictId(fields), fields.readVarint(), readRange(fields))),
                readList(reader, DeclarationCodec::readRange));
    }

    private static <T> List<T> readList(ByteReader reader, Function<ByteReader, T> readElement) {
        long size = new ByteReader(reader.getBuffer(), reader.getPosition(), reader.getRemainingBytes()).readVarint();
        if (size > MAX_LIST_SIZE) {
            throw new MalformedDataException(
                    "A list of a declaration has size=%d, which exceeds %d".formatted(size, MAX_LIST_SIZE));
        }
        return reader.readList(readElement);
    }

    private static void writeAddress(ByteWriter writer, Address address) {
        writer.writeVarint(address.seq()).writeVarint(address.clientSeq());
        if (address.clientSeq() != 0) {
            writer.writeString(address.clientId());
        }
        writer.writeVarint(address.index()).writeVarint(address.length());
    }

    private static Address readAddress(ByteReader reader) {
        long seq = reader.readVarint();
        long clientSeq = reader.readVarint();
        String clientId = clientSeq == 0 ? "" : reader.readString();
        return new Address(seq, clientSeq, clientId, readIndex(reader), readIndex(reader));
    }

    private static void writeRange(ByteWriter writer, Range range) {
        writer.writeVarint(range.index()).writeVarint(range.length());
    }

    private static Range readRange(ByteReader reader) {
        return new Range(readIndex(reader), readIndex(reader));
    }

    private static int readIndex(ByteReader reader) {
        int index = reader.readVarint32();
        if (index > MAX_INDEX) {
            throw new MalformedDataException(
                    "A declaration has index=%d, which exceeds %d".formatted(index, MAX_INDEX));
        }
        return index;
    }

    private static long readConflictId(ByteReader reader) {
        String text = reader.readString();
        if (text.isEmpty() || text.length() > 18 || !text.chars().allMatch(unit -> unit >= '0' && unit <= '9')) {
            throw new MalformedDataException("A declaration has a conflictId of length=%d, which must be 1 to 18 digits"
                    .formatted(text.length()));
        }
        return Long.parseLong(text);
    }
}
