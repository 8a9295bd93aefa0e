package dev.lattice.store;

import dev.lattice.log.EntryApplier;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.runtime.storage.WriteBatch;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The store keys of one document: the shard's prefix, the document ID, a zero byte, a kind, then fields of that kind. */
final class DocumentKeys {
    private static final int ACCESS = 'a';
    private static final int BASE = 'b';
    private static final int CLIENT = 'c';
    private static final int DISPUTES = 'd';
    private static final int HISTORY = 'h';
    private static final int CONFLICT = 'k';
    private static final int RESOLUTION = 'l';
    static final int METADATA = 'm';
    private static final int NAME = 'n';
    private static final int CHECK = 'o';
    private static final int PART = 'p';
    private static final int ANCHORS = 'q';
    private static final int RESTORING = 'r';
    private static final int SNAPSHOT = 's';
    private static final int THREAD = 't';
    private static final int HELD_RECORD = 'u';
    private static final int UNAPPLIED_RECORD = 'v';
    private static final int AUTHOR = 'w';

    private final byte[] prefix;

    DocumentKeys(int shard, String documentId) {
        prefix = createPrefix(shard, new ByteReader(documentId.getBytes(StandardCharsets.UTF_8)));
    }

    /** IDs contain no zero byte, so no document's prefix is a prefix of another's. */
    static byte[] createPrefix(int shard, ByteReader documentId) {
        byte[] shardPrefix = EntryApplier.createKeyPrefix(shard);
        int idBytes = documentId.getRemainingBytes();
        byte[] documentPrefix = Arrays.copyOf(shardPrefix, shardPrefix.length + idBytes + 1);
        System.arraycopy(documentId.getBuffer(), documentId.getPosition(), documentPrefix, shardPrefix.length, idBytes);
        return documentPrefix;
    }

    /** Returns the number at the end of a history, name, snapshot or held record key. */
    static long parseSeq(byte[] key) {
        return new ByteReader(key, key.length - Long.BYTES, Long.BYTES).readInt64();
    }

    /** Returns the ID of the document that a key of any shard belongs to. */
    static String parseDocumentId(byte[] key) {
        int start = EntryApplier.createKeyPrefix(0).length;
        int end = findIdEnd(key);
        return new ByteReader(key, start, end - start).readUtf8(end - start);
    }

    /** Returns the index of the zero byte after the document ID, or the length of {@code key} if it has none. */
    static int findIdEnd(byte[] key) {
        int end = EntryApplier.createKeyPrefix(0).length;
        while (end < key.length && key[end] != 0) {
            end++;
        }
        return end;
    }

    /** Returns whether the keys or values of {@code suffix}'s kind depend on where a replica split its log into batches. */
    static boolean isReplicaSpecific(byte[] suffix) {
        return isHistoryOrSnapshot(suffix) || isMetadata(suffix);
    }

    static boolean isHistoryOrSnapshot(byte[] suffix) {
        return suffix[0] == HISTORY || suffix[0] == SNAPSHOT;
    }

    static boolean isMetadata(byte[] suffix) {
        return suffix[0] == METADATA;
    }

    static boolean isRestoringMarker(byte[] suffix) {
        return suffix[0] == RESTORING;
    }

    static boolean isPart(byte[] suffix) {
        return suffix[0] == PART;
    }

    boolean containsKey(byte[] key) {
        return key.length > prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }

    byte[] addPrefix(byte[] suffix) {
        return new ByteWriter(prefix.length + suffix.length)
                .writeRaw(prefix)
                .writeRaw(suffix)
                .toByteArray();
    }

    byte[] removePrefix(byte[] key) {
        if (key.length <= prefix.length) {
            throw new MalformedDataException("Stored key of length=" + key.length + " has no kind");
        }
        return Arrays.copyOfRange(key, prefix.length, key.length);
    }

    /** This key exists while only some parts of a restored document are stored. */
    byte[] createRestoringKey() {
        return startKey(RESTORING).toByteArray();
    }

    byte[] createMetadataKey() {
        return startKey(METADATA).toByteArray();
    }

    byte[] createClientKey(ClientKey client) {
        return startKey(CLIENT)
                .writeString(client.user())
                .writeString(client.clientId())
                .toByteArray();
    }

    /** A chunk is keyed by its last entry, so one forward seek finds the chunk that holds any entry. */
    byte[] createHistoryKey(long lastSeq) {
        return startKey(HISTORY).writeInt64(lastSeq).toByteArray();
    }

    byte[] createSnapshotKey(long seq) {
        return startKey(SNAPSHOT).writeInt64(seq).toByteArray();
    }

    byte[] createNameKey(long seq) {
        return startKey(NAME).writeInt64(seq).toByteArray();
    }

    byte[] createAuthorKey(String user) {
        return startKey(AUTHOR).writeRaw(user.getBytes(StandardCharsets.UTF_8)).toByteArray();
    }

    byte[] createAuthorEndKey() {
        return startKey(AUTHOR + 1).toByteArray();
    }

    byte[] createConflictKey(long conflictId) {
        return startKey(CONFLICT).writeInt64(conflictId).toByteArray();
    }

    byte[] createThreadKey(String side, long threadId) {
        return startKey(THREAD).writeString(side).writeInt64(threadId).toByteArray();
    }

    byte[] createThreadStartKey() {
        return startKey(THREAD).toByteArray();
    }

    byte[] createThreadEndKey() {
        return startKey(THREAD + 1).toByteArray();
    }

    byte[] createAnchorsKey(String side) {
        return startKey(ANCHORS).writeString(side).toByteArray();
    }

    byte[] createDisputesKey() {
        return startKey(DISPUTES).toByteArray();
    }

    byte[] createResolutionKey(long conflictId) {
        return startKey(RESOLUTION).writeInt64(conflictId).toByteArray();
    }

    byte[] createAccessKey(String user, long firstReadableSeq, long seq) {
        return startKey(ACCESS)
                .writeString(user)
                .writeInt64(firstReadableSeq)
                .writeInt64(seq)
                .toByteArray();
    }

    byte[] createBaseKey(long seq) {
        return startKey(BASE).writeInt64(seq).toByteArray();
    }

    byte[] createCheckKey(long seq) {
        return startKey(CHECK).writeInt64(seq).toByteArray();
    }

    byte[] createHeldRecordKey(long ordinal) {
        return startKey(HELD_RECORD).writeInt64(ordinal).toByteArray();
    }

    /** Holds a record of a damaged document, for a manual recovery if no replica can read that document. */
    byte[] createUnappliedRecordKey(long logIndex) {
        return startKey(UNAPPLIED_RECORD).writeInt64(logIndex).toByteArray();
    }

    byte[] createPartKey(long uploadId, int index) {
        return startKey(PART).writeInt64(uploadId).writeInt32(index).toByteArray();
    }

    /** Deletes the parts of every upload but {@code keptContent}. */
    void deleteOtherParts(WriteBatch batch, @Nullable StagedContent keptContent) {
        byte[] startKey = startKey(PART).toByteArray();
        if (keptContent != null) {
            batch.deleteRange(startKey, createPartKey(keptContent.uploadId(), 0));
            startKey = createPartKey(keptContent.uploadId() + 1, 0);
        }
        batch.deleteRange(startKey, startKey(PART + 1).toByteArray());
    }

    /** Deletes every possible key of the document, so that no part of a lost range remains in it. */
    void deleteAllKeys(WriteBatch batch) {
        byte[] endKey = prefix.clone();
        endKey[endKey.length - 1]++;
        batch.deleteRange(prefix, endKey);
    }

    private ByteWriter startKey(int kind) {
        return new ByteWriter(prefix.length + 1 + Long.BYTES).writeRaw(prefix).writeByte(kind);
    }
}
