package dev.lattice.protocol.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** A growable buffer that writes the primitive types of docs/protocol.md. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /** Returns the number of bytes that {@link #writeVarint} writes for {@code value}. */
    public static int getVarintSize(long value) {
        return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    public ByteWriter writeByte(int value) {
        reserveBytes(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    /** Writes {@code value} as unsigned LEB128. */
    public ByteWriter writeVarint(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        size = putVarint(size, value);
        return this;
    }

    /** Writes four bytes, big-endian. */
    public ByteWriter writeInt32(int value) {
        return writeByte(value >>> 24)
                .writeByte(value >>> 16)
                .writeByte(value >>> 8)
                .writeByte(value);
    }

    /** Writes eight bytes, big-endian, so that non-negative values sort in numeric order. */
    public ByteWriter writeInt64(long value) {
        return writeInt32((int) (value >>> 32)).writeInt32((int) value);
    }

    /** Writes the length, then the bytes. */
    public ByteWriter writeBytes(byte[] value) {
        return writeVarint(value.length).writeRaw(value);
    }

    /** Writes the UTF-8 length, then the UTF-8 bytes. {@code value} must be well-formed UTF-16. */
    public ByteWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public ByteWriter writeRaw(byte[] value) {
        return writeRaw(value, 0, value.length);
    }

    public ByteWriter writeRaw(byte[] value, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(value, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Writes the element count, then each element. */
    public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<ByteWriter, T> writeElement) {
        writeVarint(elements.size());
        for (T element : elements) {
            writeElement.accept(this, element);
        }
        return this;
    }

    /** Writes the encoded length of {@code value}, then its encoding. */
    public ByteWriter writeDelimited(Encodable value) {
        int lengthOffset = size;
        writeByte(0);
        value.writeTo(this);
        int length = size - lengthOffset - 1;
        int extraBytes = getVarintSize(length) - 1;
        if (extraBytes > 0) {
            reserveBytes(extraBytes);
            System.arraycopy(buffer, lengthOffset + 1, buffer, lengthOffset + 1 + extraBytes, length);
            size += extraBytes;
        }
        putVarint(lengthOffset, length);
        return this;
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
    public byte[] getBuffer() {
        return buffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    public void clear() {
        size = 0;
    }

    private int putVarint(int startOffset, long value) {
        int offset = startOffset;
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            buffer[offset++] = (byte) (remainder | 0x80);
            remainder >>>= 7;
        }
        buffer[offset] = (byte) remainder;
        return offset + 1;
    }

    private void reserveBytes(int byteCount) {
        if (buffer.length - size < byteCount) {
            // Without the padding, the few bytes that follow a large value would double the buffer.
            int paddedSize = Math.addExact(Math.addExact(size, byteCount), byteCount / 64);
            buffer = Arrays.copyOf(buffer, Math.max(paddedSize, buffer.length * 2));
        }
    }
}
