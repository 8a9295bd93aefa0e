package dev.lattice.sequencer.link;

import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.sequencer.document.ByteBudget;
import dev.lattice.sequencer.document.Edits;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.sequencer.store.ClientRecord;
import dev.lattice.sequencer.store.LogRecord;
import java.util.Optional;
import java.util.function.Consumer;

/** Creates a document, without activating it. */
record CreateRequest(ServiceContext context, DocumentLog document, Consumer<DocumentResponse> respond) {
    static void handleRequest(
            ServiceContext context,
            String documentId,
            DocumentRequest.Create request,
            Consumer<DocumentResponse> respond) {
        int byteCount = request.content().length;
        ByteBudget budget = context.activeDocuments().getWaitingBytes();
        if (byteCount > Limits.MAX_CONTENT_BYTES) {
            respond.accept(Failures.createPermanent(
                    ErrorCode.DOCUMENT_TOO_LARGE,
                    "contentBytes=" + byteCount + " exceeds the limit of " + Limits.MAX_CONTENT_BYTES));
        } else if (!budget.tryReserve(byteCount)) {
            respond.accept(Failures.createOverloaded("too much content is waiting"));
        } else {
            Consumer<DocumentResponse> finish = response -> {
                budget.releaseBytes(byteCount);
                respond.accept(response);
            };
            context.shards()
                    .openDocument(
                            documentId,
                            document -> new CreateRequest(context, document, finish).validateContent(request),
                            finish::accept);
        }
    }

    private void validateContent(DocumentRequest.Create request) {
        long timeMillis = Math.max(0, context.loop().getWallClockMillis());
        var entry = new Entry(request.user(), "", 0, timeMillis, request.content());
        record Prepared(Optional<Failure> violation, byte[] entry) {}
        document.runInBackground(
                TaskClass.selectForContent(request.content().length),
                () -> new Prepared(findViolation(request.content()), entry.toBytes()),
                prepared -> prepared.violation().ifPresentOrElse(respond, () -> appendCreation(prepared.entry())),
                respond::accept);
    }

    private static Optional<Failure> findViolation(byte[] content) {
        try {
            Schema.validateContent(DeltaCodec.decode(content));
            return Optional.empty();
        } catch (InvalidDeltaException exception) {
            ClientRecord.Rejection rejection = Edits.createRejection(exception);
            return Optional.of(Failures.createPermanent(rejection.code(), rejection.message()));
        }
    }

    private void appendCreation(byte[] entry) {
        String documentId = document.getDocumentId();
        if (document.getAssignedSeq() > 0) {
            // The other creation may yet be lost in a failover.
            Failure failure =
                    Failures.createPermanent(ErrorCode.DOCUMENT_EXISTS, "Document " + documentId + " already exists");
            document.awaitCommit(() -> respond.accept(failure), respond::accept);
        } else if (!document.canAppend()) {
            respond.accept(Failures.createBacklogFull());
        } else {
            document.appendRecord(new LogRecord.Creation(documentId, document.createNonce(), entry));
            document.awaitCommit(() -> respond.accept(new DocumentResponse.Committed(1)), respond::accept);
        }
    }
}
