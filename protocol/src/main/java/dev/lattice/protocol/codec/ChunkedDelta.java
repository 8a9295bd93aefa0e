package dev.lattice.protocol.codec;

import dev.lattice.ot.Component;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a valid delta of any size in constant memory. A long insert becomes several <em>pieces</em>. A delta is
 * canonical, so adjacent inserts with equal attributes are always pieces of one component.
 */
public record ChunkedDelta(ByteChunks bytes) implements Iterable<Component> {

    /** Returns whether {@code piece} belongs to the same component as the piece before it. */
    public static boolean continuesComponent(Component previous, Component piece) {
        return previous.isInsert() && piece.isInsert() && previous.attributes().equals(piece.attributes());
    }

    @Override
    public Iterator<Component> iterator() {
        return new PieceIterator();
    }

    private final class PieceIterator implements Iterator<Component> {
        private final ChunkWindow window = new ChunkWindow(bytes);
        private int remainingCount = window.getReader().readVarint32();
        private ChunkWindow.@Nullable LongInsert insert;

        @Override
        public boolean hasNext() {
            return remainingCount > 0 || (insert != null && insert.hasRemaining());
        }

        @Override
        public Component next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            if (insert == null || !insert.hasRemaining()) {
                remainingCount--;
                ByteReader reader = window.getReader();
                long header = reader.readVarint();
                if (DeltaCodec.getTextBytes(header) <= Utf8Pieces.MAX_PIECE_BYTES) {
                    return DeltaCodec.readComponent(reader, header, window);
                }
                insert = window.openInsert(header);
            }
            ByteReader piece = insert.readPiece();
            return Component.insert(piece.readUtf8(piece.getRemainingBytes()), insert.attributes);
        }
    }
}
