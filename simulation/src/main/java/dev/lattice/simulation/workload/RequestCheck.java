package dev.lattice.simulation.workload;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.simulation.check.DocumentHistory;
import dev.lattice.simulation.check.EditId;
import dev.lattice.store.ClientKey;
import java.util.function.Supplier;

/** Checks the answers to one request against the history as it was when the request began. */
final class RequestCheck {
    private final DocumentHistory history;
    private final DocumentRequest request;
    private final long revealedSeq;
    private final boolean deletionRevealed;

    RequestCheck(DocumentHistory history, DocumentRequest request) {
        this.history = history;
        this.request = request;
        this.revealedSeq = history.getRevealedSeq();
        this.deletionRevealed = history.isDeletionRevealed();
    }

    /** Returns whether {@code response} asks for all parts again. A deposed owner may do so although none has expired. */
    static boolean isExpiredUpload(DocumentHistory history, DocumentResponse response) {
        return response.equals(Failures.createExpiredUpload(history.getDocumentId()));
    }

    /** Checks any answer after which the request is not repeated. */
    void checkResponse(DocumentResponse response) {
        if (hasCode(response, ErrorCode.DOCUMENT_DELETED)
                || (request instanceof DocumentRequest.Delete && response instanceof DocumentResponse.Committed)) {
            history.checkDeletion();
        } else if (isExpiredUpload(history, response)) {
            require(request instanceof DocumentRequest.CreateFromParts, response);
        } else if (request instanceof DocumentRequest.Freeze freeze) {
            checkFreeze(freeze, response);
        } else if (request instanceof DocumentRequest.Create create) {
            checkCreation(create.user(), create::content, response);
        } else if (request instanceof DocumentRequest.CreateFromParts create) {
            checkCreation(create.user(), () -> history.getUploads().joinParts(create.content()), response);
        } else if (request instanceof DocumentRequest.StagePart part) {
            checkPart(part, response);
        } else if (request instanceof DocumentRequest.SubmitEdit edit) {
            checkEdit(edit, response);
        } else if (request instanceof DocumentRequest.ReadContent read
                && response instanceof DocumentResponse.Content content) {
            history.checkContent(content.seq(), DeltaCodec.decode(content.content()));
            boolean expectedVersion =
                    read.seq() == 0 ? content.seq() >= revealedSeq && !deletionRevealed : content.seq() == read.seq();
            require(
                    expectedVersion
                            && content.checksum()
                                    == history.getContent(content.seq()).getChecksum(),
                    response);
        } else if (request instanceof DocumentRequest.ReadEntries read
                && response instanceof DocumentResponse.Entries page) {
            require(
                    page.firstSeq() == read.afterSeq() + 1
                            && !deletionRevealed
                            && (!page.entries().isEmpty() || read.afterSeq() >= revealedSeq),
                    response);
            for (int offset = 0; offset < page.entries().size(); offset++) {
                history.checkEntry(page.firstSeq() + offset, page.entries().get(offset));
            }
        } else {
            require(false, response);
        }
    }

    private void checkPart(DocumentRequest.StagePart part, DocumentResponse response) {
        require(
                response instanceof DocumentResponse.Committed
                        ? history.getUploads().isCommitted(part.uploadId(), part.index(), part.bytes())
                        : hasCode(response, ErrorCode.DOCUMENT_EXISTS) && history.getCommittedSeq() > 0,
                response);
    }

    private void checkCreation(String user, Supplier<byte[]> content, DocumentResponse response) {
        if (response instanceof DocumentResponse.Committed committed) {
            history.checkContent(committed.seq(), DeltaCodec.decode(content.get()));
        } else {
            require(
                    hasCode(response, ErrorCode.DOCUMENT_EXISTS)
                            && !history.getCreator().equals(user),
                    response);
            history.checkContent(1, history.getContent(1).toDelta());
        }
    }

    private void checkEdit(DocumentRequest.SubmitEdit edit, DocumentResponse response) {
        var client = new ClientKey(edit.user(), edit.clientId());
        if (response instanceof DocumentResponse.Committed committed) {
            history.checkAcknowledgement(new EditId(client, edit.clientSeq()), committed.seq());
        } else if (hasCode(response, ErrorCode.DOCUMENT_FROZEN)) {
            history.checkFreeze();
            require(!history.isCommitted(new EditId(client, edit.clientSeq())), response);
        } else {
            boolean invalid = DeltaCodec.decode(edit.delta()).getInsertedText().equals(EditGenerator.INVALID_TEXT);
            require(
                    invalid
                            && (hasCode(response, ErrorCode.SCHEMA_VIOLATION)
                                    || hasCode(response, ErrorCode.CLIENT_CLOSED)),
                    response);
            history.checkRejection(client, edit.clientSeq() - 1);
        }
    }

    private void checkFreeze(DocumentRequest.Freeze freeze, DocumentResponse response) {
        if (response instanceof DocumentResponse.Frozen frozen) {
            history.checkFreeze();
            require(frozen.seq() == freeze.seq() && frozen.seq() == history.getCommittedSeq(), response);
            require(
                    freeze.ignoresSuggestions()
                            || !history.getContent(frozen.seq()).hasSuggestion(),
                    response);
        } else if (hasCode(response, ErrorCode.OPEN_SUGGESTIONS)) {
            require(
                    !freeze.ignoresSuggestions()
                            && history.getContent(freeze.seq()).hasSuggestion(),
                    response);
        } else if (hasCode(response, ErrorCode.OPEN_CONFLICTS)) {
            require(freeze.refusesConflicts() && history.hasHadConflicts(), response);
        } else {
            require(hasCode(response, ErrorCode.SEQ_MISMATCH) && history.getCommittedSeq() > freeze.seq(), response);
        }
    }

    static boolean hasCode(DocumentResponse response, ErrorCode code) {
        return response instanceof DocumentResponse.Failure failure && failure.code() == code;
    }

    private void require(boolean condition, DocumentResponse response) {
        if (!condition) {
            throw new AssertionError("%s of document=%s, sent at revealedSeq=%d, was answered by %s"
                    .formatted(request, history.getDocumentId(), revealedSeq, response));
        }
    }
}
