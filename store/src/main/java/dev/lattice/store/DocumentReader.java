package dev.lattice.store;

import dev.lattice.ot.Document;
import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteSource;
import dev.lattice.protocol.codec.ContentCodec;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.MalformedDataException;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.runtime.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one document from a view of the store, merged by {@code seq} with committed records that the store may not
 * reflect yet. Methods block, and throw {@link MalformedDataException} if the document's values are inconsistent.
 */
public final class DocumentReader {
    /** Receives entries in log order. */
    public interface EntryVisitor {
        /** Returns whether to continue. */
        boolean visitEntry(long seq, Entry entry);
    }

    /** Receives entries in log order, with what was logged beside them. */
    public interface EditVisitor {
        /** Returns whether to continue. */
        boolean visitEdit(long seq, Entry entry, Provenance provenance);
    }

    /** Entry 1, whose {@code header} has an empty delta. */
    public record FirstEntry(Entry header, ByteChunks content) {}

    private record Snapshot<T>(long seq, T content) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(DocumentReader.class);

    /** The memory for decoding a stored content and encoding a result, as a multiple of its size. */
    public static final int WORKING_MEMORY_FACTOR = 4;

    private final KeyValueReader store;
    private final int shard;
    private final String documentId;
    private final DocumentKeys keys;
    private final List<LogRecord> overlay;
    private final Job job;
    private final EntryScan entryScan;
    private int snapshotReadCount;

    /** Creates a reader for the node's own work. */
    public DocumentReader(KeyValueReader store, int shard, String documentId, List<LogRecord> overlay) {
        this(store, shard, documentId, overlay, Job.createUnmetered(Job.NO_USER));
    }

    /**
     * Creates a reader for one thread.
     *
     * @param store must not change during a call
     * @param overlay the document's latest records, starting no later than the first one that {@code store} lacks
     * @param job reserves memory before each content is decoded. Its cancellation ends a read with a {@link BudgetException}
     */
    public DocumentReader(KeyValueReader store, int shard, String documentId, List<LogRecord> overlay, Job job) {
        this.job = job;
        this.store = store;
        this.shard = shard;
        this.documentId = documentId;
        this.keys = new DocumentKeys(shard, documentId);
        this.overlay = overlay;
        this.entryScan = new EntryScan(store, documentId, keys, overlay, job);
    }

    /** Returns whether a restore has begun to write the document, and the store may lack some of it. */
    public boolean isRestoring() {
        // The head of a deleted document needs no restored value, unless entries follow the restore.
        if (!overlay.isEmpty()
                && overlay.get(overlay.size() - 1) instanceof LogRecord.Deletion
                && overlay.stream().noneMatch(LogRecord.Numbered.class::isInstance)) {
            return false;
        }
        return overlay.stream().anyMatch(LogRecord.Restoration.class::isInstance)
                || store.get(keys.createRestoringKey()) != null;
    }

    /** Returns whether the store has staged parts and no document under this ID, and no part after {@code maxLogIndex}. */
    public boolean hasIdleUpload(long maxLogIndex) {
        return new UploadIndex(shard).isIdle(store, documentId, maxLogIndex);
    }

    public DocumentHead readHead() {
        DocumentHead head = DocumentMetadata.load(store, keys).head();
        for (LogRecord record : overlay) {
            head = head.applyRecord(record);
        }
        return head;
    }

    /** Returns whether the next record of a stopped document would make this replica apply those that it holds. */
    public boolean canResume() {
        return new HeldRecords(store, keys).canReleaseFirst();
    }

    /** Returns the cost of loading the latest version, in bytes of snapshot that take as long. */
    public long estimateLoadBytes() {
        SnapshotSchedule schedule = DocumentMetadata.load(store, keys).schedule();
        long byteCount = schedule.latestBytes() + schedule.tailWeight();
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.Numbered numbered) {
                byteCount += numbered.getEntryBytes();
            } else if (record instanceof LogRecord.ContentPart part) {
                byteCount += part.bytes().length;
            }
        }
        return byteCount;
    }

    /** Returns version {@code seq}. One that is stored as a snapshot or as entry 1 is not encoded again. */
    public EncodedContent readEncodedContent(long seq) {
        EncodedContent stored = findEncodedContent(seq);
        return stored == null ? EncodedContent.encodeDocument(readContent(seq)) : stored;
    }

    /** Returns version {@code seq} if it is stored as a snapshot or as entry 1. */
    public @Nullable EncodedContent findEncodedContent(long seq) {
        if (seq == 1) {
            snapshotReadCount++;
            return EncodedContent.fromDelta(readFirstEntry().content());
        }
        byte[] stored = store.get(keys.createSnapshotKey(seq));
        Snapshot<EncodedContent> snapshot =
                stored == null ? null : decodeSnapshot(seq, stored, SnapshotCodec::extractContent);
        if (snapshot == null) {
            return null;
        }
        snapshotReadCount++;
        return snapshot.content();
    }

    /** Returns version {@code seq}, from the nearest earlier snapshot and the entries after it. */
    public Document readContent(long seq) {
        return readContent(seq, readSnapshotVersion(seq));
    }

    private DocumentVersion readSnapshotVersion(long maxSeq) {
        snapshotReadCount++;
        Snapshot<Document> snapshot = findSnapshot(maxSeq);
        return snapshot == null
                ? new DocumentVersion(1, ContentCodec.decode(readFirstEntry().content()))
                : new DocumentVersion(snapshot.seq(), snapshot.content());
    }

    /** Returns version {@code seq}, from {@code base} if there is one, which must not be later. */
    public Document readContent(long seq, @Nullable DocumentVersion base) {
        if (base == null) {
            return readContent(seq);
        }
        var content = new BufferedDocument(base.content().createSnapshot());
        visitEntries(base.seq(), seq, (entrySeq, entry) -> {
            content.applyAccepted(DeltaCodec.decode(entry.delta()));
            return true;
        });
        return content.createSnapshot();
    }

    /** Returns version {@code seq}, from {@code earlier} or from a snapshot, whichever is nearer. */
    public Document readLaterContent(long seq, DocumentVersion earlier) {
        return readContent(seq, readNearestVersion(seq, earlier));
    }

    /** Returns {@code earlier} or a snapshot, whichever needs the shorter replay to version {@code seq}. */
    public DocumentVersion readNearestVersion(long seq, @Nullable DocumentVersion earlier) {
        if (earlier == null) {
            return readSnapshotVersion(seq);
        }
        KeyValueReader.KeyValue stored = findStoredSnapshot(seq);
        boolean hasNearerSnapshot = stored != null && DocumentKeys.parseSeq(stored.key()) > earlier.seq();
        return hasNearerSnapshot ? readSnapshotVersion(seq) : earlier;
    }

    /** Visits the entries in {@code (afterSeq, lastSeq]}, all of which must exist. */
    public void visitEntries(long afterSeq, long lastSeq, EntryVisitor visitor) {
        visitEdits(afterSeq, lastSeq, false, (seq, entry, provenance) -> visitor.visitEntry(seq, entry));
    }

    /** Like {@link #visitEntries}, and also decodes each entry's provenance. */
    public void visitEdits(long afterSeq, long lastSeq, EditVisitor visitor) {
        var attached = new AttachedProvenances(store, keys, overlay, lastSeq);
        visitEdits(
                afterSeq,
                lastSeq,
                true,
                (seq, entry, provenance) -> visitor.visitEdit(
                        seq, entry, provenance.isEmpty() ? attached.findProvenance(seq, entry) : provenance));
    }

    private void visitEdits(long afterSeq, long lastSeq, boolean readsProvenance, EditVisitor visitor) {
        entryScan.visitEntries(
                afterSeq,
                lastSeq,
                readsProvenance,
                (seq, entry, provenance) -> visitor.visitEdit(
                        seq, seq == 1 ? entry.withDelta(resolveContent(entry).joinChunks()) : entry, provenance));
    }

    /** Returns the encoded size of version 1, without reading its parts. */
    public int readFirstContentSize() {
        byte[] delta = readStoredFirstEntry().delta();
        StagedContent staged = StagedContent.parseStoredDelta(delta);
        return staged == null ? delta.length : staged.byteCount();
    }

    /** Like {@link #visitEntries} for entry 1, but does not join a large content in one array. */
    public FirstEntry readFirstEntry() {
        Entry stored = readStoredFirstEntry();
        return new FirstEntry(stored.withDelta(new byte[0]), resolveContent(stored));
    }

    /** Returns whether entry 1 has the user and the stored delta of {@code creation}. */
    public boolean isCreatedBy(Entry creation) {
        Entry stored = readStoredFirstEntry();
        return stored.user().equals(creation.user()) && Arrays.equals(stored.delta(), creation.delta());
    }

    private Entry readStoredFirstEntry() {
        List<Entry> entries = new ArrayList<>(1);
        entryScan.visitEntries(0, 1, false, (seq, entry, provenance) -> entries.add(entry));
        return entries.get(0);
    }

    /** Like {@link #readStagedContent}, but holds no part, so that a complete upload is never refused for lack of memory. */
    public @Nullable ByteSource openStagedContent(StagedContent content) {
        return StagedParts.openParts(content.byteCount(), index -> findPart(content.uploadId(), index));
    }

    /** Returns the parts of {@code content}, or null if one is missing. */
    public @Nullable ByteChunks readStagedContent(StagedContent content) {
        reserveWorkingMemory(content.byteCount());
        var joined = new ByteChunks.Builder();
        for (int index = 0; joined.size() < content.byteCount(); index++) {
            ByteReader part = findPart(content.uploadId(), index);
            if (part == null) {
                return null;
            }
            joined.appendBytes(part.getBuffer(), part.getPosition(), part.getRemainingBytes());
        }
        return joined.size() == content.byteCount() ? joined.build() : null;
    }

    /** Returns the stored row of {@code client}. The overlay supersedes it; see {@link #readOverlayClients}. */
    public ClientRecord readStoredClient(ClientKey client) {
        byte[] value = store.get(keys.createClientKey(client));
        return value == null ? ClientRecord.INITIAL : ClientRecord.readFrom(StoredFormat.openValue(value));
    }

    /** Returns the rows of the deduplication table that the overlay changes. */
    public Map<ClientKey, ClientRecord> readOverlayClients() {
        var changes = new ClientChanges();
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.Edit edit) {
                changes.addEdit(edit.seq(), decodeEntry(edit));
            } else if (record instanceof LogRecord.ClientClosure closure) {
                changes.addClosure(closure);
            }
        }
        return changes.getRecords();
    }

    /** Returns the number of edit {@code clientSeq} of {@code client} if it is in {@code (afterSeq, lastSeq]}, else 0. */
    public long findEdit(ClientKey client, long clientSeq, long afterSeq, long lastSeq) {
        long[] foundSeq = {0};
        visitEntries(afterSeq, lastSeq, (seq, entry) -> {
            if (entry.clientSeq() == clientSeq && client.isAuthorOf(entry)) {
                foundSeq[0] = seq;
            }
            return foundSeq[0] == 0;
        });
        return foundSeq[0];
    }

    /** Returns the page of authors after {@code afterUser}. */
    public List<Author> readAuthors(String afterUser) {
        // A user contains no control character, so this is the least key after that user's.
        byte[] startKey = keys.createAuthorKey(afterUser + '\0');
        NavigableMap<byte[], Author> authors = new TreeMap<>(Arrays::compareUnsigned);
        store.scanRange(startKey, keys.createAuthorEndKey(), stored -> {
            authors.put(stored.key(), Author.readFrom(StoredFormat.openValue(stored.value())));
            return authors.size() < Author.PAGE_SIZE;
        });
        for (LogRecord record : overlay) {
            Author author = record.author();
            if (author != null) {
                authors.put(keys.createAuthorKey(author.user()), author);
            }
        }
        return authors.tailMap(startKey).values().stream()
                .limit(Author.PAGE_SIZE)
                .toList();
    }

    /** Returns the names of the latest {@code maxCount} named versions through {@code lastSeq}. */
    public NavigableMap<Long, String> readVersionNames(long lastSeq, int maxCount) {
        Map<Long, String> overlayNames = new HashMap<>();
        for (LogRecord record : overlay) {
            if (record instanceof LogRecord.VersionName versionName && versionName.seq() <= lastSeq) {
                overlayNames.put(versionName.seq(), versionName.name());
            }
        }
        NavigableMap<Long, String> names = new TreeMap<>();
        store.scanRange(keys.createNameKey(0), keys.createNameKey(lastSeq + 1), stored -> {
            names.put(
                    DocumentKeys.parseSeq(stored.key()),
                    StoredFormat.openValue(stored.value()).readString());
            if (names.size() > maxCount + overlayNames.size()) {
                names.pollFirstEntry();
            }
            return true;
        });
        names.putAll(overlayNames);
        names.values().removeIf(String::isEmpty);
        while (names.size() > maxCount) {
            names.pollFirstEntry();
        }
        return names;
    }

    /** Returns the logged answer to the request with {@code requestKey}. */
    public Optional<DocumentResponse> findLoggedResponse(RequestKey requestKey) {
        return new RequestOutcomes(shard).findResponse(store, overlay, requestKey);
    }

    public ConflictReader getConflicts() {
        return new ConflictReader(store, keys, overlay);
    }

    public CommentReader getComments() {
        return new CommentReader(store, keys, overlay, job);
    }

    public int getSnapshotReadCount() {
        return snapshotReadCount;
    }

    public long getStoredEntryCount() {
        return entryScan.getStoredEntryCount();
    }

    static Entry decodeEntry(LogRecord.Numbered record) {
        return Entry.readFrom(new ByteReader(record.entry()));
    }

    private void reserveWorkingMemory(int contentBytes) {
        job.addBytes((long) WORKING_MEMORY_FACTOR * contentBytes);
    }

    private ByteChunks resolveContent(Entry entry) {
        StagedContent staged = StagedContent.parseStoredDelta(entry.delta());
        if (staged == null) {
            return ByteChunks.wrap(entry.delta());
        }
        ByteChunks content = readStagedContent(staged);
        if (content == null) {
            throw new MalformedDataException("Document %s lacks a part of %s".formatted(documentId, staged));
        }
        return content;
    }

    private @Nullable ByteReader findPart(long uploadId, int index) {
        job.requireActive();
        for (int overlayIndex = overlay.size() - 1; overlayIndex >= 0; overlayIndex--) {
            LogRecord record = overlay.get(overlayIndex);
            if (record instanceof LogRecord.UploadExpiry) {
                return null;
            }
            if (record instanceof LogRecord.ContentPart part && part.uploadId() == uploadId && part.index() == index) {
                return new ByteReader(part.bytes());
            }
        }
        byte[] stored = store.get(keys.createPartKey(uploadId, index));
        return stored == null ? null : StoredFormat.openValue(stored).readDelimited();
    }

    /** Returns the last snapshot through {@code maxSeq} that decodes. The entries can replace one that does not. */
    private @Nullable Snapshot<Document> findSnapshot(long maxSeq) {
        KeyValueReader.KeyValue stored = findStoredSnapshot(maxSeq);
        if (stored == null) {
            return null;
        }
        long seq = DocumentKeys.parseSeq(stored.key());
        Snapshot<Document> snapshot = decodeSnapshot(seq, stored.value(), SnapshotCodec::decode);
        return snapshot == null ? findSnapshot(seq - 1) : snapshot;
    }

    private KeyValueReader.@Nullable KeyValue findStoredSnapshot(long maxSeq) {
        long latestSeq = DocumentMetadata.load(store, keys).schedule().latestSeq();
        if (latestSeq <= 1) {
            return null;
        }
        byte[] latestKey = keys.createSnapshotKey(latestSeq);
        byte[] latest = latestSeq <= maxSeq ? store.get(latestKey) : null;
        return latest == null
                ? store.findLast(keys.createSnapshotKey(0), keys.createSnapshotKey(maxSeq + 1))
                : new KeyValueReader.KeyValue(latestKey, latest);
    }

    private <T> @Nullable Snapshot<T> decodeSnapshot(long seq, byte[] value, Function<byte[], T> decode) {
        try {
            reserveWorkingMemory(ValueCompression.getUncompressedLength(value));
            return new Snapshot<>(seq, decode.apply(value));
        } catch (MalformedDataException | InvalidDeltaException exception) {
            LOGGER.error("Skipping the unreadable snapshot of document={} at seq={}", documentId, seq, exception);
            return null;
        }
    }
}
