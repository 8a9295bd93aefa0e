package dev.lattice.store;

import dev.lattice.log.LogEntry;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.comment.Comment;
import dev.lattice.protocol.comment.CommentThread;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Random records of one document in an order that an owner may append, and a plain-text model of their result. */
final class RandomDocumentLog {
    final String documentId;
    final long nonce;
    final List<LogRecord> records = new ArrayList<>();

    /** The text of each version, at index {@code seq - 1}. */
    final List<String> expectedTexts = new ArrayList<>();

    boolean isFrozen;
    boolean isDeleted;
    boolean isStopped;
    boolean isNonceReset;
    private final SplittableRandom random;
    private long seq;
    private long originalsSeq;

    RandomDocumentLog(String documentId, SplittableRandom random) {
        this.documentId = documentId;
        this.random = random;
        nonce = random.nextLong();
        addAbandonedUploads();
        if (random.nextInt(10) == 0) {
            return;
        }
        addCreation();
        addChanges();
        if (random.nextInt(3) > 0) {
            replaceRecordsByRestoration();
            addChanges();
        }
    }

    private void addAbandonedUploads() {
        for (int count = random.nextInt(4); count > 0; count--) {
            records.add(
                    switch (random.nextInt(4)) {
                        case 0 -> new LogRecord.UploadExpiry(documentId);
                        case 1 -> random.nextBoolean() ? createRefusal() : new LogRecord.VersionName(documentId, 1, "");
                        default -> new LogRecord.ContentPart(documentId, 100 + count, 0, new byte[10]);
                    });
        }
    }

    private void addCreation() {
        expectedTexts.add("The price\n".repeat(random.nextBoolean() ? 1 : ValueCompression.MIN_BYTES / 8));
        byte[] delta = DeltaCodec.encode(Delta.insertAt(0, expectedTexts.get(0)));
        if (random.nextBoolean()) {
            records.add(new LogRecord.ContentPart(documentId, 7, 0, delta));
            delta = new StagedContent(7, delta.length).toStoredDelta();
        }
        seq = 1;
        records.add(LogRecord.Creation.compressEntry(
                documentId, nonce, new Entry("creator", "", 0, 0, delta), Schema.INITIAL_VERSION, null));
    }

    private void addChanges() {
        for (int count = random.nextInt(16); count > 0 && !isDeleted; count--) {
            int kind = random.nextInt(60);
            if (kind == 0) {
                records.add(new LogRecord.Deletion(documentId));
                isDeleted = true;
            } else if (kind == 1) {
                byte[] payload = new LogRecord.Deletion(documentId).encode();
                payload[1] = Byte.MAX_VALUE;
                records.add(LogRecord.decode(payload));
                isStopped = true;
            } else if (kind >= 36 || isFrozen) {
                LogRecord record = createUnnumberedRecord();
                records.add(record);
                isNonceReset |= record instanceof LogRecord.NonceReset && !isStopped;
            } else if (kind == 2) {
                byte[] delta = DeltaCodec.encode(Delta.insertAt(0, "x", Attributes.of("bold", true)));
                // The attribute becomes "bolt", which no release knows.
                delta[delta.length - 2] = 't';
                addEdit(delta);
                isStopped = true;
            } else if (kind < 6) {
                records.add(new LogRecord.Freeze(documentId, new FreezeStamp("user", 1)));
                isFrozen = !isStopped;
            } else {
                addInsert();
            }
        }
    }

    private void addInsert() {
        String text = expectedTexts.get(expectedTexts.size() - 1);
        int index = random.nextInt(text.length());
        // A long insert makes a snapshot due.
        String inserted = Character.toString('a' + random.nextInt(26)).repeat(random.nextInt(5) == 0 ? 6000 : 1);
        addEdit(DeltaCodec.encode(Delta.insertAt(index, inserted)));
        if (!isStopped) {
            expectedTexts.add(text.substring(0, index) + inserted + text.substring(index));
        }
    }

    private void addEdit(byte[] delta) {
        seq++;
        originalsSeq = random.nextInt(3) == 0 ? seq : originalsSeq;
        byte[] entry = new Entry("user", "client-" + random.nextInt(3), seq, seq, delta).toBytes();
        Originals originals =
                originalsSeq == seq ? new Originals(new byte[] {1}, ReadableVersions.ALL) : Originals.NONE;
        records.add(
                seq % 2 == 0
                        ? new LogRecord.Edit(documentId, seq, entry, Schema.INITIAL_VERSION, originals)
                        : new LogRecord.Edit(
                                documentId,
                                seq,
                                entry,
                                Schema.INITIAL_VERSION,
                                Originals.NONE,
                                new Provenance(Declaration.derive(seq, 1).encode(), originals),
                                originalsSeq == seq));
    }

    private LogRecord createRefusal() {
        return new LogRecord.RequestRefusal(
                documentId,
                new RequestKey(0, random.nextLong()),
                new Failure(ErrorCode.DOCUMENT_NOT_FOUND, "Document " + documentId + " does not exist", 0));
    }

    private LogRecord createCommentRecord(int id, long versionSeq) {
        String side = seq % 2 == 0 ? CommentThread.SHARED : "buyer";
        var thread = CommentThread.createThread(
                side, 0, 1, false, List.of(new Comment(seq % 3 + 1, "user", "Name", seq, "Why?", false)));
        return id == 2
                ? new LogRecord.CommentThreads(
                        documentId, List.of(new StoredThread(thread, versionSeq, "", List.of(seq))))
                : new LogRecord.CommentAnchors(documentId, side, new byte[] {(byte) seq});
    }

    private LogRecord createUnnumberedRecord() {
        long versionSeq = random.nextLong(seq) + 1;
        int id = random.nextInt(3) + 1;
        return switch (random.nextInt(12)) {
            case 0 -> new LogRecord.AuthorName(documentId, new Author("user", "Name " + id));
            case 1 -> new LogRecord.VersionName(documentId, versionSeq, id == 1 ? "" : "Draft " + id);
            case 2 ->
                new LogRecord.ConflictReport(
                        documentId, StoredMark.fromConflict(new Conflict(id, seq, 0, 1, List.of(), List.of()), 0));
            case 3 ->
                id == 1
                        ? new LogRecord.DisputeCheckpoint(documentId, new byte[] {(byte) seq})
                        : new LogRecord.ConflictResolution(documentId, id);
            case 4 ->
                originalsSeq == 0 ? createUnnumberedRecord() : new LogRecord.CheckCompletion(documentId, originalsSeq);
            case 5 -> new LogRecord.UploadExpiry(documentId);
            case 6 -> createRefusal();
            case 7 -> new LogRecord.VersionName(documentId, versionSeq, "Keyed", new RequestKey(0, random.nextLong()));
            case 8 ->
                id == 1
                        ? new LogRecord.Hold(
                                documentId,
                                new LegalHold(versionSeq, seq % 2 == 0, "counsel", 1),
                                new RequestKey(1, seq))
                        : new LogRecord.NonceReset(documentId);
            case 10 ->
                id == 1
                        ? new LogRecord.ReadAccess(documentId, seq + 1, "user", versionSeq)
                        : createCommentRecord(id, versionSeq);
            case 11 ->
                seq % 2 == 0
                        ? new LogRecord.EditBase(documentId, seq + 1, versionSeq)
                        : new LogRecord.FormatCost(documentId, 1 << 16);
            default ->
                new LogRecord.ClientClosure(
                        documentId,
                        new ClientKey("user", "client-" + id),
                        new ClientRecord(0, 0, new ClientRecord.Rejection(ErrorCode.INVALID_DELTA, "cause")));
        };
    }

    private void replaceRecordsByRestoration() {
        var backup = new StoredDocument(documentId, value -> () -> value);
        records.forEach(record -> backup.applyEntries(List.of(new LogEntry(1, 1, record.encode()))));
        List<KeyValueReader.KeyValue> values = backup.streamValues()
                .map(value -> random.nextBoolean() ? StoredDocument.compressValue(value) : value)
                .toList();
        records.clear();
        addAbandonedUploads();
        if (random.nextBoolean()) {
            addRestorationParts(values.subList(0, random.nextInt(values.size())), false);
        }
        addRestorationParts(values, true);
    }

    private void addRestorationParts(List<KeyValueReader.KeyValue> values, boolean isComplete) {
        for (int startIndex = 0; startIndex < values.size(); ) {
            int endIndex = random.nextInt(startIndex, values.size()) + 1;
            records.add(new LogRecord.Restoration(
                    documentId, isComplete && endIndex == values.size(), values.subList(startIndex, endIndex)));
            startIndex = endIndex;
        }
    }
}
