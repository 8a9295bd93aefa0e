package dev.lattice.protocol.codec;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * An immutable byte sequence in several arrays, so that no thread allocates or copies megabytes at once.
 * The JVM cannot reach a safepoint while any thread clears a new array. See journal/fair-shares.md.
 */
public final class ByteChunks implements ByteSource {
    private final List<byte[]> chunks;
    private final int size;

    public ByteChunks(List<byte[]> chunks) {
        this.chunks = List.copyOf(chunks);
        int byteCount = 0;
        for (byte[] chunk : chunks) {
            byteCount = Math.addExact(byteCount, chunk.length);
        }
        size = byteCount;
    }

    public static ByteChunks wrap(byte[] bytes) {
        return new ByteChunks(List.of(bytes));
    }

    @Override
    public int size() {
        return size;
    }

    public InputStream openStream() {
        return new SequenceInputStream(Collections.enumeration(
                chunks.stream().map(ByteArrayInputStream::new).toList()));
    }

    /** Passes each chunk to {@code visitor}, which must not change it. */
    public void visitChunks(Consumer<byte[]> visitor) {
        chunks.forEach(visitor);
    }

    /** Returns all bytes in one array, which the caller must not change. */
    public byte[] joinChunks() {
        return chunks.size() == 1 ? chunks.get(0) : copyRange(0, size);
    }

    @Override
    public byte[] copyRange(int offset, int maxBytes) {
        var range = new byte[Math.min(maxBytes, size - offset)];
        int chunkStart = 0;
        for (byte[] chunk : chunks) {
            int start = Math.max(offset, chunkStart);
            int end = Math.min(offset + range.length, chunkStart + chunk.length);
            if (start < end) {
                System.arraycopy(chunk, start - chunkStart, range, start - offset, end - start);
            }
            chunkStart += chunk.length;
        }
        return range;
    }

    /** Returns a copy of {@code byteCount} bytes from {@code offset}, which shares the chunks that it contains whole. */
    public ByteChunks getSlice(int offset, int byteCount) {
        List<byte[]> slices = new ArrayList<>(1);
        int chunkStart = 0;
        for (byte[] chunk : chunks) {
            int start = Math.max(offset - chunkStart, 0);
            int end = Math.min(offset + byteCount - chunkStart, chunk.length);
            if (start < end) {
                slices.add(end - start == chunk.length ? chunk : Arrays.copyOfRange(chunk, start, end));
            }
            chunkStart += chunk.length;
        }
        return new ByteChunks(slices);
    }

    /** Collects input of any granularity into chunks of up to 64 KiB. */
    public static final class Builder {
        private static final int CHUNK_BYTES = 64 << 10;

        private final List<byte[]> chunks = new ArrayList<>(1);
        private final ByteWriter openChunk = new ByteWriter();
        private int size;

        public Builder appendBytes(byte[] bytes) {
            return appendBytes(bytes, 0, bytes.length);
        }

        public Builder appendBytes(byte[] bytes, int offset, int length) {
            size += length;
            for (int start = offset; start < offset + length; ) {
                int count = Math.min(offset + length - start, CHUNK_BYTES - openChunk.size());
                if (openChunk.writeRaw(bytes, start, count).size() == CHUNK_BYTES) {
                    closeChunk();
                }
                start += count;
            }
            return this;
        }

        /** Appends {@code source}, and shares its large chunks. */
        public Builder appendChunks(ByteChunks source) {
            for (byte[] chunk : source.chunks) {
                if (chunk.length < CHUNK_BYTES / 2) {
                    appendBytes(chunk);
                } else {
                    appendShared(chunk);
                }
            }
            return this;
        }

        /** Appends {@code chunk} without a copy. The caller must not change it. */
        public void appendShared(byte[] chunk) {
            closeChunk();
            chunks.add(chunk);
            size += chunk.length;
        }

        public int size() {
            return size;
        }

        /** Returns the bytes, and resets this builder. */
        public ByteChunks build() {
            closeChunk();
            var result = new ByteChunks(chunks);
            chunks.clear();
            size = 0;
            return result;
        }

        private void closeChunk() {
            if (openChunk.size() > 0) {
                chunks.add(openChunk.toByteArray());
                openChunk.clear();
            }
        }
    }
}
