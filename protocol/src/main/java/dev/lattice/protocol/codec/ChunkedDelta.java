package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * Decodes a valid delta of any size in constant memory. A long insert becomes several <em>pieces</em>. A delta is
 * canonical, so adjacent inserts with equal attributes are always pieces of one component.
 */
public record ChunkedDelta(ByteChunks bytes) implements Iterable<Component> {
    private static final int MAX_PIECE_BYTES = 32 << 10;

    /** Holds a header, a piece and its attributes. */
    private static final int MIN_WINDOW_BYTES = 4 * MAX_PIECE_BYTES;

    /** Returns whether {@code piece} belongs to the same component as the piece before it. */
    public static boolean continuesComponent(Component previous, Component piece) {
        return previous.isInsert() && piece.isInsert() && previous.attributes().equals(piece.attributes());
    }

    @Override
    public Iterator<Component> iterator() {
        return new PieceIterator();
    }

    private final class PieceIterator implements Iterator<Component> {
        private final Window window = new Window();
        private int remainingCount = window.moveTo(0).readVarint32();

        // These describe the long insert that is being read, while textOffset is below textEnd.
        private int textOffset;
        private int textEnd;
        private int componentEnd;
        private Attributes attributes = Attributes.NONE;

        @Override
        public boolean hasNext() {
            return remainingCount > 0 || textOffset < textEnd;
        }

        @Override
        public Component next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            if (textOffset == textEnd) {
                remainingCount--;
                long header = window.moveTo(window.getOffset()).readVarint();
                if (DeltaCodec.getTextBytes(header) <= MAX_PIECE_BYTES) {
                    return DeltaCodec.readComponent(window.reader, header);
                }
                textOffset = window.getOffset();
                textEnd = textOffset + DeltaCodec.getTextBytes(header);
                attributes = DeltaCodec.readAttributes(window.moveTo(textEnd), header);
                componentEnd = window.getOffset();
            }
            return readTextPiece();
        }

        private Component readTextPiece() {
            ByteReader reader = window.moveTo(textOffset);
            int byteCount = Math.min(MAX_PIECE_BYTES, textEnd - textOffset);
            // A piece must not end within a character.
            while (textOffset + byteCount < textEnd
                    && (reader.getBuffer()[reader.getPosition() + byteCount] & 0xC0) == 0x80) {
                byteCount--;
            }
            Component piece = Component.insert(reader.readUtf8(byteCount), attributes);
            textOffset += byteCount;
            if (textOffset == textEnd) {
                window.moveTo(componentEnd);
            }
            return piece;
        }
    }

    /** A contiguous copy of the bytes around the current offset. */
    private final class Window {
        private ByteReader reader = new ByteReader(new byte[0]);
        private int startOffset;

        int getOffset() {
            return startOffset + reader.getPosition();
        }

        /** Returns a reader at {@code offset}, with at least {@link #MIN_WINDOW_BYTES} or all the rest. */
        ByteReader moveTo(int offset) {
            int minBytes = Math.min(MIN_WINDOW_BYTES, bytes.size() - offset);
            if (offset != getOffset() || reader.getRemainingBytes() < minBytes) {
                reader = new ByteReader(bytes.copyRange(offset, 4 * MIN_WINDOW_BYTES));
                startOffset = offset;
            }
            return reader;
        }
    }
}
