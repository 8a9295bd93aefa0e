package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.ContentScanner;
import dev.lattice.ot.Document;
import dev.lattice.ot.DocumentBuilder;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Utf8RunVisitor;

/**
 * Converts between a whole {@link Document} and the bytes that {@link DeltaCodec} gives its delta, without building
 * that delta or decoding its text. Reading throws only {@link InvalidDeltaException}.
 */
public final class ContentCodec {
    private ContentCodec() {}

    public static ByteChunks encode(Document content) {
        var encoder = new ContentEncoder();
        content.visitUtf8Runs(encoder);
        return encoder.build();
    }

    /** Reads a document that occupies all remaining bytes of {@code reader}. */
    public static Document decode(ByteReader reader) {
        return decode(new ChunkWindow(reader));
    }

    public static Document decode(ByteChunks bytes) {
        return decode(new ChunkWindow(bytes));
    }

    private static Document decode(ChunkWindow window) {
        var builder = new DocumentBuilder();
        readRuns(window, builder);
        return builder.build();
    }

    /** Makes the checks of {@link #decode}, but retains nothing. */
    public static ContentScanner.Summary scanContent(ByteSource bytes) {
        var scanner = new ContentScanner();
        readRuns(new ChunkWindow(bytes), scanner);
        return scanner.finishContent();
    }

    private static void readRuns(ChunkWindow window, Utf8RunVisitor visitor) {
        try {
            int runCount = DeltaCodec.readComponentCount(window.getReader());
            Attributes previousAttributes = null;
            for (int run = 0; run < runCount; run++) {
                Attributes attributes = readRun(window, run, visitor);
                if (attributes.equals(previousAttributes)) {
                    throw InvalidDeltaException.createInvalidDelta(
                            "Content must be in canonical form, but is not at componentIndex=" + run);
                }
                previousAttributes = attributes;
            }
        } catch (MalformedDataException exception) {
            throw DeltaCodec.createMalformedDelta(exception);
        }
        DeltaCodec.requireEnd(window.getRemainingBytes());
    }

    /** Returns the attributes of the run. */
    private static Attributes readRun(ChunkWindow window, int run, Utf8RunVisitor visitor) {
        ByteReader reader = window.getReader();
        long header = reader.readVarint();
        int byteCount = DeltaCodec.getTextBytes(header);
        if (byteCount == 0) {
            throw InvalidDeltaException.createInvalidDelta(
                    "Content must have only inserts of text, but does not at componentIndex=" + run);
        }
        if (byteCount > Utf8Pieces.MAX_PIECE_BYTES) {
            ChunkWindow.LongInsert insert = window.openInsert(header);
            while (insert.hasRemaining()) {
                ByteReader piece = insert.readPiece();
                visitor.visitRun(
                        piece.getBuffer(),
                        piece.getPosition(),
                        piece.getPosition() + piece.getRemainingBytes(),
                        insert.attributes);
            }
            return insert.attributes;
        }
        int start = reader.skipBytes(byteCount);
        Attributes attributes = DeltaCodec.readAttributes(window.openAttributes(header), header);
        visitor.visitRun(reader.getBuffer(), start, start + byteCount, attributes);
        return attributes;
    }
}
