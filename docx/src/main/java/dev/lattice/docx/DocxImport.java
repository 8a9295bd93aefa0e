package dev.lattice.docx;

import dev.lattice.docx.read.DocumentReader;
import dev.lattice.protocol.codec.ByteChunks;
import java.util.Map;

/**
 * A converted DOCX file. The package {@code read} builds a model of what Word shows, which does not depend on Lattice's schema,
 * and {@link ContentMapper} maps that to content.
 *
 * @param content an encoded, valid content
 * @param omissions the count of each, most serious first
 */
public record DocxImport(ByteChunks content, Map<Omission, Integer> omissions) {
    /**
     * Converts {@code file} in memory.
     *
     * @throws DocxException if the file is invalid or exceeds a limit of {@link DocxFormat}
     * @throws dev.lattice.ot.InvalidDeltaException if its content exceeds a limit of the schema
     */
    public static DocxImport convertFile(byte[] file, MemoryMeter callerMeter) {
        long[] usedBytes = {0};
        MemoryMeter meter = byteCount -> {
            usedBytes[0] += byteCount;
            DocxException.requireAtMost("memoryBytes", usedBytes[0], DocxFormat.MAX_MEMORY_BYTES);
            callerMeter.addBytes(byteCount);
        };
        var omissions = new Omissions();
        ByteChunks content =
                ContentMapper.mapDocument(DocumentReader.readDocument(file, meter, omissions), meter, omissions);
        return new DocxImport(content, omissions.getCounts());
    }
}
