package dev.lattice.sequencer.link;

import dev.lattice.ot.Document;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ContentCompression;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.document.ContentLoader;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.DocumentReader;
import dev.lattice.store.DocumentVersion;
import dev.lattice.store.EncodedContent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers one read of an existing document. Each confirms the epoch first: a deposed owner may not know the latest
 * entries, or that the document was deleted.
 */
record ReadRequest(ServiceContext context, DocumentLog document, Responder respond) {
    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final long MAX_BYTES_PER_CHARACTER = 3;

    /** Replaying this many takes several milliseconds. Only a document of over 100 kB has as many after its snapshot. */
    private static final int MIN_COSTLY_ENTRY_COUNT = 4096;

    private record StoredRead(
            DocumentResponse response, @Nullable Document costlyContent) {}

    void readCurrentContent(boolean acceptsCompression) {
        if (context.activeDocuments().copyContent(document) != null) {
            // Taken after the confirmation, the copy is not older than a subscription that arrived with this request.
            document.getTasks().confirmEpoch(() -> readLatestContent(acceptsCompression), respond::accept);
            return;
        }
        // The confirmation covers the state at this moment, so the store is read during its round trip.
        var confirmedRead = new ConfirmedRead(respond);
        document.getTasks().confirmEpoch(confirmedRead::handleConfirmation, confirmedRead::handleFailure);
        readStoredContent(acceptsCompression, confirmedRead::handleResult);
    }

    void readEntries(long afterSeq, int maxCount) {
        if (maxCount == 0) {
            respond.accept(Failures.createPermanent(ErrorCode.MALFORMED_REQUEST, "maxCount=0 must be positive"));
        } else {
            document.getTasks().confirmEpoch(() -> readPage(afterSeq, maxCount), respond::accept);
        }
    }

    void readPlacement() {
        int shard = document.getShard();
        document.getTasks()
                .confirmEpoch(
                        () -> respond.accept(new DocumentResponse.Placement(
                                shard,
                                document.getEpoch(),
                                context.nodeId(),
                                context.directory().getReplicas(shard))),
                        respond::accept);
    }

    private void readLatestContent(boolean acceptsCompression) {
        Document content = context.activeDocuments().copyContent(document);
        if (content == null) {
            readStoredContent(acceptsCompression, respond);
            return;
        }
        context.metrics().recordSnapshotRead();
        long seq = document.getAssignedSeq();
        long generation = document.getGeneration();
        document.awaitCommit(
                () -> {
                    int schemaVersion = document.getCommittedHead().schemaVersion();
                    document.getTasks()
                            .runInBackground(
                                    respond.job(),
                                    TaskClass.selectForContent(content.getLength()),
                                    () -> {
                                        respond.job()
                                                .addBytes(DocumentReader.WORKING_MEMORY_FACTOR
                                                        * MAX_BYTES_PER_CHARACTER
                                                        * content.getLength());
                                        return createContent(
                                                generation,
                                                seq,
                                                schemaVersion,
                                                EncodedContent.encodeDocument(content),
                                                acceptsCompression);
                                    },
                                    respond,
                                    respond::accept);
                },
                respond::accept);
    }

    private void readStoredContent(boolean acceptsCompression, Consumer<DocumentResponse> onResult) {
        long seq = document.getCommittedSeq();
        long generation = document.getGeneration();
        int schemaVersion = document.getCommittedHead().schemaVersion();
        ContentLoader.loadContent(
                document,
                respond.job(),
                TaskClass.LOOKUP,
                TaskClass.CONTENT,
                reader -> readVersion(
                        reader,
                        seq,
                        encoded -> createContent(generation, seq, schemaVersion, encoded, acceptsCompression)),
                read -> {
                    if (read.costlyContent() != null) {
                        context.activeDocuments().keepVersion(document, new DocumentVersion(seq, read.costlyContent()));
                    }
                    onResult.accept(read.response());
                },
                onResult::accept);
    }

    private static StoredRead readVersion(
            DocumentReader reader, long seq, Function<EncodedContent, DocumentResponse> createResponse) {
        EncodedContent stored = reader.findEncodedContent(seq);
        if (stored != null) {
            return new StoredRead(createResponse.apply(stored), null);
        }
        Document content = reader.readContent(seq);
        return new StoredRead(
                createResponse.apply(EncodedContent.encodeDocument(content)),
                reader.getStoredEntryCount() >= MIN_COSTLY_ENTRY_COUNT ? content : null);
    }

    /** Call off the event loop. A small content is not compressed: that would cost CPU on every open, and save little. */
    static DocumentResponse createContent(
            long generation, long seq, int schemaVersion, EncodedContent content, boolean acceptsCompression) {
        ByteChunks bytes = content.delta();
        if (acceptsCompression && TaskClass.selectForContent(bytes.size()) == TaskClass.CONTENT) {
            bytes = ContentCompression.compressContent(bytes);
        }
        return new DocumentResponse.Content(generation, seq, content.checksum(), bytes, schemaVersion);
    }

    private void readPage(long afterSeq, int maxCount) {
        long generation = document.getGeneration();
        long missingCount = document.getCommittedSeq() - afterSeq;
        if (missingCount <= 0) {
            respond.accept(new DocumentResponse.Entries(generation, document.getCommittedSeq() + 1, List.of()));
            return;
        }
        int count = (int) Math.min(missingCount, maxCount);
        List<byte[]> latestEntries = document.getLatestEntries(afterSeq, MAX_PAGE_BYTES);
        // In memory, entry 1 may only refer to its content.
        if (afterSeq > 0 && latestEntries.size() == missingCount) {
            respond.accept(new DocumentResponse.Entries(generation, afterSeq + 1, latestEntries.subList(0, count)));
            return;
        }
        document.getTasks()
                .readCommitted(
                        respond.job(),
                        // Entry 1 is a whole document.
                        afterSeq == 0 ? TaskClass.CONTENT : TaskClass.LOOKUP,
                        reader -> readStoredPage(reader, generation, afterSeq, count),
                        respond,
                        respond::accept);
    }

    private DocumentResponse readStoredPage(DocumentReader reader, long generation, long afterSeq, int count) {
        if (afterSeq == 0 && reader.readFirstContentSize() > MAX_PAGE_BYTES) {
            DocumentReader.FirstEntry first = reader.readFirstEntry();
            return new DocumentResponse.LargeEntry(generation, 1, first.header(), first.content());
        }
        List<byte[]> entries = new ArrayList<>();
        long[] byteCount = {0};
        reader.visitEntries(afterSeq, afterSeq + count, (seq, entry) -> {
            byte[] encoded = entry.toBytes();
            byteCount[0] += encoded.length;
            if (entries.isEmpty() || byteCount[0] <= MAX_PAGE_BYTES) {
                entries.add(encoded);
            }
            return byteCount[0] < MAX_PAGE_BYTES;
        });
        return new DocumentResponse.Entries(generation, afterSeq + 1, entries);
    }
}
