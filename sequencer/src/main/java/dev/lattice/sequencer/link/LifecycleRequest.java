package dev.lattice.sequencer.link;

import dev.lattice.ot.Document;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.document.ContentLoader;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.PartialRestores;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.FreezeStamp;
import dev.lattice.store.LogRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names a version of a document, freezes, holds or deletes it. Each is one log record without a number, and safe to repeat. */
record LifecycleRequest(ServiceContext context, DocumentLog document, Responder respond) {
    private static final Logger LOGGER = LoggerFactory.getLogger(LifecycleRequest.class);
    private static final DocumentResponse DELETED = new DocumentResponse.Committed(0);

    /** Confirms the epoch before {@code action}, so that a refusal never rests on a deposed owner's state. */
    static void handleRequest(
            ServiceContext context, String documentId, Responder respond, Consumer<LifecycleRequest> action) {
        context.shards()
                .openExistingDocument(
                        documentId,
                        document -> document.getTasks()
                                .confirmEpoch(
                                        () -> action.accept(new LifecycleRequest(context, document, respond)),
                                        respond::accept),
                        respond::accept);
    }

    static void handleDeletion(
            ServiceContext context,
            String documentId,
            DocumentRequest.Delete request,
            GenerationCheck check,
            Responder respond) {
        var respondOrRepeat = new Responder(
                respond.job(),
                response -> respond.accept(
                        response instanceof DocumentResponse.Failure failure
                                        && failure.code() == ErrorCode.DOCUMENT_DELETED
                                ? DELETED
                                : response));
        check.openDocument(
                context.shards(),
                documentId,
                document -> handleRequest(
                        context,
                        documentId,
                        respondOrRepeat,
                        lifecycle -> lifecycle.deleteDocument(request, check.requiredSeq())),
                respondOrRepeat::accept);
    }

    /** Passes on {@code response}, unless it refuses the deletion of a document whose restore is incomplete. */
    static void deleteIfPartialRestore(
            ServiceContext context,
            String documentId,
            DocumentRequest request,
            DocumentResponse response,
            Consumer<DocumentResponse> respond) {
        if (!(response instanceof DocumentResponse.Failure failure)
                || !failure.equals(Failures.createRestoring(documentId))
                || !((request instanceof DocumentRequest.Keyed keyed
                                ? DocumentRequest.readFrom(new ByteReader(keyed.request()))
                                : request)
                        instanceof DocumentRequest.Delete delete)) {
            respond.accept(response);
            return;
        }
        PartialRestores.deleteDocument(
                context.shards(),
                documentId,
                head -> head.hold().isActive()
                        ? Optional.of(createHeldFailure(documentId))
                        : Optional.of(createFrozenSeqFailure(documentId, delete.frozenSeq()))
                                .filter(unused -> delete.frozenSeq() != (head.freeze() == null ? 0 : head.seq())),
                isDeleted -> respond.accept(isDeleted ? DELETED : response),
                respond::accept);
    }

    void nameVersion(DocumentRequest.NameVersion request, @Nullable RequestKey key) {
        if (request.seq() > document.getCommittedSeq()) {
            respond.accept(Failures.createFutureSeq(request.seq(), document.getCommittedSeq()));
        } else {
            appendRecord(
                    new LogRecord.VersionName(document.getDocumentId(), request.seq(), request.name(), key),
                    () -> respond.accept(new DocumentResponse.Committed(request.seq())));
        }
    }

    void freezeDocument(DocumentRequest.Freeze request) {
        freezeDocument(request, 0);
    }

    /** @param checkedSeq a version that is known to have no suggestion, or 0 */
    private void freezeDocument(DocumentRequest.Freeze request, long checkedSeq) {
        long assignedSeq = document.getAssignedSeq();
        if (request.seq() > document.getCommittedSeq()) {
            refuseFreeze(request.seq(), document.getCommittedSeq());
        } else if (request.seq() != 0 && request.seq() < assignedSeq) {
            // The later edits may yet be lost in a failover, and their numbers must not be revealed before they commit.
            awaitCommit(() -> refuseFreeze(request.seq(), assignedSeq));
        } else if (!request.ignoresSuggestions() && checkedSeq != assignedSeq) {
            checkSuggestions(assignedSeq, () -> freezeDocument(request, assignedSeq));
        } else if (request.refusesConflicts()) {
            // An edit may be appended while the checks run, so the version is compared again afterwards.
            var unchecked = new DocumentRequest.Freeze(
                    request.user(),
                    request.seq(),
                    false,
                    request.authorName(),
                    List.of(),
                    request.ignoresSuggestions());
            new ConflictRequest(context, document, respond)
                    .awaitFreeze(request, () -> freezeDocument(unchecked, checkedSeq));
        } else if (document.isFreezeAppended()) {
            // This follows the checks, because the request that froze the document may have ignored what this one does
            // not.
            awaitCommit(this::readFreeze);
        } else if (!document.canAppend()) {
            respond.accept(Failures.createBacklogFull());
        } else {
            var stamp = new FreezeStamp(
                    request.user(), context.shards().getStampClock().getTimeMillis());
            document.appendAuthorName(request.user(), request.authorName());
            document.appendRecord(new LogRecord.Freeze(document.getDocumentId(), stamp));
            awaitCommit(this::readFreeze);
        }
    }

    /** Runs {@code onAbsent} if version {@code assignedSeq} has no suggestion: at once if it is in memory, as it is while users type. */
    private void checkSuggestions(long assignedSeq, Runnable onAbsent) {
        Consumer<Boolean> onChecked = hasSuggestion -> {
            if (hasSuggestion) {
                awaitCommit(() -> respond.accept(Failures.createPermanent(
                        ErrorCode.OPEN_SUGGESTIONS,
                        "Version seq=" + assignedSeq
                                + " has open suggestions; accept or reject them, or freeze with ignoreSuggestions")));
            } else {
                onAbsent.run();
            }
        };
        if (assignedSeq == document.getCommittedSeq()
                && document.getCommittedHead().schemaVersion() == Schema.INITIAL_VERSION) {
            onAbsent.run();
            return;
        }
        Document content = context.activeDocuments().copyContent(document);
        if (content != null) {
            onChecked.accept(content.hasSuggestion());
        } else {
            ContentLoader.loadContent(
                    document,
                    respond.job(),
                    TaskClass.LOOKUP,
                    TaskClass.CONTENT,
                    reader -> reader.readContent(assignedSeq, null).hasSuggestion(),
                    onChecked,
                    respond::accept);
        }
    }

    void readFreeze() {
        // A deletion can commit together with the freeze that this request waited for, and its tombstone has no stamp.
        if (document.isDeletionCommitted()) {
            respond.accept(Failures.createDeleted(document.getDocumentId()));
            return;
        }
        FreezeStamp stamp = document.getCommittedFreeze();
        respond.accept(
                stamp == null
                        ? Failures.createPermanent(
                                ErrorCode.NOT_FOUND, "Document " + document.getDocumentId() + " is not frozen")
                        : new DocumentResponse.Frozen(document.getCommittedSeq(), stamp.user(), stamp.timeMillis()));
    }

    /** Also logs a request that changes nothing, because a late attempt of it could. */
    void setHold(DocumentRequest.SetHold request, @Nullable RequestKey key) {
        LegalHold latest = document.getLatestHold();
        LegalHold hold = latest.isActive() == request.isActive()
                ? latest
                : new LegalHold(
                        latest.revision() + 1,
                        request.isActive(),
                        request.user(),
                        document.getStampClock().getTimeMillis());
        appendRecord(
                new LogRecord.Hold(document.getDocumentId(), hold, key),
                () -> respond.accept(new DocumentResponse.Hold(hold)));
    }

    void readHold() {
        respond.accept(new DocumentResponse.Hold(document.getCommittedHead().hold()));
    }

    private void deleteDocument(DocumentRequest.Delete request, long requiredSeq) {
        Runnable onDeleted = () -> respond.accept(DELETED);
        if (document.isDeletionAppended()) {
            awaitCommit(onDeleted);
        } else if (document.getLatestHold().isActive()) {
            awaitCommit(() -> respond.accept(createHeldFailure(document.getDocumentId())));
        } else if (requiredSeq != 0 && requiredSeq != document.getAssignedSeq()) {
            awaitCommit(() -> respond.accept(Failures.createChangedVersion(requiredSeq)));
        } else if (request.frozenSeq() != (document.isFreezeAppended() ? document.getAssignedSeq() : 0)) {
            // A failover may yet lose the freeze.
            awaitCommit(() -> respond.accept(createFrozenSeqFailure(document.getDocumentId(), request.frozenSeq())));
        } else if (!document.canAppend()) {
            respond.accept(Failures.createBacklogFull());
        } else {
            // This precedes the commit, which can outlive this process.
            LOGGER.info(
                    "Deleting document={} for user={}, frozenSeq={}",
                    document.getDocumentId(),
                    request.user(),
                    request.frozenSeq());
            appendRecord(new LogRecord.Deletion(document.getDocumentId()), onDeleted);
        }
    }

    private static DocumentResponse.Failure createHeldFailure(String documentId) {
        return Failures.createPermanent(
                ErrorCode.DOCUMENT_HELD,
                "Document " + documentId + " is under a legal hold, which must be lifted first");
    }

    private static DocumentResponse.Failure createFrozenSeqFailure(String documentId, long frozenSeq) {
        return frozenSeq == 0
                ? Failures.createPermanent(
                        ErrorCode.DOCUMENT_FROZEN,
                        "Document " + documentId + " is frozen; its deletion requires frozenSeq, the seq of its freeze")
                : Failures.createPermanent(
                        ErrorCode.SEQ_MISMATCH, "Document " + documentId + " is not frozen at frozenSeq=" + frozenSeq);
    }

    private void refuseFreeze(long reviewedSeq, long latestSeq) {
        respond.accept(Failures.createPermanent(
                ErrorCode.SEQ_MISMATCH,
                "Cannot freeze at seq=" + reviewedSeq + ": the document is at seq=" + latestSeq));
    }

    private void appendRecord(LogRecord record, Runnable onCommitted) {
        if (document.canAppend()) {
            document.appendRecord(record);
            awaitCommit(onCommitted);
        } else {
            respond.accept(Failures.createBacklogFull());
        }
    }

    private void awaitCommit(Runnable onCommitted) {
        document.awaitCommit(onCommitted, respond::accept);
    }
}
