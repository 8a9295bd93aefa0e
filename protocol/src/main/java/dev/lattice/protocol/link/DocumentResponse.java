package dev.lattice.protocol.link;

import dev.lattice.ot.Schema;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.codec.TypedMessage;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.history.Passage;
import dev.lattice.protocol.history.Version;
import java.util.List;
import java.util.OptionalLong;

/** The answer to a {@link DocumentRequest}. A frame holds {@code requestId: varint} and the message. Answers may come in any order. */
public sealed interface DocumentResponse extends TypedMessage {
    /** An owner sends a larger {@link Divisible} in parts. */
    int MAX_UNSPLIT_BYTES = 512 << 10;

    /** Returns about how much memory this answer holds. */
    default long estimateBytes() {
        return 0;
    }

    /** An answer whose bulk may precede it in {@link ContentPart}s. */
    sealed interface Divisible extends DocumentResponse {
        ByteChunks chunks();

        Divisible withChunks(ByteChunks newChunks);

        @Override
        default long estimateBytes() {
            return chunks().size();
        }
    }

    /** Reads one message. */
    static DocumentResponse readFrom(ByteReader reader) {
        int type = reader.readByte();
        ByteReader fields = reader.readDelimited();
        return switch (type) {
            case Failure.TYPE ->
                new Failure(ErrorCode.fromWireName(fields.readString()), fields.readString(), fields.readVarint32());
            case Committed.TYPE -> new Committed(fields.readVarint());
            case Content.TYPE ->
                new Content(
                        fields.readVarint(),
                        fields.readVarint(),
                        fields.readInt32(),
                        ByteChunks.wrap(fields.readBytes()),
                        fields.hasRemaining() ? fields.readVarint32() : Schema.INITIAL_VERSION);
            case ContentPart.TYPE -> new ContentPart(fields.readBytes(), fields.readVarint32());
            case LargeEntry.TYPE ->
                new LargeEntry(
                        fields.readVarint(),
                        fields.readVarint(),
                        Entry.readFrom(fields),
                        ByteChunks.wrap(fields.readBytes()));
            case Entries.TYPE ->
                new Entries(fields.readVarint(), fields.readVarint(), fields.readList(ByteReader::readBytes));
            case Placement.TYPE ->
                new Placement(
                        fields.readVarint32(),
                        fields.readVarint(),
                        fields.readString(),
                        fields.readList(ByteReader::readString));
            case Catalog.TYPE -> new Catalog(CatalogResponse.readFrom(fields));
            case Hold.TYPE -> new Hold(LegalHold.readFrom(fields));
            case Authors.TYPE -> new Authors(fields.readList(Author::readFrom));
            case Versions.TYPE -> new Versions(fields.readList(Version::readFrom));
            case Redline.TYPE -> new Redline(fields.readVarint(), ByteChunks.wrap(fields.readBytes()));
            case Edit.TYPE -> new Edit(fields.readBytes());
            case Conflicts.TYPE ->
                new Conflicts(
                        fields.readVarint(),
                        fields.readList(Conflict::readFrom).stream()
                                .map(conflict -> conflict.readUsers(fields))
                                .toList());
            case Comments.TYPE -> new Comments(ByteChunks.wrap(fields.readBytes()));
            case Frozen.TYPE -> new Frozen(fields.readVarint(), fields.readString(), fields.readVarint());
            default -> throw new MalformedDataException("Unknown message type=" + type);
        };
    }

    /** After {@code UNAVAILABLE} a write's outcome is unknown; after any other code it changed no document. */
    record Failure(ErrorCode code, String message, int retryAfterMillis) implements DocumentResponse {
        public static final int TYPE = 1;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeString(code.getWireName()).writeString(message).writeVarint(retryAfterMillis);
        }
    }

    /** The write is durable. */
    record Committed(long seq) implements DocumentResponse {
        public static final int TYPE = 2;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq);
        }
    }

    /** The content as an encoded delta. */
    record Content(long generation, long seq, int checksum, ByteChunks chunks, int schemaVersion) implements Divisible {
        public static final int TYPE = 3;

        public Content(long generation, long seq, int checksum, byte[] content) {
            this(generation, seq, checksum, ByteChunks.wrap(content), Schema.INITIAL_VERSION);
        }

        /** Returns the delta in one array. That may copy megabytes, so an event loop uses {@link #chunks}. */
        public byte[] content() {
            return chunks.joinChunks();
        }

        @Override
        public Content withChunks(ByteChunks newChunks) {
            return new Content(generation, seq, checksum, newChunks, schemaVersion);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(generation)
                    .writeVarint(seq)
                    .writeInt32(checksum)
                    .writeBytes(content())
                    .writeVarint(schemaVersion);
        }
    }

    /**
     * The next bytes of a large {@link Divisible}, which follows with the same {@code requestId} and the last bytes.
     *
     * @param totalBytes of all parts and the last bytes
     */
    record ContentPart(byte[] bytes, int totalBytes) implements DocumentResponse {
        public static final int TYPE = 32;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeBytes(bytes).writeVarint(totalBytes);
        }
    }

    /** Consecutive encoded entries. An empty page starts after the last committed entry. */
    record Entries(long generation, long firstSeq, List<byte[]> entries) implements DocumentResponse {
        public static final int TYPE = 4;

        /** Returns the last committed entry, in an answer to {@code ReadEntries.HEAD}. An owner of release 0.5.0 does not state it. */
        public OptionalLong findHeadSeq() {
            return firstSeq > DocumentRequest.ReadEntries.HEAD.afterSeq()
                    ? OptionalLong.empty()
                    : OptionalLong.of(firstSeq - 1);
        }

        @Override
        public long estimateBytes() {
            return entries.stream().mapToLong(entry -> entry.length).sum();
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(generation).writeVarint(firstSeq).writeList(entries, ByteWriter::writeBytes);
        }
    }

    /** The answer to a {@link CatalogRequest}. */
    record Catalog(CatalogResponse response) implements DocumentResponse {
        public static final int TYPE = 80;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            response.writeTo(writer);
        }
    }

    /** The durable state of the legal hold. */
    record Hold(LegalHold hold) implements DocumentResponse {
        public static final int TYPE = 81;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            hold.writeTo(writer);
        }
    }

    /** Where the document is stored. */
    record Placement(int shard, long epoch, String owner, List<String> replicas) implements DocumentResponse {
        public static final int TYPE = 5;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(shard)
                    .writeVarint(epoch)
                    .writeString(owner)
                    .writeList(replicas, ByteWriter::writeString);
        }
    }

    /** Up to {@link Author#PAGE_SIZE} authors, in the byte order of their users. */
    record Authors(List<Author> authors) implements DocumentResponse {
        public static final int TYPE = 24;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(authors, (output, element) -> element.writeTo(output));
        }
    }

    /** Versions in descending order. */
    record Versions(List<Version> versions) implements DocumentResponse {
        public static final int TYPE = 16;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeList(versions, (output, element) -> element.writeTo(output));
        }
    }

    /** Consecutive encoded {@link Passage}s, in document order. */
    record Redline(long toSeq, ByteChunks chunks) implements Divisible {
        public static final int TYPE = 17;

        @Override
        public Redline withChunks(ByteChunks newChunks) {
            return new Redline(toSeq, newChunks);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(toSeq).writeBytes(chunks.joinChunks());
        }
    }

    /** An encoded edit that has not been submitted. */
    record Edit(byte[] delta) implements DocumentResponse {
        public static final int TYPE = 18;

        @Override
        public long estimateBytes() {
            return delta.length;
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeBytes(delta);
        }
    }

    /** The freeze at version {@code seq} is durable. */
    record Frozen(long seq, String user, long timeMillis) implements DocumentResponse {
        public static final int TYPE = 19;

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq).writeString(user).writeVarint(timeMillis);
        }
    }

    /** An encoded {@link ThreadList}, in document order. */
    record Comments(ByteChunks chunks) implements Divisible {
        public static final int TYPE = 64;

        public static Comments fromList(ThreadList list) {
            return new Comments(ByteChunks.wrap(list.toBytes()));
        }

        /** Returns the {@code seq} of the list, without decoding its threads. */
        public long readSeq() {
            return new ByteReader(chunks.copyRange(0, Long.BYTES)).readVarint();
        }

        public ThreadList decodeList() {
            return ThreadList.readFrom(new ByteReader(chunks.joinChunks()));
        }

        @Override
        public Comments withChunks(ByteChunks newChunks) {
            return new Comments(newChunks);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeBytes(chunks.joinChunks());
        }
    }

    /** Open conflicts, with their passages in version {@code seq}. */
    record Conflicts(long seq, List<Conflict> conflicts) implements DocumentResponse {
        public static final int TYPE = 48;

        @Override
        public long estimateBytes() {
            return conflicts.stream().mapToLong(Conflict::countWordingBytes).sum();
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            writer.writeVarint(seq).writeList(conflicts, (output, element) -> element.writeTo(output));
            conflicts.forEach(conflict -> conflict.writeUsers(writer));
        }
    }

    /**
     * Replaces the {@link Entries} of a page that consists of a large entry 1, if the request names a user.
     *
     * @param header the entry, with an empty delta
     * @param chunks its delta
     */
    record LargeEntry(long generation, long seq, Entry header, ByteChunks chunks) implements Divisible {
        public static final int TYPE = 56;

        public Entries toEntries() {
            return new Entries(
                    generation,
                    seq,
                    List.of(header.withDelta(chunks.joinChunks()).toBytes()));
        }

        @Override
        public LargeEntry withChunks(ByteChunks newChunks) {
            return new LargeEntry(generation, seq, header, newChunks);
        }

        @Override
        public int getType() {
            return TYPE;
        }

        @Override
        public void writeFields(ByteWriter writer) {
            header.writeTo(writer.writeVarint(generation).writeVarint(seq));
            writer.writeBytes(chunks.joinChunks());
        }
    }
}
