package dev.lattice.docx;

import dev.lattice.docx.model.WordDocument;
import dev.lattice.docx.read.DocumentReader;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.protocol.comment.CommentThread;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A converted DOCX file. The package {@code read} builds a model of what Word shows, which does not depend on Lattice's schema,
 * and {@link ContentMapper} maps that to content.
 *
 * @param content an encoded, valid content
 * @param threads with their ranges in {@code content}, and without IDs and users
 * @param omissions the count of each, most serious first
 */
public record DocxImport(ByteChunks content, List<CommentThread> threads, Map<Omission, Integer> omissions) {
    /** The side of a thread that the file marks as private. */
    static final String PRIVATE_SIDE = "private";

    /**
     * Converts {@code file} in memory, and encrypts nothing in its {@link Template}.
     *
     * @throws DocxException if the file is invalid or exceeds a limit of {@link DocxFormat}
     * @throws dev.lattice.ot.InvalidDeltaException if its content exceeds a limit of the schema
     */
    public static DocxImport convertFile(byte[] file, MemoryMeter callerMeter) {
        return convertFile(file, false, callerMeter);
    }

    public static DocxImport convertFile(byte[] file, boolean encryptsTemplate, MemoryMeter callerMeter) {
        long[] usedBytes = {0};
        MemoryMeter meter = byteCount -> {
            usedBytes[0] += byteCount;
            DocxException.requireAtMost("memoryBytes", usedBytes[0], DocxFormat.MAX_MEMORY_BYTES);
            callerMeter.addBytes(byteCount);
        };
        var omissions = new Omissions();
        WordDocument document = DocumentReader.readDocument(file, meter, omissions);
        byte[] salt = encryptsTemplate ? Sha256.createDigest().digest(file) : null;
        return ContentMapper.mapDocument(
                document, new TemplateBuilder(document.templateParts(), salt, meter), meter, omissions);
    }

    /** Returns the omissions of a caller that leaves out {@code omittedThreads}. */
    public Map<Omission, Integer> listOmissionsWithout(List<CommentThread> omittedThreads) {
        Map<Omission, Integer> counts = new TreeMap<>(omissions);
        omittedThreads.forEach(
                thread -> counts.merge(Omission.COMMENTS, thread.comments().size(), Integer::sum));
        return counts;
    }
}
