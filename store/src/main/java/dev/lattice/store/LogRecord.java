package dev.lattice.store;

import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.storage.KeyValueReader.KeyValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of a shard log entry: a format version, a kind, the document ID, then the fields of that kind. See also {@link RecordTimes}. */
public sealed interface LogRecord {
    String documentId();

    byte[] encode();

    /** Returns the user whose display name this record sets, if any. */
    default @Nullable Author author() {
        return null;
    }

    /** Returns whether the change feed reports this record's document. */
    default boolean isChange() {
        return this instanceof Edit
                || this instanceof Creation
                || this instanceof Freeze
                || this instanceof Deletion
                || (this instanceof Restoration part && part.last());
    }

    /** Throws {@link MalformedDataException} only if {@code payload} names no document. */
    static LogRecord decode(byte[] payload) {
        return readRecord(new ByteReader(payload), payload);
    }

    /** Like {@link #decode}, and advances {@code reader} from the start of {@code payload} to the end of the record's fields. */
    static LogRecord readRecord(ByteReader reader, byte[] payload) {
        // Every format version keeps this header.
        int version = reader.readByte();
        int kind = reader.readByte();
        String documentId = reader.readString();
        try {
            StoredFormat.requireVersion(version);
            return readFields(kind, documentId, reader);
        } catch (MalformedDataException | InvalidDeltaException exception) {
            return new Uninterpretable(documentId, payload, String.valueOf(exception.getMessage()));
        }
    }

    /** Returns a reader of the document ID's UTF-8 in {@code payload}, without decoding the record. */
    static ByteReader readDocumentId(byte[] payload) {
        var reader = new ByteReader(payload);
        reader.skipBytes(2);
        return reader.readDelimited();
    }

    /** Returns whether {@code payload}, which names a document, has the kind of an {@link Edit}. */
    static boolean isEdit(byte[] payload) {
        return payload[1] == Edit.KIND || payload[1] == Edit.DECLARED_KIND;
    }

    /** Returns whether {@code payload}, which names a document, has the kind of a deletion, a hold or a freeze. */
    static boolean isLifecycleChange(byte[] payload) {
        return payload[1] == Deletion.KIND || payload[1] == Hold.KIND || payload[1] == Freeze.KIND;
    }

    private static LogRecord readFields(int kind, String documentId, ByteReader reader) {
        return switch (kind) {
            case Creation.KIND ->
                new Creation(
                        documentId,
                        reader.readInt64(),
                        reader.readBytes(),
                        readSchemaVersion(reader),
                        reader.hasRemaining() ? Author.readFrom(reader) : null);
            case Creation.COMPRESSED_KIND -> Creation.readCompressed(documentId, reader);
            case Edit.KIND ->
                new Edit(
                        documentId,
                        reader.readVarint(),
                        reader.readBytes(),
                        readSchemaVersion(reader),
                        Originals.readAppended(reader));
            case Edit.DECLARED_KIND ->
                new Edit(
                        documentId,
                        reader.readVarint(),
                        reader.readBytes(),
                        reader.readVarint32(),
                        Originals.NONE,
                        Provenance.readFrom(reader),
                        reader.readBoolean());
            case ClientClosure.KIND ->
                new ClientClosure(
                        documentId,
                        new ClientKey(reader.readString(), reader.readString()),
                        ClientRecord.readFrom(reader));
            case AuthorName.KIND -> new AuthorName(documentId, Author.readFrom(reader));
            case VersionName.KIND ->
                new VersionName(
                        documentId,
                        reader.readVarint(),
                        reader.readString(),
                        reader.hasRemaining() ? RequestKey.readFrom(reader) : null);
            case RequestRefusal.KIND ->
                new RequestRefusal(documentId, RequestKey.readFrom(reader), DocumentResponse.readFrom(reader));
            case ConflictReport.KIND -> new ConflictReport(documentId, StoredMark.readFrom(reader));
            case ReadAccess.KIND ->
                new ReadAccess(documentId, reader.readVarint(), reader.readString(), reader.readVarint());
            case EditBase.KIND -> new EditBase(documentId, reader.readVarint(), reader.readVarint());
            case FormatCost.KIND -> new FormatCost(documentId, reader.readVarint());
            case CheckCompletion.KIND -> new CheckCompletion(documentId, reader.readVarint());
            case ConflictResolution.KIND -> new ConflictResolution(documentId, reader.readVarint());
            case DisputeCheckpoint.KIND -> new DisputeCheckpoint(documentId, reader.readBytes());
            case CommentThreads.KIND ->
                new CommentThreads(
                        documentId, reader.readList(fields -> StoredThread.readFrom(fields.readDelimited())));
            case CommentAnchors.KIND -> new CommentAnchors(documentId, reader.readString(), reader.readBytes());
            case Freeze.KIND -> new Freeze(documentId, FreezeStamp.readFrom(reader));
            case Hold.KIND ->
                new Hold(
                        documentId,
                        LegalHold.readFrom(reader),
                        reader.hasRemaining() ? RequestKey.readFrom(reader) : null);
            case Deletion.KIND -> new Deletion(documentId);
            case Restoration.KIND ->
                new Restoration(documentId, reader.readBoolean(), reader.readList(StoredDocument::readValue));
            case ContentPart.KIND ->
                new ContentPart(documentId, reader.readInt64(), reader.readVarint32(), reader.readBytes());
            case UploadExpiry.KIND -> new UploadExpiry(documentId);
            case NonceReset.KIND -> new NonceReset(documentId);
            default -> throw new MalformedDataException("Unknown log record kind=" + kind);
        };
    }

    private static ByteWriter startRecord(int kind, String documentId, int variableBytes) {
        return StoredFormat.startValue(32 + documentId.length() + variableBytes)
                .writeByte(kind)
                .writeString(documentId);
    }

    private static int readSchemaVersion(ByteReader reader) {
        return reader.hasRemaining() ? reader.readVarint32() : Schema.INITIAL_VERSION;
    }

    /** Appends {@code schemaVersion} unless it is the initial one, which costs a keystroke no byte. */
    private static byte[] finishRecord(ByteWriter writer, int schemaVersion) {
        return (schemaVersion == Schema.INITIAL_VERSION ? writer : writer.writeVarint(schemaVersion)).toByteArray();
    }

    /** A record that this release cannot decode. It stops its document; see {@link HeldRecords}. */
    record Uninterpretable(String documentId, byte[] payload, String cause) implements LogRecord {
        @Override
        public byte[] encode() {
            return payload;
        }
    }

    /** A record that takes a number in its document's log. */
    sealed interface Numbered extends LogRecord {
        long seq();

        /** The encoded {@link Entry}. */
        byte[] entry();

        /** Returns about the length of {@link #entry}, without decompressing it. */
        default int getEntryBytes() {
            return entry().length;
        }

        /** Returns an entry with the author and the time of this one, without decompressing it. Its delta is unspecified. */
        default Entry decodeHeader() {
            return Entry.readFrom(new ByteReader(entry()));
        }

        /** The lowest schema version that has every construct of the entry. */
        int schemaVersion();

        default Provenance provenance() {
            return Provenance.NONE;
        }
    }

    /**
     * Entry 1. The random {@code nonce} distinguishes this document from any other that has had its ID.
     *
     * @param inlineEntry has an empty delta if there is a {@code compressedChunk}
     * @param compressedChunk the {@link HistoryChunk} of the entry, as replicas store it
     */
    record Creation(
            String documentId,
            long nonce,
            byte[] inlineEntry,
            int schemaVersion,
            @Nullable Author author,
            byte @Nullable [] compressedChunk)
            implements Numbered {
        private static final int KIND = 1;
        private static final int COMPRESSED_KIND = 70;

        public Creation(String documentId, long nonce, byte[] entry, int schemaVersion, @Nullable Author author) {
            this(documentId, nonce, entry, schemaVersion, author, null);
        }

        public Creation(String documentId, long nonce, byte[] entry) {
            this(documentId, nonce, entry, Schema.INITIAL_VERSION);
        }

        public Creation(String documentId, long nonce, byte[] entry, int schemaVersion) {
            this(documentId, nonce, entry, schemaVersion, null);
        }

        /** Needs {@link dev.lattice.protocol.Feature#COMPRESSED_VALUES}. An entry that would not shrink stays inline. */
        public static Creation compressEntry(
                String documentId, long nonce, Entry entry, int schemaVersion, @Nullable Author author) {
            byte[] chunk = ValueCompression.compressValue(HistoryChunk.encode(List.of(entry), List.of()));
            return ValueCompression.isCompressed(chunk)
                    ? new Creation(
                            documentId, nonce, entry.withDelta(new byte[0]).toBytes(), schemaVersion, author, chunk)
                    : new Creation(documentId, nonce, entry.toBytes(), schemaVersion, author);
        }

        private static Creation readCompressed(String documentId, ByteReader reader) {
            byte[] chunk = reader.readBytes();
            return new Creation(
                    documentId,
                    reader.readInt64(),
                    reader.readBytes(),
                    readSchemaVersion(reader),
                    reader.hasRemaining() ? Author.readFrom(reader) : null,
                    chunk);
        }

        @Override
        public long seq() {
            return 1;
        }

        @Override
        public byte[] entry() {
            return compressedChunk == null
                    ? inlineEntry
                    : HistoryChunk.decode(compressedChunk).entries().get(0).toBytes();
        }

        @Override
        public int getEntryBytes() {
            return compressedChunk == null
                    ? inlineEntry.length
                    : ValueCompression.getUncompressedLength(compressedChunk);
        }

        @Override
        public Entry decodeHeader() {
            return Entry.readFrom(new ByteReader(inlineEntry));
        }

        @Override
        public byte[] encode() {
            ByteWriter writer = compressedChunk == null
                    ? startRecord(KIND, documentId, inlineEntry.length)
                    : startRecord(COMPRESSED_KIND, documentId, compressedChunk.length + inlineEntry.length)
                            .writeBytes(compressedChunk);
            writer.writeInt64(nonce).writeBytes(inlineEntry);
            if (author == null) {
                return finishRecord(writer, schemaVersion);
            }
            author.writeTo(writer.writeVarint(schemaVersion));
            return writer.toByteArray();
        }
    }

    /** One part of a {@link dev.lattice.protocol.StagedContent}. It precedes the {@link Creation}, which discards the parts of other uploads. */
    record ContentPart(String documentId, long uploadId, int index, byte[] bytes) implements LogRecord {
        private static final int KIND = 8;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, bytes.length)
                    .writeInt64(uploadId)
                    .writeVarint(index)
                    .writeBytes(bytes)
                    .toByteArray();
        }
    }

    /** Discards every earlier {@link ContentPart} of an ID that has no document. The ID stays free. */
    record UploadExpiry(String documentId) implements LogRecord {
        private static final int KIND = 9;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, 0).toByteArray();
        }
    }

    /**
     * A transformed edit. It also advances its author's row of the deduplication table.
     *
     * @param originals empty from feature level 5. Below it they become a {@link PendingCheck}
     * @param provenance empty below feature level 5; see {@link AttachedProvenances}
     * @param needsCheck whether the edit can change the document's conflicts, other than by moving them
     */
    record Edit(
            String documentId,
            long seq,
            byte[] entry,
            int schemaVersion,
            Originals originals,
            Provenance provenance,
            boolean needsCheck)
            implements Numbered {
        private static final int KIND = 2;
        private static final int DECLARED_KIND = 41;

        public Edit(String documentId, long seq, byte[] entry, int schemaVersion, Originals originals) {
            this(documentId, seq, entry, schemaVersion, originals, Provenance.NONE, !originals.isEmpty());
        }

        public Edit(String documentId, long seq, byte[] entry) {
            this(documentId, seq, entry, Schema.INITIAL_VERSION, Originals.NONE);
        }

        /** Returns the {@link #entry} of an encoded edit, without decoding the other fields. */
        public static byte[] readEntry(byte[] payload) {
            var reader = new ByteReader(payload);
            reader.skipBytes(2);
            reader.skipBytes(reader.readVarint32());
            reader.readVarint();
            return reader.readBytes();
        }

        @Override
        public byte[] encode() {
            if (!provenance.isEmpty()) {
                ByteWriter writer = startRecord(DECLARED_KIND, documentId, entry.length + provenance.getByteCount())
                        .writeVarint(seq)
                        .writeBytes(entry)
                        .writeVarint(schemaVersion);
                provenance.writeTo(writer);
                return writer.writeBoolean(needsCheck).toByteArray();
            }
            ByteWriter writer =
                    startRecord(KIND, documentId, entry.length).writeVarint(seq).writeBytes(entry);
            return originals.isEmpty()
                    ? finishRecord(writer, schemaVersion)
                    : originals.writeAppended(writer.writeVarint(schemaVersion)).toByteArray();
        }
    }

    /** The entries through {@code seq} are checked, and their conflicts precede this record. Removes the {@link PendingCheck} of entry {@code seq}. */
    record CheckCompletion(String documentId, long seq) implements LogRecord {
        private static final int KIND = 18;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, 0).writeVarint(seq).toByteArray();
        }
    }

    /** Written by release 0.4.0 and never read. Its value is stored, so that the replicas of all releases are equal. */
    record ReadAccess(String documentId, long seq, String user, long firstReadableSeq) implements LogRecord {
        private static final int KIND = 19;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, user.length())
                    .writeVarint(seq)
                    .writeString(user)
                    .writeVarint(firstReadableSeq)
                    .toByteArray();
        }
    }

    /** Like {@link ReadAccess}. */
    record EditBase(String documentId, long seq, long baseSeq) implements LogRecord {
        private static final int KIND = 20;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, 0)
                    .writeVarint(seq)
                    .writeVarint(baseSeq)
                    .toByteArray();
        }
    }

    /** The next entry rewrites existing runs that have up to {@code rewrittenBytes} of formats, which only its content shows. */
    record FormatCost(String documentId, long rewrittenBytes) implements LogRecord {
        private static final int KIND = 27;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, 0).writeVarint(rewrittenBytes).toByteArray();
        }
    }

    /** Closes a client ID after a permanent rejection. */
    record ClientClosure(String documentId, ClientKey client, ClientRecord finalRecord) implements LogRecord {
        private static final int KIND = 3;

        @Override
        public byte[] encode() {
            ByteWriter writer = startRecord(KIND, documentId, 256)
                    .writeString(client.user())
                    .writeString(client.clientId());
            finalRecord.writeTo(writer);
            return writer.toByteArray();
        }
    }

    /** Sets the display name of a user. */
    record AuthorName(String documentId, Author author) implements LogRecord {
        private static final int KIND = 24;

        @Override
        public byte[] encode() {
            ByteWriter writer = startRecord(KIND, documentId, 64);
            author.writeTo(writer);
            return writer.toByteArray();
        }
    }

    /** Sets the name of version {@code seq}, or removes it if {@code name} is empty. It is also the outcome of {@code requestKey}. */
    record VersionName(
            String documentId,
            long seq,
            String name,
            @Nullable RequestKey requestKey) implements LogRecord {
        private static final int KIND = 4;

        public VersionName(String documentId, long seq, String name) {
            this(documentId, seq, name, null);
        }

        @Override
        public byte[] encode() {
            ByteWriter writer = startRecord(KIND, documentId, name.length())
                    .writeVarint(seq)
                    .writeString(name);
            if (requestKey != null) {
                requestKey.writeTo(writer);
            }
            return writer.toByteArray();
        }
    }

    /** Every later attempt of {@code requestKey} gets {@code response}: a refusal, or a feed cursor. The document need not exist. */
    record RequestRefusal(String documentId, RequestKey requestKey, DocumentResponse response) implements LogRecord {
        private static final int KIND = 32;

        @Override
        public byte[] encode() {
            ByteWriter writer = startRecord(KIND, documentId, 256);
            requestKey.writeTo(writer);
            response.writeTo(writer);
            return writer.toByteArray();
        }
    }

    /** Creates or replaces a conflict. It has no effect on one that a {@link ConflictResolution} names. */
    record ConflictReport(String documentId, StoredMark mark) implements LogRecord {
        private static final int KIND = 16;

        @Override
        public byte[] encode() {
            ByteWriter writer = startRecord(KIND, documentId, 256);
            mark.writeTo(writer);
            return writer.toByteArray();
        }
    }

    /** Removes the {@link StoredMark} with this ID, if any, and makes every later request to store one with it a repetition. */
    record ConflictResolution(String documentId, long conflictId) implements LogRecord {
        private static final int KIND = 17;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, 0).writeVarint(conflictId).toByteArray();
        }
    }

    /** Replaces the document's disputes, and supersedes every {@link StoredMark}. Empty {@code bytes} mean that there is none. */
    record DisputeCheckpoint(String documentId, byte[] bytes) implements LogRecord {
        private static final int KIND = 42;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, bytes.length).writeBytes(bytes).toByteArray();
        }
    }

    /** Creates or replaces threads of comments, all or none. */
    record CommentThreads(String documentId, List<StoredThread> threads) implements LogRecord {
        private static final int KIND = 50;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, 256)
                    .writeList(threads, ByteWriter::writeDelimited)
                    .toByteArray();
        }
    }

    /** Replaces the checkpoint of the ranges of one side's threads. It only shortens the next owner's replay. */
    record CommentAnchors(String documentId, String side, byte[] bytes) implements LogRecord {
        private static final int KIND = 51;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, bytes.length)
                    .writeString(side)
                    .writeBytes(bytes)
                    .toByteArray();
        }
    }

    /** No numbered record follows this one. */
    record Freeze(String documentId, FreezeStamp stamp) implements LogRecord {
        private static final int KIND = 5;

        @Override
        public byte[] encode() {
            ByteWriter writer = startRecord(KIND, documentId, 64);
            stamp.writeTo(writer);
            return writer.toByteArray();
        }
    }

    /** Sets the legal hold. It is also the outcome of {@code requestKey}, so a late attempt cannot undo a later change. */
    record Hold(String documentId, LegalHold hold, @Nullable RequestKey requestKey) implements LogRecord {
        private static final int KIND = 80;

        @Override
        public byte[] encode() {
            ByteWriter writer = startRecord(KIND, documentId, 64);
            hold.writeTo(writer);
            if (requestKey != null) {
                requestKey.writeTo(writer);
            }
            return writer.toByteArray();
        }
    }

    /** The last record of a document. It replaces all stored values by a tombstone. */
    record Deletion(String documentId) implements LogRecord {
        private static final int KIND = 6;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, 0).toByteArray();
        }
    }

    /** Gives every replica the generation of an owner that has lost the document's nonce; see {@link LostMetadata}. */
    record NonceReset(String documentId) implements LogRecord {
        private static final int KIND = 40;

        @Override
        public byte[] encode() {
            return startRecord(KIND, documentId, 0).toByteArray();
        }
    }

    /** Stored values from a backup, keyed without the document's prefix. The document is unusable until its last part. */
    record Restoration(String documentId, boolean last, List<KeyValue> values) implements LogRecord {
        private static final int KIND = 7;

        @Override
        public byte[] encode() {
            int valueBytes = values.stream()
                    .mapToInt(value -> 8 + value.key().length + value.value().length)
                    .sum();
            return startRecord(KIND, documentId, valueBytes)
                    .writeBoolean(last)
                    .writeList(values, StoredDocument::writeValue)
                    .toByteArray();
        }
    }
}
