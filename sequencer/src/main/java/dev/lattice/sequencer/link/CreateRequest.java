package dev.lattice.sequencer.link;

import dev.lattice.ot.InvalidDeltaException;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.StagedContent;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteSource;
import dev.lattice.protocol.codec.ContentCodec;
import dev.lattice.protocol.history.Author;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.sequencer.document.Edits;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.ClientRecord;
import dev.lattice.store.LogRecord;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates a document, without activating it. Large content arrives in parts; see {@link StagedContent}. */
record CreateRequest(ServiceContext context, DocumentLog document, Responder respond) {
    /** The violation that refuses a content, or else the content's schema version. */
    private record Validation(Optional<Failure> violation, int schemaVersion) {
        Validation(Failure violation) {
            this(Optional.of(violation), Schema.INITIAL_VERSION);
        }
    }

    /** Keeps an upload from filling the backlog that its shard's other documents share. */
    private static final int MAX_UNAPPLIED_PART_COUNT = 16;

    static void handleRequest(
            ServiceContext context, String documentId, DocumentRequest.Create request, Responder respond) {
        context.imports()
                .addRequest(
                        respond,
                        admitted -> admitRequest(
                                context,
                                documentId,
                                request.content().length,
                                admitted,
                                creation -> creation.validateContent(request)));
    }

    static void handlePart(
            ServiceContext context, String documentId, DocumentRequest.StagePart part, Responder respond) {
        context.imports()
                .addRequest(
                        respond,
                        admitted -> admitRequest(
                                context,
                                documentId,
                                part.bytes().length,
                                admitted,
                                creation -> creation.appendPart(part)));
    }

    static void handleCompletion(
            ServiceContext context, String documentId, DocumentRequest.CreateFromParts request, Responder respond) {
        admitRequest(
                context,
                documentId,
                request.content().byteCount(),
                respond,
                creation -> creation.validateParts(request));
    }

    private static void admitRequest(
            ServiceContext context,
            String documentId,
            int byteCount,
            Responder respond,
            Consumer<CreateRequest> action) {
        if (byteCount > Limits.MAX_CONTENT_BYTES) {
            respond.accept(Failures.createPermanent(
                    ErrorCode.DOCUMENT_TOO_LARGE,
                    "contentBytes=" + byteCount + " exceeds the limit of " + Limits.MAX_CONTENT_BYTES));
        } else {
            context.shards()
                    .openDocument(
                            documentId,
                            document -> action.accept(new CreateRequest(context, document, respond)),
                            respond::accept);
        }
    }

    private void validateContent(DocumentRequest.Create request) {
        Entry entry = createEntry(request.user(), request.content());
        int maxSchemaVersion = getMaxSchemaVersion();
        boolean isCompressing = context.directory().isEnabled(Feature.COMPRESSED_VALUES);
        String documentId = document.getDocumentId();
        long nonce = chooseNonce(request.creationId());
        Author author = createAuthor(request.user(), request.authorName());
        record Prepared(Optional<Failure> violation, LogRecord.Creation creation) {}
        document.getTasks()
                .runInBackground(
                        respond.job(),
                        TaskClass.selectForContent(request.content().length),
                        () -> {
                            Validation validation = validateDelta(ByteChunks.wrap(request.content()), maxSchemaVersion);
                            int schemaVersion = validation.schemaVersion();
                            return new Prepared(
                                    validation.violation(),
                                    isCompressing
                                            ? LogRecord.Creation.compressEntry(
                                                    documentId, nonce, entry, schemaVersion, author)
                                            : new LogRecord.Creation(
                                                    documentId, nonce, entry.toBytes(), schemaVersion, author));
                        },
                        prepared -> prepared.violation()
                                .ifPresentOrElse(
                                        respond,
                                        () -> appendCreation(entry, request.creationId(), prepared.creation())),
                        respond::accept);
    }

    private void appendPart(DocumentRequest.StagePart part) {
        if (document.getAssignedSeq() == 0
                && !document.isApplied(document.getRecordPosition() - MAX_UNAPPLIED_PART_COUNT)) {
            respond.accept(Failures.createOverloaded("it has not yet stored the earlier parts"));
        } else if (document.getAssignedSeq() > 0) {
            // The other creation may yet be lost in a failover.
            document.awaitCommit(() -> respond.accept(createConflict()), respond::accept);
        } else {
            appendRecord(
                    new LogRecord.ContentPart(document.getDocumentId(), part.uploadId(), part.index(), part.bytes()),
                    0);
        }
    }

    private void validateParts(DocumentRequest.CreateFromParts request) {
        Entry entry = createEntry(request.user(), request.content().toStoredDelta());
        var expiry = new Validation(Failures.createExpiredUpload(document.getDocumentId()));
        long readPosition = document.getCommittedPosition();
        int maxSchemaVersion = getMaxSchemaVersion();
        document.getTasks()
                .readCommitted(
                        respond.job(),
                        TaskClass.CONTENT,
                        reader -> {
                            ByteSource content = reader.openStagedContent(request.content());
                            return content == null ? expiry : validateDelta(content, maxSchemaVersion);
                        },
                        result -> {
                            // An expiry that the read missed would discard the parts before the creation is applied.
                            Optional<Failure> violation =
                                    (document.hasExpiryAfter(readPosition) ? expiry : result).violation();
                            // Another creation discards the parts.
                            if (violation.isPresent() && document.getAssignedSeq() == 0) {
                                respond.accept(violation.get());
                            } else {
                                appendCreation(
                                        entry,
                                        request.creationId(),
                                        new LogRecord.Creation(
                                                document.getDocumentId(),
                                                chooseNonce(request.creationId()),
                                                entry.toBytes(),
                                                result.schemaVersion(),
                                                createAuthor(request.user(), request.authorName())));
                            }
                        },
                        respond::accept);
    }

    private int getMaxSchemaVersion() {
        return context.directory().isEnabled(Feature.SCHEMA_2) ? Schema.VERSION : Schema.INITIAL_VERSION;
    }

    private Entry createEntry(String user, byte[] delta) {
        return new Entry(user, "", 0, context.shards().getStampClock().getTimeMillis(), delta);
    }

    private static Validation validateDelta(ByteSource content, int maxSchemaVersion) {
        try {
            int schemaVersion = ContentCodec.scanContent(content).schemaVersion();
            Schema.validateVersion(schemaVersion, maxSchemaVersion);
            return new Validation(Optional.empty(), schemaVersion);
        } catch (InvalidDeltaException exception) {
            ClientRecord.Rejection rejection = Edits.createRejection(exception);
            return new Validation(Failures.createPermanent(rejection.code(), rejection.message()));
        }
    }

    private long chooseNonce(long creationId) {
        return creationId == DocumentRequest.Create.NO_CREATION_ID
                ? context.loop().getRandom().nextLong()
                : creationId;
    }

    private static @Nullable Author createAuthor(String user, String name) {
        return name.isEmpty() ? null : new Author(user, name);
    }

    private void appendCreation(Entry entry, long creationId, LogRecord.Creation creation) {
        if (document.getAssignedSeq() > 0) {
            // The existing creation may yet be lost in a failover.
            document.awaitCommit(() -> compareCreation(entry, creationId), respond::accept);
        } else {
            appendRecord(creation, 1);
        }
    }

    /** Answers a repetition like its original. Nonces can collide, so the user and the content must be equal too. */
    private void compareCreation(Entry entry, long creationId) {
        if (document.getCommittedHead().nonce() != creationId) {
            respond.accept(createConflict());
            return;
        }
        document.getTasks()
                .readCommitted(
                        respond.job(),
                        TaskClass.CONTENT,
                        reader -> reader.isCreatedBy(entry),
                        isRepetition ->
                                respond.accept(isRepetition ? new DocumentResponse.Committed(1) : createConflict()),
                        respond::accept);
    }

    private Failure createConflict() {
        return Failures.createPermanent(
                ErrorCode.DOCUMENT_EXISTS, "Document " + document.getDocumentId() + " already exists");
    }

    private void appendRecord(LogRecord record, long seq) {
        if (!document.canAppend()) {
            respond.accept(Failures.createBacklogFull());
        } else {
            document.appendRecord(record);
            document.awaitCommit(() -> respond.accept(new DocumentResponse.Committed(seq)), respond::accept);
        }
    }
}
