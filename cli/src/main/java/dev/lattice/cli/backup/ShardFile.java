package dev.lattice.cli.backup;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.store.DocumentValue;
import dev.lattice.store.StoredDocument;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One shard of a backup: a gzip stream of records, each preceded by its 32-bit length, and ended by a length of 0. A record
 * is a document's ID and a list of its values. In format 1 that is the whole document, and since then one value.
 */
record ShardFile(Path path) {
    private static final int BUFFER_BYTES = 64 << 10;

    /** What the manifest says about the file. */
    record Summary(long documentCount, long byteCount, String sha256) {}

    /** Receives the values of a file, by document and key. */
    interface ValueVisitor {
        void visitValue(DocumentValue value) throws IOException, InterruptedException;
    }

    ShardFile(Path directory, int shard) {
        this(directory.resolve(String.format(Locale.ROOT, "shard-%04d.gz", shard)));
    }

    /** Replaces the file with the documents of {@code reader}. */
    Summary writeDocuments(ShardReader reader, Runnable onDocumentWritten) throws IOException, InterruptedException {
        ValueWriter writer;
        try (var output = new DataOutputStream(
                new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(path), BUFFER_BYTES)))) {
            writer = new ValueWriter(output, onDocumentWritten);
            reader.readValues(writer);
            writer.requireHead();
            output.writeInt(0);
        }
        FileOperations.syncPath(path);
        return new Summary(writer.documentCount, Files.size(path), computeSha256(path));
    }

    void verifyChecksum(Summary expected) throws IOException {
        if (!Files.exists(path) || !computeSha256(path).equals(expected.sha256())) {
            throw new IllegalArgumentException(path + " is missing or damaged: expected sha256=" + expected.sha256());
        }
    }

    /** Holds one value at a time in memory, also in format 1. */
    void readValues(ValueVisitor visitor) throws IOException, InterruptedException {
        try (var input = new DataInputStream(
                new BufferedInputStream(new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES)))) {
            while (input.readInt() > 0) {
                String documentId = new String(readBytes(input), StandardCharsets.UTF_8);
                for (int valueCount = readVarint(input); valueCount > 0; valueCount--) {
                    visitor.visitValue(new DocumentValue(documentId, new KeyValue(readBytes(input), readBytes(input))));
                }
            }
        }
    }

    private static byte[] readBytes(InputStream input) throws IOException {
        return input.readNBytes(readVarint(input));
    }

    private static int readVarint(InputStream input) throws IOException {
        int maxBytes = ByteWriter.getVarintSize(Integer.MAX_VALUE);
        input.mark(maxBytes);
        var reader = new ByteReader(input.readNBytes(maxBytes));
        int value = reader.readVarint32();
        input.reset();
        input.skipNBytes(reader.getPosition());
        return value;
    }

    static String computeSha256(Path path) throws IOException {
        try (var file = Files.newInputStream(path)) {
            var input = new DigestInputStream(file, Sha256.createDigest());
            input.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(input.getMessageDigest().digest());
        }
    }

    private static final class ValueWriter implements ValueVisitor {
        private final DataOutputStream output;
        private final Runnable onDocumentWritten;
        private long documentCount;
        private String documentId = "";
        private boolean hasHead = true;

        ValueWriter(DataOutputStream output, Runnable onDocumentWritten) {
            this.output = output;
            this.onDocumentWritten = onDocumentWritten;
        }

        @Override
        public void visitValue(DocumentValue value) throws IOException {
            if (value.isRestoringMarker()) {
                throw new IllegalStateException(
                        "Cannot back up document " + value.documentId() + ": its restore is incomplete");
            }
            if (!value.documentId().equals(documentId)) {
                requireHead();
                hasHead = false;
                documentId = value.documentId();
                documentCount++;
                onDocumentWritten.run();
            }
            hasHead |= value.decodeHead().isPresent();
            byte[] encoded = new ByteWriter()
                    .writeString(documentId)
                    .writeList(List.of(value.value()), StoredDocument::writeValue)
                    .toByteArray();
            output.writeInt(encoded.length);
            output.write(encoded);
        }

        /** A file with a document that lacks its head could not be restored. */
        void requireHead() {
            if (!hasHead) {
                throw new IllegalStateException(
                        "Cannot back up document " + documentId + ": it has no head; run 'lattice admin verify'");
            }
        }
    }
}
