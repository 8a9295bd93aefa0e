package dev.lattice.sequencer.link;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.RequestFrame;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.runtime.budget.BudgetException;
import dev.lattice.runtime.budget.Job;
import dev.lattice.sequencer.shard.Failures;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request link. Each request is a {@link Job} of its user, from its arrival until its answer is sent. */
public final class RequestSession implements LinkListener {
    private final ServiceContext context;
    private final Link link;
    private final ResponseSender sender;
    private final Map<Long, Job> unansweredJobs = new HashMap<>();

    public RequestSession(ServiceContext context, Link link) {
        this.context = context;
        this.link = link;
        this.sender = new ResponseSender(link, context.loop(), this::closeLink);
    }

    @Override
    public void onFrame(Link sourceLink, ByteReader reader) {
        int byteCount = reader.getRemainingBytes();
        RequestFrame frame = RequestFrame.readFrom(reader);
        if (frame.request() instanceof DocumentRequest.Cancel) {
            cancelRequest(frame.requestId());
            return;
        }
        if (context.revocations().isRevoked(frame)) {
            sender.sendResponse(
                    frame,
                    Failures.createPermanent(ErrorCode.TOKEN_REVOKED, "The token has been revoked"),
                    Job.createUnmetered(frame.user()));
            return;
        }
        Job job;
        try {
            job = context.shards().getBudget().startJob(frame.user(), byteCount);
        } catch (BudgetException refusal) {
            sender.sendResponse(frame, refusal.toFailure(), Job.createUnmetered(frame.user()));
            return;
        }
        unansweredJobs.put(frame.requestId(), job);
        var respond = new Responder(
                job,
                response -> LifecycleRequest.deleteIfPartialRestore(
                        context,
                        frame.documentId(),
                        frame.request(),
                        response,
                        result -> sendResponse(frame, job, result)));
        if (frame.request() instanceof DocumentRequest.Keyed keyed) {
            unwrapGeneration(
                    frame.documentId(),
                    DocumentRequest.readFrom(new ByteReader(keyed.request())),
                    keyed.key(),
                    respond);
        } else {
            unwrapGeneration(frame.documentId(), frame.request(), null, respond);
        }
    }

    private void unwrapGeneration(
            String documentId, DocumentRequest wrapped, @Nullable RequestKey key, Responder respond) {
        var conditional = wrapped instanceof DocumentRequest.IfGeneration condition ? condition : null;
        DocumentRequest request =
                conditional == null ? wrapped : DocumentRequest.readFrom(new ByteReader(conditional.request()));
        var check = conditional == null
                ? GenerationCheck.forRequest(request, 0, 0)
                : GenerationCheck.forRequest(request, conditional.generation(), conditional.requiredSeq());
        if (key == null) {
            checkRequest(documentId, request, null, check, respond);
        } else {
            context.keyedRequests()
                    .handleRequest(
                            documentId,
                            key,
                            request,
                            respond,
                            keyedRespond -> checkRequest(documentId, request, key, check, keyedRespond));
        }
    }

    private void checkRequest(
            String documentId,
            DocumentRequest request,
            @Nullable RequestKey key,
            GenerationCheck check,
            Responder respond) {
        if (request instanceof DocumentRequest.SubmitEdit submit) {

            EditRequest.handleRequest(context, documentId, submit, check, respond);
        } else if (request instanceof DocumentRequest.Delete delete) {
            LifecycleRequest.handleDeletion(context, documentId, delete, check, respond);
        } else if (check.canFail()) {
            check.openDocument(
                    context.shards(),
                    documentId,
                    document -> handleRequest(documentId, request, key, respond),
                    respond::accept);
        } else {
            handleRequest(documentId, request, key, respond);
        }
    }

    private void handleRequest(
            String documentId, DocumentRequest request, @Nullable RequestKey key, Responder respond) {
        if (request instanceof DocumentRequest.Create create) {
            CreateRequest.handleRequest(context, documentId, create, respond);
        } else if (request instanceof DocumentRequest.StagePart part) {
            CreateRequest.handlePart(context, documentId, part, respond);
        } else if (request instanceof DocumentRequest.CreateFromParts create) {
            CreateRequest.handleCompletion(context, documentId, create, respond);
        } else if (request instanceof DocumentRequest.ReadContent read) {
            if (read.seq() == 0) {
                startRead(documentId, respond, reads -> reads.readCurrentContent(read.acceptsCompression()));
            } else {
                startHistoryRead(
                        documentId, respond, history -> history.readVersion(read.seq(), read.acceptsCompression()));
            }
        } else if (request instanceof DocumentRequest.ReadEntries read) {
            startRead(documentId, respond, reads -> reads.readEntries(read.afterSeq(), read.maxCount()));
        } else if (request instanceof DocumentRequest.ReadPlacement) {
            startRead(documentId, respond, ReadRequest::readPlacement);
        } else if (request instanceof DocumentRequest.Catalog catalog) {
            CatalogRequests.handleRequest(context.shards(), documentId, catalog.request(), respond);
        } else if (request instanceof DocumentRequest.FindVersion find) {
            startHistoryRead(
                    documentId,
                    respond,
                    history -> history.findVersion(
                            find.timeMillis(), context.shards().getStampClock().getTimeMillis()));
        } else if (request instanceof DocumentRequest.ListVersions list) {
            startHistoryRead(documentId, respond, history -> history.listVersions(list));
        } else if (request instanceof DocumentRequest.ListAuthors list) {
            startHistoryRead(documentId, respond, history -> history.listAuthors(list));
        } else if (request instanceof DocumentRequest.ReadRedline read) {
            startHistoryRead(documentId, respond, history -> history.readRedline(read));
        } else if (request instanceof DocumentRequest.ReadRestoringEdit read) {
            startHistoryRead(documentId, respond, history -> history.readRestoringEdit(read.seq(), read.baseSeq()));
        } else if (request instanceof DocumentRequest.NameVersion name) {
            LifecycleRequest.handleRequest(context, documentId, respond, lifecycle -> lifecycle.nameVersion(name, key));
        } else if (request instanceof DocumentRequest.Freeze freeze) {
            LifecycleRequest.handleRequest(context, documentId, respond, lifecycle -> lifecycle.freezeDocument(freeze));
        } else if (request instanceof DocumentRequest.SetHold hold) {
            LifecycleRequest.handleRequest(context, documentId, respond, lifecycle -> lifecycle.setHold(hold, key));
        } else if (request instanceof DocumentRequest.ReadHold) {
            LifecycleRequest.handleRequest(context, documentId, respond, LifecycleRequest::readHold);
        } else if (request instanceof DocumentRequest.ReadFreeze) {
            LifecycleRequest.handleRequest(context, documentId, respond, LifecycleRequest::readFreeze);
        } else if (request instanceof DocumentRequest.StoreConflict store) {
            ConflictRequest.handleRequest(
                    context, documentId, respond, conflicts -> conflicts.storeMark(store.conflict()));
        } else if (request instanceof DocumentRequest.ResolveConflict resolve) {
            ConflictRequest.handleRequest(
                    context,
                    documentId,
                    respond,
                    conflicts -> conflicts.dismissConflict(resolve.conflictId(), resolve.marksSeq()));
        } else if (request instanceof DocumentRequest.ListConflicts list) {
            ConflictRequest.handleRequest(context, documentId, respond, conflicts -> conflicts.listConflicts(list));
        } else if (request instanceof DocumentRequest.ListComments list) {
            LifecycleRequest.handleRequest(
                    context,
                    documentId,
                    respond,
                    confirmed ->
                            context.commentWorkers().listThreads(confirmed.document(), list, respond.job(), respond));
        } else if (request instanceof DocumentRequest.ChangeComments change) {
            LifecycleRequest.handleRequest(
                    context,
                    documentId,
                    respond,
                    confirmed -> context.commentWorkers()
                            .changeThreads(confirmed.document(), change, respond.job(), respond));
        } else if (request instanceof DocumentRequest.Revoke revoke) {
            context.revocations()
                    .storeRevocation(
                            StoredRevocation.fromRevocation(revoke.revocation(), revoke.requester())
                                    .addRequestIds(revoke.requestIds()),
                            revoke.isStored(),
                            respond);
        } else {
            throw new IllegalStateException("No handler for request type=" + request.getType());
        }
    }

    @Override
    public void onWritable(Link writableLink) {
        sender.handleWritable();
    }

    @Override
    public void onClose(Link closedLink) {
        unansweredJobs.values().forEach(Job::cancel);
        sender.discardAnswers();
    }

    private void closeLink() {
        link.close();
        onClose(link);
    }

    private void cancelRequest(long requestId) {
        Job job = unansweredJobs.get(requestId);
        if (job == null) {
            sender.cancelTransfer(requestId);
        } else {
            job.cancel();
        }
    }

    private void sendResponse(RequestFrame frame, Job job, DocumentResponse response) {
        unansweredJobs.remove(frame.requestId());
        if (job.isCancelled()) {
            job.close();
            return;
        }
        DocumentResponse answer = response;
        try {
            // Only the answer of a read can be larger than what its job already holds.
            job.resize(response.estimateBytes());
        } catch (BudgetException refusal) {
            answer = refusal.toFailure();
        }
        sender.sendResponse(frame, answer, job);
    }

    private void startRead(String documentId, Responder respond, Consumer<ReadRequest> read) {
        context.shards()
                .openExistingDocument(
                        documentId,
                        document -> {
                            read.accept(new ReadRequest(context, document, respond));
                            context.conflictWorkers().resumeChecks(document);
                        },
                        respond::accept);
    }

    private void startHistoryRead(String documentId, Responder respond, Consumer<HistoryRequest> read) {
        startRead(documentId, respond, reads -> read.accept(new HistoryRequest(reads.document(), respond)));
    }
}
