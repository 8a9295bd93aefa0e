package dev.lattice.protocol.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An immutable byte sequence in several arrays, so that an event loop can hold megabytes without allocating or copying them at once. */
public final class ByteChunks {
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

    public int size() {
        return size;
    }

    /** Returns all bytes in one array, which the caller must not change. */
    public byte[] joinChunks() {
        return chunks.size() == 1 ? chunks.get(0) : copyRange(0, size);
    }

    /** Returns {@code maxBytes} from {@code offset}, or fewer at the end. */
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

    /** Collects input of any granularity into chunks of about 64 KiB. */
    public static final class Builder {
        private static final int CHUNK_BYTES = 64 << 10;

        private final List<byte[]> chunks = new ArrayList<>(1);
        private final ByteWriter openChunk = new ByteWriter();
        private int size;

        public void appendBytes(byte[] bytes) {
            size += bytes.length;
            if (openChunk.writeRaw(bytes).size() >= CHUNK_BYTES) {
                closeChunk();
            }
        }

        public int size() {
            return size;
        }

        public ByteChunks build() {
            closeChunk();
            return new ByteChunks(chunks);
        }

        private void closeChunk() {
            chunks.add(openChunk.toByteArray());
            openChunk.clear();
        }
    }
}
