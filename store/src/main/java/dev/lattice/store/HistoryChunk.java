package dev.lattice.store;

import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes consecutive entries compactly and losslessly.
 *
 * <p>A chunk holds a count, then for each entry: an index into the chunk's authors (followed by the author and its
 * {@code clientSeq} if the index is new), the time since the previous entry, and the delta. A delta of a retain and one
 * more component, as every keystroke is, stores its position relative to its author's previous one. If any entry has
 * a {@link Provenance}, that of each entry follows the last.
 */
final class HistoryChunk {
    /** Bounds the work that a read spends on entries before the one that it needs. */
    static final int MAX_ENTRIES = 512;

    /** A chunk ends with the entry that takes its deltas past this size. */
    static final int TARGET_DELTA_BYTES = 32 << 10;

    private static final int KEYSTROKE_COMPONENT_COUNT = 2;
    private static final int COMPONENT_KIND_BITS = 3;

    private static final class Author {
        final int index;
        final ClientKey key;
        long nextClientSeq;
        long position;

        Author(int index, ClientKey key, long nextClientSeq) {
            this.index = index;
            this.key = key;
            this.nextClientSeq = nextClientSeq;
        }
    }

    /** The entries of a chunk, and the rest of its bytes. */
    record Decoded(List<Entry> entries, ByteReader remainder) {
        /** Returns one for each entry. Call it at most once. */
        List<Provenance> readProvenances() {
            if (!remainder.hasRemaining()) {
                return Collections.nCopies(entries.size(), Provenance.NONE);
            }
            List<Provenance> provenances = new ArrayList<>(entries.size());
            while (provenances.size() < entries.size()) {
                provenances.add(Provenance.readFrom(remainder));
            }
            remainder.requireEnd();
            return provenances;
        }
    }

    private HistoryChunk() {}

    static byte[] encode(List<Entry> entries, List<Provenance> provenances) {
        ByteWriter writer = StoredFormat.startValue(128 + 12 * entries.size()).writeVarint(entries.size());
        Map<ClientKey, Author> authors = new HashMap<>();
        int authorCount = 0;
        long previousTimeMillis = 0;
        for (Entry entry : entries) {
            var key = new ClientKey(entry.user(), entry.clientId());
            Author author = authors.get(key);
            if (author == null || author.nextClientSeq != entry.clientSeq()) {
                author = new Author(authorCount++, key, entry.clientSeq());
                authors.put(key, author);
                writer.writeVarint(author.index)
                        .writeString(entry.user())
                        .writeString(entry.clientId())
                        .writeVarint(entry.clientSeq());
            } else {
                writer.writeVarint(author.index);
            }
            author.nextClientSeq++;
            writeSigned(writer, entry.timeMillis() - previousTimeMillis);
            previousTimeMillis = entry.timeMillis();
            writeDelta(writer, author, entry.delta());
        }
        if (!provenances.stream().allMatch(Provenance::isEmpty)) {
            provenances.forEach(provenance -> provenance.writeTo(writer));
        }
        return writer.toByteArray();
    }

    static Decoded decode(byte[] chunk) {
        ByteReader reader = StoredFormat.openValue(chunk);
        int entryCount = reader.readVarint32();
        List<Entry> entries = new ArrayList<>(Math.min(entryCount, MAX_ENTRIES));
        List<Author> authors = new ArrayList<>();
        var deltaBuffer = new ByteWriter();
        long timeMillis = 0;
        while (entries.size() < entryCount) {
            int authorIndex = reader.readVarint32();
            if (authorIndex > authors.size()) {
                throw new MalformedDataException(
                        "authorIndex=" + authorIndex + " exceeds authorCount=" + authors.size());
            }
            if (authorIndex == authors.size()) {
                authors.add(new Author(
                        authorIndex, new ClientKey(reader.readString(), reader.readString()), reader.readVarint()));
            }
            Author author = authors.get(authorIndex);
            timeMillis += readSigned(reader);
            byte[] delta = readDelta(reader, author, deltaBuffer);
            entries.add(new Entry(author.key.user(), author.key.clientId(), author.nextClientSeq++, timeMillis, delta));
        }
        return new Decoded(entries, reader);
    }

    private static void writeDelta(ByteWriter writer, Author author, byte[] delta) {
        var reader = new ByteReader(delta);
        if (delta.length > 2 && reader.readByte() == KEYSTROKE_COMPONENT_COUNT) {
            long header = reader.readVarint();
            boolean isPlainRetain = Long.numberOfTrailingZeros(header) >= COMPONENT_KIND_BITS;
            if (isPlainRetain && reader.getPosition() == 1 + ByteWriter.getVarintSize(header)) {
                long position = header >>> COMPONENT_KIND_BITS;
                writer.writeVarint(2L * reader.getRemainingBytes() + 1);
                writeSigned(writer, position - author.position);
                writer.writeRaw(delta, reader.getPosition(), reader.getRemainingBytes());
                author.position = position;
                return;
            }
        }
        writer.writeVarint(2L * delta.length).writeRaw(delta);
    }

    private static byte[] readDelta(ByteReader reader, Author author, ByteWriter buffer) {
        int header = reader.readVarint32();
        int length = header / 2;
        if (header % 2 == 0) {
            return reader.readRaw(length);
        }
        author.position += readSigned(reader);
        buffer.clear();
        buffer.writeByte(KEYSTROKE_COMPONENT_COUNT).writeVarint(author.position << COMPONENT_KIND_BITS);
        int offset = reader.skipBytes(length);
        byte[] delta = Arrays.copyOf(buffer.getBuffer(), buffer.size() + length);
        System.arraycopy(reader.getBuffer(), offset, delta, buffer.size(), length);
        return delta;
    }

    private static void writeSigned(ByteWriter writer, long value) {
        writer.writeVarint((value << 1) ^ (value >> 63));
    }

    private static long readSigned(ByteReader reader) {
        long zigzag = reader.readVarint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
