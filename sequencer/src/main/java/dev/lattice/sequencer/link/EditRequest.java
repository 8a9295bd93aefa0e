package dev.lattice.sequencer.link;

import dev.lattice.protocol.Declaration;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.Provenance;
import dev.lattice.protocol.RestoreClientId;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.document.Submission;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.ClientKey;
import dev.lattice.store.ClientRecord;
import dev.lattice.store.DocumentReader;
import java.util.List;

/** An edit that is answered with its number. */
final class EditRequest implements Submission.Listener {
    /** A resend whose entry is this close to its base is compared in about the time of decoding a few edits. */
    private static final int MAX_SHORT_RESEND_ENTRY_COUNT = 256;

    private final ServiceContext context;
    private final DocumentLog document;
    private final Responder respond;
    private final ClientKey client;
    private final String authorName;
    private final long clientSeq;
    private final Originals originals;
    private final long baseSeq;
    private final byte[] delta;
    private final long conflictId;
    private final long requiredSeq;
    private final boolean isSuggester;

    private EditRequest(
            ServiceContext context,
            DocumentLog document,
            DocumentRequest.SubmitEdit request,
            long requiredSeq,
            Responder respond) {
        this.requiredSeq = requiredSeq;
        this.context = context;
        this.document = document;
        this.respond = respond;
        client = new ClientKey(request.user(), request.clientId());
        authorName = request.authorName();
        clientSeq = request.clientSeq();
        originals = request.originals();
        baseSeq = request.baseSeq();
        delta = request.delta();
        conflictId = request.conflictId();
        isSuggester = request.isSuggester();
    }

    static void handleRequest(
            ServiceContext context,
            String documentId,
            DocumentRequest.SubmitEdit request,
            GenerationCheck generationCheck,
            Responder respond) {
        generationCheck.openDocument(
                context.shards(),
                documentId,
                document -> new EditRequest(context, document, request, generationCheck.requiredSeq(), respond)
                        .submitEdit(),
                respond::accept);
    }

    @Override
    public String getAuthorName() {
        return authorName;
    }

    @Override
    public long getRequiredSeq() {
        return requiredSeq;
    }

    @Override
    public boolean isSuggester() {
        return isSuggester;
    }

    @Override
    public Job findJob() {
        return respond.job();
    }

    @Override
    public void onAppended(long seq) {
        document.awaitCommit(
                () -> {
                    respond.accept(new DocumentResponse.Committed(seq));
                    context.conflictWorkers().resumeChecks(document);
                },
                respond::accept);
    }

    @Override
    public void onDuplicate(ClientRecord record) {
        // The conflict check of the saved edit can occupy its user's history thread for seconds.
        TaskClass taskClass =
                clientSeq == record.lastClientSeq() && record.lastSeq() - baseSeq <= MAX_SHORT_RESEND_ENTRY_COUNT
                        ? TaskClass.CONTENT
                        : TaskClass.HISTORY;
        document.awaitCommit(
                () -> document.getTasks()
                        .readCommitted(
                                respond.job(),
                                taskClass,
                                reader -> answerDuplicate(reader, record),
                                respond,
                                respond::accept),
                respond::accept);
    }

    @Override
    public void onRefused(Submission.Refusal refusal) {
        switch (refusal) {
            case CLIENT_SEQ_GAP ->
                refuseOnceConfirmed(
                        ErrorCode.CLIENT_SEQ_GAP,
                        "clientSeq=" + clientSeq + " does not follow this client's last edit");
            case MISSING_BRIDGE ->
                refuseOnceConfirmed(
                        ErrorCode.STALE_BASE_SEQ, "baseSeq=" + baseSeq + " precedes this client's previous edit");
            case BASE_TOO_OLD ->
                onFailure(Failures.createPermanent(
                        ErrorCode.STALE_BASE_SEQ,
                        "baseSeq=" + baseSeq + " is too far behind for an edit of this size"));

            case CHANGED_VERSION ->
                refuseOnceConfirmed(
                        ErrorCode.PRECONDITION_FAILED,
                        Failures.createChangedVersion(requiredSeq).message());
            case CONCURRENT_RESTORE ->
                refuseOnceConfirmed(
                        ErrorCode.SEQ_MISMATCH,
                        "Another restore was saved after the version that this one is based on; review the document again");
        }
    }

    @Override
    public void onRejected(ClientRecord finalRecord, ClientRecord.Rejection rejection, boolean isCause) {
        // Release 0.4.0 closed the client ID of a restore that repeated text, and its caller chooses no other.
        boolean isRepeatedRestore =
                rejection.code() == ErrorCode.SEQ_MISMATCH && RestoreClientId.isRestore(client.clientId());
        onFailure(
                isCause || isRepeatedRestore || rejection.code() == ErrorCode.DOCUMENT_FROZEN
                        ? Failures.createPermanent(rejection.code(), rejection.message())
                        : Failures.createPermanent(ErrorCode.CLIENT_CLOSED, describeClosure(finalRecord, rejection)));
    }

    private String describeClosure(ClientRecord finalRecord, ClientRecord.Rejection rejection) {
        // For a delta that the gateway found invalid, the stored message describes only the placeholder that it sent.
        String cause = rejection.code() == ErrorCode.INVALID_DELTA ? "an invalid delta" : rejection.message();
        return "clientId=%s is closed because its edit clientSeq=%d was rejected (%s). Continue with a new clientId"
                .formatted(client.clientId(), finalRecord.lastClientSeq() + 1, cause);
    }

    @Override
    public void onFailure(Failure failure) {
        context.metrics().recordRefusal(failure.code());
        respond.accept(failure);
    }

    private void submitEdit() {
        context.activeDocuments()
                .submitEdit(
                        document,
                        new Submission(
                                client, clientSeq, baseSeq, delta, false, false, originals, declareChoice(), this));
    }

    /** Returns no bytes if this edit can be no choice of a wording. Without {@code conflictId}, the text that it removes names the conflict. */
    private byte[] declareChoice() {
        if (baseSeq < 1
                || isSuggester
                || RestoreClientId.isRestore(client.clientId())
                || !document.getCommittedHead().conflicts().hasHadConflicts()) {
            return Provenance.NONE.declaration();
        }
        var dismissal = new Declaration.Dismissal(conflictId, baseSeq, new Declaration.Range(0, 0));
        Declaration declaration = conflictId == 0
                ? Declaration.derive(baseSeq, baseSeq)
                : Declaration.createPlain(baseSeq, baseSeq, null);
        return declaration
                .withReferences(Declaration.References.fromDismissals(List.of(dismissal)))
                .encode();
    }

    /** A deposed owner's table may lack edits that its successor has logged, or hold some that were lost. */
    private void refuseOnceConfirmed(ErrorCode code, String message) {
        document.awaitCommit(
                () -> document.getTasks()
                        .confirmEpoch(() -> onFailure(Failures.createPermanent(code, message)), this::onFailure),
                this::onFailure);
    }

    private DocumentResponse answerDuplicate(DocumentReader reader, ClientRecord record) {
        long seq = clientSeq == record.lastClientSeq() ? record.lastSeq() : findOriginal(reader, record.lastSeq());
        // Only a gateway can choose the clientId of a restore, which names the whole request.
        ResendComparison.Result result = RestoreClientId.isRestore(client.clientId())
                ? ResendComparison.Result.SAME
                : new ResendComparison(reader, client, clientSeq, baseSeq, delta).compareWithEntry(seq);
        return switch (result) {
            case SAME -> new DocumentResponse.Committed(seq);
            case DIFFERENT ->
                Failures.createPermanent(
                        ErrorCode.CLIENT_SEQ_REUSED,
                        "clientId=%s already saved another delta with clientSeq=%d, as seq=%d. This one was not applied; send it with clientSeq=%d or a new clientId"
                                .formatted(client.clientId(), clientSeq, seq, record.lastClientSeq() + 1));
            case UNKNOWN ->
                Failures.createPermanent(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "clientId=%s already saved a delta with clientSeq=%d, as seq=%d. The owner cannot determine whether it is this one; read that entry"
                                .formatted(client.clientId(), clientSeq, seq));
        };
    }

    private long findOriginal(DocumentReader reader, long lastSeq) {
        // An unchanged resend was logged after its baseSeq, usually just after.
        long splitSeq = Math.max(1, Math.min(baseSeq, lastSeq));
        long seq = reader.findEdit(client, clientSeq, splitSeq, lastSeq);
        seq = seq != 0 ? seq : reader.findEdit(client, clientSeq, 1, splitSeq);
        if (seq == 0) {
            throw new IllegalStateException("No entry through lastSeq=" + lastSeq + " has clientSeq=" + clientSeq);
        }
        return seq;
    }
}
