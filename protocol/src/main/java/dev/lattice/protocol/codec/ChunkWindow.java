package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Schema;

/** Reads an encoded delta in a {@link ByteSource} through a contiguous copy of the bytes around the current offset. */
final class ChunkWindow {

    /** Holds a header, a piece and most attribute lists. */
    private static final int MIN_WINDOW_BYTES = 4 * Utf8Pieces.MAX_PIECE_BYTES;

    private final ByteSource bytes;
    private final int endOffset;
    private ByteReader reader;

    // The offsets in bytes of the reader's buffer.
    private int bufferStart;
    private int bufferEnd;

    ChunkWindow(ByteSource bytes) {
        this.bytes = bytes;
        endOffset = bytes.size();
        reader = new ByteReader(new byte[0]);
    }

    /** Reads the remaining bytes of {@code source}, and copies nothing. */
    ChunkWindow(ByteReader source) {
        bytes = ByteChunks.wrap(source.getBuffer());
        endOffset = source.getPosition() + source.getRemainingBytes();
        reader = source;
        bufferEnd = endOffset;
    }

    int getOffset() {
        return bufferStart + reader.getPosition();
    }

    int getRemainingBytes() {
        return endOffset - getOffset();
    }

    /** Returns a reader at the current offset, with at least {@link #MIN_WINDOW_BYTES} or all the rest. */
    ByteReader getReader() {
        return moveTo(getOffset());
    }

    /** Like {@link #getReader}, at {@code offset}. */
    ByteReader moveTo(int offset) {
        return moveTo(offset, MIN_WINDOW_BYTES);
    }

    /** Returns a reader that holds the whole attribute list at the current offset, if {@code header} announces one. */
    ByteReader openAttributes(long header) {
        if (!DeltaCodec.hasAttributes(header) || bufferEnd == endOffset) {
            return reader;
        }
        int start = getOffset();
        for (int count = getReader().readVarint32(); count > 0; count--) {
            int valueBytes = DeltaCodec.skipAttributeHeader(getReader());
            moveTo(getOffset() + Math.min(valueBytes, getRemainingBytes()));
        }
        int byteCount = getOffset() - start;
        Schema.requireContentLimits(0, byteCount);
        return moveTo(start, byteCount);
    }

    private ByteReader moveTo(int offset, int minByteCount) {
        if (offset < bufferStart || bufferEnd - offset < Math.min(minByteCount, endOffset - offset)) {
            reader = new ByteReader(bytes.copyRange(offset, Math.max(minByteCount, 4 * MIN_WINDOW_BYTES)));
            bufferStart = offset;
            bufferEnd = offset + reader.getRemainingBytes();
        } else if (offset != getOffset()) {
            reader = new ByteReader(reader.getBuffer(), offset - bufferStart, bufferEnd - offset);
        }
        return reader;
    }

    /** Starts to read the text of the insert whose {@code header} was just read, piece by piece. */
    LongInsert openInsert(long header) {
        return new LongInsert(header);
    }

    /** An insert that may not fit the window. After its last piece, the window is at the next component. */
    final class LongInsert {
        final Attributes attributes;
        private final int textEnd;
        private final int componentEnd;
        private int textOffset = getOffset();

        private LongInsert(long header) {
            int byteCount = DeltaCodec.getTextBytes(header);
            if (byteCount > getRemainingBytes()) {
                throw new MalformedDataException(
                        "Truncated data: byteCount=" + byteCount + " exceeds remainingBytes=" + getRemainingBytes());
            }
            textEnd = textOffset + byteCount;
            moveTo(textEnd);
            attributes = DeltaCodec.readAttributes(openAttributes(header), header);
            componentEnd = getOffset();
        }

        boolean hasRemaining() {
            return textOffset < textEnd;
        }

        /** Returns a reader of the next piece, which does not end within a well-formed character. */
        ByteReader readPiece() {
            ByteReader source = moveTo(textOffset);
            int byteCount = Utf8Pieces.measurePiece(source, textEnd - textOffset);
            var piece = new ByteReader(source.getBuffer(), source.getPosition(), byteCount);
            textOffset += byteCount;
            if (!hasRemaining()) {
                moveTo(componentEnd);
            }
            return piece;
        }
    }
}
