package dev.lattice.cli.backup;

import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.runtime.disk.FileOperations;
import dev.lattice.sequencer.store.StoredDocument;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.HexFormat;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** One shard of a backup: a gzip stream of documents, each preceded by its 32-bit length, and ended by a length of 0. */
record ShardFile(Path path) {
    private static final int BUFFER_BYTES = 64 << 10;

    /** What the manifest says about the file. */
    record Summary(long documentCount, long byteCount, String sha256) {}

    /** Receives the documents of a file. */
    interface DocumentVisitor {
        void visitDocument(StoredDocument document) throws IOException, InterruptedException;
    }

    ShardFile(Path directory, int shard) {
        this(directory.resolve(String.format(Locale.ROOT, "shard-%04d.gz", shard)));
    }

    /** Replaces the file with the documents of {@code replica}. */
    Summary writeDocuments(ReplicaReader replica, Runnable onDocumentWritten) throws IOException, InterruptedException {
        long documentCount = 0;
        try (var output = new DataOutputStream(
                new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(path), BUFFER_BYTES)))) {
            for (StoredDocument document = replica.readNextDocument();
                    document != null;
                    document = replica.readNextDocument()) {
                if (document.isRestoring()) {
                    throw new IllegalStateException(
                            "Cannot back up document " + document.getDocumentId() + ": its restore is incomplete");
                }
                byte[] encoded = document.toBytes();
                output.writeInt(encoded.length);
                output.write(encoded);
                documentCount++;
                onDocumentWritten.run();
            }
            output.writeInt(0);
        }
        FileOperations.syncPath(path);
        return new Summary(documentCount, Files.size(path), computeSha256());
    }

    void verifyChecksum(Summary expected) throws IOException {
        if (!Files.exists(path) || !computeSha256().equals(expected.sha256())) {
            throw new IllegalArgumentException(path + " is missing or damaged: expected sha256=" + expected.sha256());
        }
    }

    void readDocuments(DocumentVisitor visitor) throws IOException, InterruptedException {
        try (var input = new DataInputStream(
                new BufferedInputStream(new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES)))) {
            for (int length = input.readInt(); length > 0; length = input.readInt()) {
                visitor.visitDocument(StoredDocument.readFrom(new ByteReader(input.readNBytes(length))));
            }
        }
    }

    private String computeSha256() throws IOException {
        try (var file = Files.newInputStream(path)) {
            var input = new DigestInputStream(file, Sha256.createDigest());
            input.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(input.getMessageDigest().digest());
        }
    }
}
