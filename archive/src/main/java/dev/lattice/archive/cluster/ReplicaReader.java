package dev.lattice.archive.cluster;

import dev.lattice.log.LogEntry;
import dev.lattice.log.storage.EntryBatch;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ByteWriter;
import dev.lattice.sequencer.admin.AdminRequest;
import dev.lattice.sequencer.admin.LogPage;
import dev.lattice.store.DocumentValue;
import dev.lattice.store.LogRecord;
import dev.lattice.store.StoredDocument;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the documents of one replica, in ID order, as they were at one log position. */
public final class ReplicaReader {
    private final SequencerConnection connection;
    private final int shard;
    private final String startDocumentId;
    private final @Nullable String endDocumentId;
    private final long appliedIndex;
    private final ArrayDeque<DocumentValue> values = new ArrayDeque<>();
    private String lastReceivedDocumentId;
    private boolean exhausted;

    /** Throws a {@link RetryableException} unless the replica has applied {@code minIndex}, which takes a few seconds. */
    ReplicaReader(SequencerConnection connection, int shard, long minIndex) throws InterruptedException {
        this(connection, shard, minIndex, "", null);
    }

    /** Reads the documents from {@code startDocumentId}, and before {@code endDocumentId} if there is one. */
    ReplicaReader(
            SequencerConnection connection,
            int shard,
            long minIndex,
            String startDocumentId,
            @Nullable String endDocumentId)
            throws InterruptedException {
        this.startDocumentId = startDocumentId;
        this.endDocumentId = endDocumentId;
        this.lastReceivedDocumentId = startDocumentId;
        this.connection = connection;
        this.shard = shard;
        this.appliedIndex = sendRead(new AdminRequest.OpenSnapshot(
                        shard, minIndex, startDocumentId, Objects.requireNonNullElse(endDocumentId, "")))
                .readVarint();
    }

    String getNodeId() {
        return connection.getNodeId();
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns the ID of the next document, or null at the end. */
    @Nullable
    String peekDocumentId() throws InterruptedException {
        while (values.isEmpty() && !exhausted) {
            values.addAll(sendRead(new AdminRequest.ReadValues())
                    .readList(reader -> DocumentValue.fromStored(StoredDocument.readValue(reader))));
            exhausted = values.isEmpty();
            values.removeIf(value -> value.documentId().compareTo(startDocumentId) < 0);
            if (!values.isEmpty()) {
                lastReceivedDocumentId = values.getLast().documentId();
            }
        }
        if (exhausted) {
            return null;
        }
        String documentId = values.element().documentId();
        return endDocumentId == null || documentId.compareTo(endDocumentId) < 0 ? documentId : null;
    }

    /** Returns an empty document unless {@code documentId} is the next one. */
    StoredDocument readDocument(String documentId, StoredDocument.ValueStorage storage) throws InterruptedException {
        var document = new StoredDocument(documentId, storage);
        while (documentId.equals(peekDocumentId())) {
            document.addValue(values.remove().value());
        }
        return document;
    }

    /** Returns the next value, or null at the end. */
    @Nullable
    DocumentValue readNextValue() throws InterruptedException {
        return peekDocumentId() == null ? null : values.remove();
    }

    /** Skips the IDs that have only the parts of an unfinished creation. */
    Optional<String> readFirstDocumentId() throws InterruptedException {
        String skippedId = "";
        for (DocumentValue value = readNextValue(); value != null; value = readNextValue()) {
            if (!value.documentId().equals(skippedId) && !startsUnfinishedCreation(value)) {
                return Optional.of(value.documentId());
            }
            skippedId = value.documentId();
        }
        return Optional.empty();
    }

    /** Returns whether the ID whose first value is {@code value} has no document. A history would precede the head and the parts. */
    public static boolean startsUnfinishedCreation(DocumentValue value) {
        return value.isContentPart()
                || value.decodeHead()
                        .filter(head -> !head.exists() && !head.stopped() && !head.deleted())
                        .isPresent();
    }

    /** See {@link AdminRequest.LocateDamage}. */
    List<String> locateDamage() throws InterruptedException {
        return sendRead(new AdminRequest.LocateDamage()).readList(ByteReader::readString);
    }

    /** Returns the entries between {@code afterIndex} and this replica's position, by document. */
    NavigableMap<String, List<LogEntry>> readLog(long afterIndex) throws InterruptedException {
        NavigableMap<String, List<LogEntry>> entriesByDocument = new TreeMap<>();
        for (long index = afterIndex; index < appliedIndex; ) {
            EntryBatch batch = EntryBatch.readFrom(sendRead(new AdminRequest.ReadLog(index)));
            for (LogEntry entry : batch.getUserEntries()) {
                entriesByDocument
                        .computeIfAbsent(
                                LogRecord.decode(entry.payload()).documentId(), documentId -> new ArrayList<>())
                        .add(entry);
            }
            index = batch.getLastIndex();
        }
        return entriesByDocument;
    }

    /** Returns about {@code maxBytes} of the applied entries after {@code cursor}, or nothing if the first is not retained. */
    Optional<LogPage> readLogPage(AdminRequest.LogCursor cursor, int maxBytes) throws InterruptedException {
        var entries = new ByteWriter();
        long index = cursor.index();
        while (index < appliedIndex && entries.size() < maxBytes) {
            EntryBatch batch;
            try {
                batch = EntryBatch.readFrom(sendRead(new AdminRequest.ReadLog(index)));
            } catch (RetryableException notRetained) {
                break;
            }
            // A replica that has missed a forced recovery holds other entries under these indexes.
            if (batch.getLastPosition().epoch() < cursor.recoveryEpoch()) {
                break;
            }
            batch.getUserEntries().forEach(entry -> LogPage.writeEntry(entries, entry));
            index = batch.getLastIndex();
        }
        return index == cursor.index()
                ? Optional.empty()
                : Optional.of(new LogPage(
                        shard, cursor.recoveryEpoch(), cursor.index(), index, false, entries.toByteArray()));
    }

    private ByteReader sendRead(AdminRequest request) throws InterruptedException {
        try {
            return connection.sendRequest(request);
        } catch (RequestFailedException failure) {
            String location = lastReceivedDocumentId.isEmpty() ? "" : " at or after document " + lastReceivedDocumentId;
            throw new UnreadableReplicaException(
                    getNodeId(),
                    lastReceivedDocumentId,
                    "Shard " + shard + " is unreadable" + location + ". " + failure.getMessage(),
                    failure);
        }
    }
}
