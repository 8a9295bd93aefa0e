package dev.lattice.archive.format;

import com.github.luben.zstd.ZstdIOException;
import dev.lattice.archive.storage.ObjectStore;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.Sha256;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import dev.lattice.store.DocumentValue;
import dev.lattice.store.StoredDocument;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.security.DigestInputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * Stored values of one shard, by document and key: a compressed stream of records, each preceded by its 32-bit length,
 * and ended by a length of 0. A record is a document's ID and a list of its values. In format 1 that is the whole
 * document, and since then one value. Up to format 3, the compression is gzip and a shard has one file.
 */
public record ValueFile(String key, long byteCount, String sha256) {
    private static final int BUFFER_BYTES = 128 << 10;

    /** Receives values by document and key. */
    public interface ValueVisitor {
        void visitValue(DocumentValue value) throws IOException, InterruptedException;
    }

    public static void writeRecord(ByteWriter records, DocumentValue value) {
        byte[] documentId = value.documentId().getBytes(StandardCharsets.UTF_8);
        int length = 1
                + Stream.of(documentId, value.value().key(), value.value().value())
                        .mapToInt(field -> ByteWriter.getVarintSize(field.length) + field.length)
                        .sum();
        records.writeInt32(length).writeBytes(documentId).writeList(List.of(value.value()), StoredDocument::writeValue);
    }

    /** Stores the output of {@link #writeRecord}, and clears {@code records}. */
    public static ValueFile writeFile(ObjectStore store, String key, ByteWriter records) throws IOException {
        byte[] content = Compression.compress(records.writeInt32(0));
        records.clear();
        store.writeObject(key, content);
        return new ValueFile(key, content.length, computeSha256(new ByteArrayInputStream(content)));
    }

    /** Throws a {@link DamagedObjectException} unless the file is as it was written. */
    public void verifyChecksum(ObjectStore store) throws IOException {
        DamagedObjectException.confirmDamage(() -> {
            try (InputStream input = store.openObject(key)) {
                if (!computeSha256(input).equals(sha256)) {
                    throw new DamagedObjectException(store, key, "expected sha256=" + sha256);
                }
                return true;
            } catch (NoSuchFileException absent) {
                throw new DamagedObjectException(store, key, "it does not exist");
            }
        });
    }

    /** Holds one value at a time in memory, also in format 1. */
    public void readValues(ObjectStore store, ValueVisitor visitor) throws IOException, InterruptedException {
        try (InputStream file = store.openObject(key);
                var input = new DataInputStream(new BufferedInputStream(
                        key.endsWith(".gz") ? new GZIPInputStream(file, BUFFER_BYTES) : Compression.openStream(file),
                        BUFFER_BYTES))) {
            while (input.readInt() > 0) {
                String documentId = new String(readBytes(input), StandardCharsets.UTF_8);
                for (int valueCount = readVarint(input); valueCount > 0; valueCount--) {
                    visitor.visitValue(new DocumentValue(documentId, new KeyValue(readBytes(input), readBytes(input))));
                }
            }
        } catch (EOFException | ZstdIOException failure) {
            throw new IOException("The read of " + store.getLocation(key) + " has ended early", failure);
        }
    }

    static String computeSha256(InputStream content) throws IOException {
        var input = new DigestInputStream(content, Sha256.createDigest());
        input.transferTo(OutputStream.nullOutputStream());
        return HexFormat.of().formatHex(input.getMessageDigest().digest());
    }

    private static byte[] readBytes(DataInputStream input) throws IOException {
        var bytes = new byte[readVarint(input)];
        input.readFully(bytes);
        return bytes;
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
}
