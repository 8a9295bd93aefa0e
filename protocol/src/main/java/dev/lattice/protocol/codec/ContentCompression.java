package dev.lattice.protocol.codec;

import dev.lattice.protocol.Limits;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The compressed form of an encoded content: a zero byte, the content's size as a varint, and a raw DEFLATE stream. No
 * encoded content starts with zero, because a document has at least one component.
 */
public final class ContentCompression {
    private static final int MARKER = 0;
    private static final boolean RAW_STREAM = true;

    /** A property of DEFLATE. */
    private static final int MAX_BYTES_PER_COMPRESSED_BYTE = 1032;

    private ContentCompression() {}

    public static boolean isCompressed(ByteChunks content) {
        return content.size() > 0 && content.copyRange(0, 1)[0] == MARKER;
    }

    /** Returns the compressed form of {@code content}, or {@code content} if that is not larger. */
    public static ByteChunks compressContent(ByteChunks content) {
        var output = new ByteChunks.Builder()
                .appendBytes(new ByteWriter()
                        .writeByte(MARKER)
                        .writeVarint(content.size())
                        .toByteArray());
        var deflater = new Deflater(Deflater.BEST_SPEED, RAW_STREAM);
        var buffer = new byte[Limits.PART_BYTES];
        try {
            content.visitChunks(chunk -> {
                // Each call blocks the garbage collector, so it gets a bounded input.
                for (int offset = 0; offset < chunk.length; offset += buffer.length) {
                    deflater.setInput(chunk, offset, Math.min(buffer.length, chunk.length - offset));
                    while (!deflater.needsInput()) {
                        output.appendBytes(buffer, 0, deflater.deflate(buffer));
                    }
                }
            });
            deflater.finish();
            while (!deflater.finished()) {
                output.appendBytes(buffer, 0, deflater.deflate(buffer));
            }
        } finally {
            deflater.end();
        }
        return output.size() < content.size() ? output.build() : content;
    }

    /** Returns the encoded content in {@code reader}, which may be compressed, or throws {@link MalformedDataException}. */
    public static ByteReader decompressContent(ByteReader reader) {
        if (!reader.hasRemaining() || reader.getBuffer()[reader.getPosition()] != MARKER) {
            return reader;
        }
        reader.readByte();
        int byteCount = reader.readVarint32();
        if (byteCount > MAX_BYTES_PER_COMPRESSED_BYTE * (long) reader.getRemainingBytes()) {
            throw new MalformedDataException(
                    "compressedBytes=" + reader.getRemainingBytes() + " cannot hold contentBytes=" + byteCount);
        }
        var content = new byte[byteCount];
        var inflater = new Inflater(RAW_STREAM);
        try {
            inflater.setInput(reader.getBuffer(), reader.getPosition(), reader.getRemainingBytes());
            if (inflater.inflate(content) != byteCount) {
                throw new MalformedDataException("The compressed content ends before contentBytes=" + byteCount);
            }
        } catch (DataFormatException exception) {
            throw new MalformedDataException("Invalid compressed content: " + exception.getMessage());
        } finally {
            inflater.end();
        }
        return new ByteReader(content);
    }
}
