package dev.lattice.sequencer.link;

import dev.lattice.ot.Document;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.sequencer.store.DocumentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers one read of an existing document. Each confirms the epoch first: a deposed owner may not know the latest
 * entries, or that the document was deleted.
 */
record ReadRequest(ServiceContext context, DocumentLog document, Consumer<DocumentResponse> respond) {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    void readCurrentContent() {
        document.confirmEpoch(this::readLatestContent, respond::accept);
    }

    void readEntries(long afterSeq, int maxCount) {
        if (maxCount == 0) {
            respond.accept(Failures.createPermanent(ErrorCode.MALFORMED_REQUEST, "maxCount=0 must be positive"));
        } else {
            document.confirmEpoch(() -> readPage(afterSeq, maxCount), respond::accept);
        }
    }

    void readPlacement() {
        int shard = document.getShard();
        document.confirmEpoch(
                () -> respond.accept(new DocumentResponse.Placement(
                        shard,
                        document.getEpoch(),
                        context.nodeId(),
                        context.directory().getReplicas(shard))),
                respond::accept);
    }

    private void readLatestContent() {
        Document content = context.activeDocuments().copyContent(document);
        if (content == null) {
            readStoredContent();
            return;
        }
        context.metrics().recordSnapshotRead();
        long seq = document.getAssignedSeq();
        long generation = document.getGeneration();
        document.awaitCommit(
                () -> document.runInBackground(
                        TaskClass.CONTENT, () -> createContent(generation, seq, content), respond, respond::accept),
                respond::accept);
    }

    private void readStoredContent() {
        long seq = document.getCommittedSeq();
        long generation = document.getGeneration();
        document.readCommitted(
                TaskClass.CONTENT,
                reader -> createContent(generation, seq, reader.readContent(seq)),
                respond,
                respond::accept);
    }

    static DocumentResponse createContent(long generation, long seq, Document content) {
        return new DocumentResponse.Content(
                generation, seq, content.getChecksum(), DeltaCodec.encode(content.toDelta()));
    }

    private void readPage(long afterSeq, int maxCount) {
        long generation = document.getGeneration();
        long missingCount = Math.max(0, document.getCommittedSeq() - afterSeq);
        int count = (int) Math.min(missingCount, maxCount);
        List<byte[]> latestEntries = document.getLatestEntries(afterSeq, MAX_PAGE_BYTES);
        if (latestEntries.size() == missingCount) {
            respond.accept(new DocumentResponse.Entries(generation, afterSeq + 1, latestEntries.subList(0, count)));
            return;
        }
        document.readCommitted(
                TaskClass.LOOKUP,
                reader ->
                        new DocumentResponse.Entries(generation, afterSeq + 1, readStoredPage(reader, afterSeq, count)),
                respond,
                respond::accept);
    }

    private static List<byte[]> readStoredPage(DocumentReader reader, long afterSeq, int count) {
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
        return entries;
    }
}
