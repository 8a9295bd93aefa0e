package dev.lattice.protocol.codec;

import dev.lattice.ot.Attributes;
import dev.lattice.ot.Component;
import java.util.function.Consumer;

/**
 * Decodes a valid delta of any size in constant memory. A long insert becomes several <em>pieces</em>. A delta is
 * canonical, so adjacent inserts with equal attributes are always pieces of one component.
 */
public record ChunkedDelta(ByteChunks bytes) {
    private static final int MAX_PIECE_BYTES = 32 << 10;

    /** Holds a header, a piece and its attributes. */
    private static final int MIN_WINDOW_BYTES = 4 * MAX_PIECE_BYTES;

    /** Returns whether {@code piece} belongs to the same component as the piece before it. */
    public static boolean continuesComponent(Component previous, Component piece) {
        return previous.isInsert() && piece.isInsert() && previous.attributes().equals(piece.attributes());
    }

    public void visitPieces(Consumer<Component> visitor) {
        var window = new Window();
        for (int remainingCount = window.moveTo(0).readVarint32(); remainingCount > 0; remainingCount--) {
            int offset = window.getOffset();
            long header = window.moveTo(offset).readVarint();
            int textBytes = DeltaCodec.getTextBytes(header);
            if (textBytes <= MAX_PIECE_BYTES) {
                visitor.accept(DeltaCodec.readComponent(window.reader, header));
            } else {
                visitLongInsert(window, header, visitor);
            }
        }
    }

    private static void visitLongInsert(Window window, long header, Consumer<Component> visitor) {
        int offset = window.getOffset();
        int textEnd = offset + DeltaCodec.getTextBytes(header);
        Attributes attributes = DeltaCodec.readAttributes(window.moveTo(textEnd), header);
        int componentEnd = window.getOffset();
        while (offset < textEnd) {
            ByteReader reader = window.moveTo(offset);
            int byteCount = Math.min(MAX_PIECE_BYTES, textEnd - offset);
            // A piece must not end within a character.
            while (offset + byteCount < textEnd
                    && (reader.getBuffer()[reader.getPosition() + byteCount] & 0xC0) == 0x80) {
                byteCount--;
            }
            visitor.accept(Component.insert(reader.readUtf8(byteCount), attributes));
            offset += byteCount;
        }
        window.moveTo(componentEnd);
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
