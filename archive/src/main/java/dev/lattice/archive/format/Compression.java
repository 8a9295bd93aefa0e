package dev.lattice.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Zstandard frames with a checksum of their content. */
public final class Compression {
    private static final int LEVEL = 1;

    private Compression() {}

    public static byte[] compress(ByteWriter content) {
        try (var context = new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true)) {
            var frame = new byte[Math.toIntExact(Zstd.compressBound(content.size()))];
            return Arrays.copyOf(
                    frame, context.compressByteArray(frame, 0, frame.length, content.getBuffer(), 0, content.size()));
        }
    }

    /** Throws a {@link MalformedDataException} if {@code frame} is damaged or truncated. */
    public static byte[] decompress(byte[] frame) {
        try (InputStream input = openStream(new ByteArrayInputStream(frame))) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new MalformedDataException(String.valueOf(exception.getMessage()));
        }
    }

    static InputStream openStream(InputStream frames) throws IOException {
        return new ZstdInputStreamNoFinalizer(frames);
    }
}
