package dev.lattice.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Converts long text in pieces, because the JDK's conversions allocate temporary arrays of up to three times its size. */
final class Utf8Pieces {
    /** The most bytes that are decoded at once. */
    static final int MAX_PIECE_BYTES = 32 << 10;

    /** The characters that are encoded at once, which a gathering {@link ByteWriter} then keeps by reference. */
    static final int PIECE_LENGTH = 64 << 10;

    private static final int MAX_CONTINUATION_BYTES = 3;

    private Utf8Pieces() {}

    /** Encodes a range of {@code text}, which must be well-formed UTF-16. */
    static void encodeText(CharSequence text, int start, int end, Consumer<byte[]> visitor) {
        for (int pieceStart = start; pieceStart < end; ) {
            int pieceEnd = Math.min(end, pieceStart + PIECE_LENGTH);
            if (pieceEnd < end && Character.isLowSurrogate(text.charAt(pieceEnd))) {
                pieceEnd++;
            }
            visitor.accept(text.subSequence(pieceStart, pieceEnd).toString().getBytes(StandardCharsets.UTF_8));
            pieceStart = pieceEnd;
        }
    }

    /** Returns the size of the next piece of the {@code byteCount} bytes at {@code reader}. It ends within no well-formed character. */
    static int measurePiece(ByteReader reader, int byteCount) {
        int size = Math.min(MAX_PIECE_BYTES, byteCount);
        while (size < byteCount
                && size > MAX_PIECE_BYTES - MAX_CONTINUATION_BYTES
                && (reader.getBuffer()[reader.getPosition() + size] & 0xC0) == 0x80) {
            size--;
        }
        return size;
    }
}
