package dev.lattice.protocol.codec;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Reads what {@link ByteWriter} writes. Every method throws {@link MalformedDataException} on invalid input, and
 * allocates only in proportion to the bytes that are present.
 */
public final class ByteReader {
    private final byte[] buffer;
    private final int limit;
    private int position;

    public ByteReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public ByteReader(byte[] buffer, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, buffer.length);
        this.buffer = buffer;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return buffer[skipBytes(1)] & 0xFF;
    }

    public boolean readBoolean() {
        int value = readByte();
        if (value > 1) {
            throw new MalformedDataException("Boolean value=" + value + " must be 0 or 1");
        }
        return value == 1;
    }

    /** Reads a non-negative LEB128 integer of at most 63 bits. */
    public long readVarint() {
        long value = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            int nextByte = readByte();
            value |= (long) (nextByte & 0x7F) << shift;
            if (nextByte < 0x80) {
                return value;
            }
        }
        throw new MalformedDataException("Varint exceeds 63 bits");
    }

    /** Reads a varint of at most 31 bits. */
    public int readVarint32() {
        long value = readVarint();
        if (value > Integer.MAX_VALUE) {
            throw new MalformedDataException("Varint value=" + value + " exceeds 31 bits");
        }
        return (int) value;
    }

    public int readInt32() {
        return readByte() << 24 | readByte() << 16 | readByte() << 8 | readByte();
    }

    public long readInt64() {
        return (long) readInt32() << 32 | Integer.toUnsignedLong(readInt32());
    }

    public byte[] readBytes() {
        return readRaw(readVarint32());
    }

    public byte[] readRaw(int length) {
        int offset = skipBytes(length);
        return Arrays.copyOfRange(buffer, offset, offset + length);
    }

    /** Returns a copy of the remaining bytes. */
    public ByteChunks readRemainingChunks() {
        int length = getRemainingBytes();
        return new ByteChunks.Builder()
                .appendBytes(buffer, skipBytes(length), length)
                .build();
    }

    public String readString() {
        return readUtf8(readVarint32());
    }

    /** Reads {@code byteCount} bytes of well-formed UTF-8. */
    public String readUtf8(int byteCount) {
        if (byteCount <= Utf8Pieces.MAX_PIECE_BYTES) {
            return readUtf8Piece(byteCount);
        }
        requireBytes(byteCount);
        List<String> pieces = new ArrayList<>();
        for (int end = position + byteCount; position < end; ) {
            pieces.add(readUtf8Piece(Utf8Pieces.measurePiece(this, end - position)));
        }
        return String.join("", pieces);
    }

    private String readUtf8Piece(int byteCount) {
        int offset = skipBytes(byteCount);
        var text = new String(buffer, offset, byteCount, StandardCharsets.UTF_8);
        // The constructor is much faster than a strict decoder, and marks every malformed sequence with U+FFFD.
        if (text.indexOf('\uFFFD') >= 0) {
            try {
                StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(buffer, offset, byteCount));
            } catch (CharacterCodingException exception) {
                throw new MalformedDataException("Text of byteCount=" + byteCount + " is not well-formed UTF-8");
            }
        }
        return text;
    }

    /** Reads an element count, then the elements. Each element must occupy at least one byte. */
    public <T> List<T> readList(Function<ByteReader, T> readElement) {
        int count = readVarint32();
        requireBytes(count);
        var elements = new ArrayList<T>(Math.min(count, 256));
        for (int index = 0; index < count; index++) {
            elements.add(readElement.apply(this));
        }
        return elements;
    }

    /** Reads a length, and returns a reader of that many following bytes without copying them. */
    public ByteReader readDelimited() {
        int length = readVarint32();
        return new ByteReader(buffer, skipBytes(length), length);
    }

    /** Advances by {@code byteCount} and returns the previous offset in {@link #getBuffer}. */
    public int skipBytes(int byteCount) {
        requireBytes(byteCount);
        int offset = position;
        position += byteCount;
        return offset;
    }

    public int getRemainingBytes() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    public byte[] getBuffer() {
        return buffer;
    }

    public int getPosition() {
        return position;
    }

    public void requireEnd() {
        if (hasRemaining()) {
            throw new MalformedDataException("Unexpected trailing data: remainingBytes=" + getRemainingBytes());
        }
    }

    private void requireBytes(int byteCount) {
        if (byteCount < 0 || byteCount > limit - position) {
            throw new MalformedDataException(
                    "Truncated data: byteCount=" + byteCount + " exceeds remainingBytes=" + getRemainingBytes());
        }
    }
}
