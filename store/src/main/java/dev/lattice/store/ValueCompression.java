package dev.lattice.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import java.util.Arrays;

/**
 * The compressed form of a stored value: a marker in place of the format version, the value's length, then the value as a
 * Zstandard frame. Its writer compresses it once, and logs, compactions, shard copies and the archive carry it unchanged.
 * See journal/compressed-values.md.
 */
final class ValueCompression {
    /** The store's blocks compress smaller values better, together with their neighbors. */
    static final int MIN_BYTES = 4 << 10;

    /** A native call delays garbage collections, by about 3 ms for this size. */
    static final int MAX_BYTES = 1 << 20;

    private static final int MARKER = 2;
    private static final int LEVEL = 1;

    // A new context costs more in page faults than the compression of a contract.
    private static final ThreadLocal<ZstdCompressCtx> COMPRESSORS =
            ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true));
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private ValueCompression() {}

    static boolean isCompressed(byte[] value) {
        return value.length > 0 && value[0] == MARKER;
    }

    /** Returns {@code value} itself if it is compressed, has a size outside the limits, or would not shrink. */
    static byte[] compressValue(byte[] value) {
        if (value.length < MIN_BYTES || value.length > MAX_BYTES || isCompressed(value)) {
            return value;
        }
        byte[] header =
                new ByteWriter(8).writeByte(MARKER).writeVarint(value.length).toByteArray();
        int maxFrameBytes = (int) Zstd.compressBound(value.length);
        byte[] result = Arrays.copyOf(header, header.length + maxFrameBytes);
        int byteCount = header.length
                + COMPRESSORS.get().compressByteArray(result, header.length, maxFrameBytes, value, 0, value.length);
        return byteCount < value.length ? Arrays.copyOf(result, byteCount) : value;
    }

    /** Returns {@code value} itself unless it is compressed. */
    static byte[] decompressValue(byte[] value) {
        if (!isCompressed(value)) {
            return value;
        }
        var result = new byte[getUncompressedLength(value)];
        int offset = 1 + ByteWriter.getVarintSize(result.length);
        int byteCount;
        try {
            byteCount = DECOMPRESSORS
                    .get()
                    .decompressByteArray(result, 0, result.length, value, offset, value.length - offset);
        } catch (ZstdException exception) {
            throw new MalformedDataException("Cannot decompress a stored value: " + exception.getMessage());
        }
        if (byteCount != result.length) {
            throw new MalformedDataException(
                    "A compressed value has length=" + byteCount + ", but expectedLength=" + result.length);
        }
        return result;
    }

    static int getUncompressedLength(byte[] value) {
        if (!isCompressed(value)) {
            return value.length;
        }
        int length = new ByteReader(value, 1, value.length - 1).readVarint32();
        if (length > MAX_BYTES) {
            throw new MalformedDataException("A compressed value has length=" + length + ", above " + MAX_BYTES);
        }
        return length;
    }
}
