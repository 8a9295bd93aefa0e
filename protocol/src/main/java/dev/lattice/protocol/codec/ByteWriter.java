package dev.lattice.protocol.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer that writes the primitive types of docs/integrators/protocol.md. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    /** The longest array that every JVM allocates. */
    private static final int MAX_CAPACITY = Integer.MAX_VALUE - 8;

    private static final int MIN_REFERENCED_BYTES = 64 << 10;

    /** A value that belongs before {@code offset} of the buffer. */
    private record Reference(int offset, byte[] value) {}

    /** Null unless this writer gathers. */
    private @Nullable List<Reference> references;

    private int referencedBytes;
    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /**
     * Returns a writer whose {@link #writeBytes} keeps a large value by reference, so that an event loop does not copy
     * it. Such a value must never change. See journal/large-creations.md.
     */
    public static ByteWriter createGathering(int initialCapacity) {
        var writer = new ByteWriter(initialCapacity);
        writer.references = new ArrayList<>(0);
        return writer;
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
        return writeVarint(value.length).writeImmutable(value);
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

    /** Writes what {@code source} holds, and shares its references. */
    public ByteWriter writeAll(ByteWriter source) {
        int offset = 0;
        for (Reference reference : source.getReferences()) {
            writeRaw(source.buffer, offset, reference.offset() - offset).writeImmutable(reference.value());
            offset = reference.offset();
        }
        return writeRaw(source.buffer, offset, source.size - offset);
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
        int startSize = writeByte(0).size();
        value.writeTo(this);
        int length = size() - startSize;
        int extraBytes = getVarintSize(length) - 1;
        if (extraBytes > 0) {
            reserveBytes(extraBytes);
            System.arraycopy(buffer, lengthOffset + 1, buffer, lengthOffset + 1 + extraBytes, size - lengthOffset - 1);
            size += extraBytes;
            moveReferencesAfter(lengthOffset, extraBytes);
        }
        putVarint(lengthOffset, length);
        return this;
    }

    public int size() {
        return size + referencedBytes;
    }

    public boolean hasReferences() {
        return referencedBytes > 0;
    }

    /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. There must be no references. */
    public byte[] getBuffer() {
        if (hasReferences()) {
            throw new IllegalStateException("The buffer lacks referencedBytes=" + referencedBytes);
        }
        return buffer;
    }

    /** Returns views of the content in order, which are valid until the next write. */
    public List<ByteBuffer> listSegments() {
        List<ByteBuffer> segments = new ArrayList<>();
        int offset = 0;
        for (Reference reference : getReferences()) {
            segments.add(ByteBuffer.wrap(buffer, offset, reference.offset() - offset));
            segments.add(ByteBuffer.wrap(reference.value()));
            offset = reference.offset();
        }
        segments.add(ByteBuffer.wrap(buffer, offset, size - offset));
        return segments;
    }

    public byte[] toByteArray() {
        return hasReferences() ? new ByteWriter(size()).writeAll(this).buffer : Arrays.copyOf(buffer, size);
    }

    public void clear() {
        size = 0;
        referencedBytes = 0;
        if (references != null) {
            references.clear();
        }
    }

    /** Like {@link #writeRaw}, but a gathering writer keeps a large value by reference. */
    ByteWriter writeImmutable(byte[] value) {
        if (references == null || value.length < MIN_REFERENCED_BYTES) {
            return writeRaw(value);
        }
        references.add(new Reference(size, value));
        referencedBytes = Math.addExact(referencedBytes, value.length);
        return this;
    }

    private List<Reference> getReferences() {
        return references == null ? List.of() : references;
    }

    private void moveReferencesAfter(int offset, int distance) {
        List<Reference> list = getReferences();
        for (int index = list.size() - 1; index >= 0 && list.get(index).offset() > offset; index--) {
            list.set(
                    index,
                    new Reference(
                            list.get(index).offset() + distance, list.get(index).value()));
        }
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
            buffer = Arrays.copyOf(buffer, computeCapacity(buffer.length, size, byteCount));
        }
    }

    /** Returns the capacity to which a buffer grows that has {@code size} bytes and no room for {@code byteCount} more. */
    static int computeCapacity(int capacity, int size, int byteCount) {
        long requiredBytes = (long) size + byteCount;
        if (requiredBytes > MAX_CAPACITY) {
            throw new IllegalStateException("requiredBytes=" + requiredBytes + " exceeds the limit of " + MAX_CAPACITY);
        }
        // Without the padding, the few bytes that follow a large value would double the buffer.
        return (int) Math.min(MAX_CAPACITY, Math.max(requiredBytes + byteCount / 64, 2L * capacity));
    }
}
