package dev.lattice.sequencer.link;

import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.runtime.Link;
import dev.lattice.runtime.LinkListener;
import dev.lattice.sequencer.shard.Failures;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * One request link. Reads, whose answers may be large, start only while the link is writable and a few at a time, which
 * bounds the memory that a slow gateway can hold.
 */
public final class RequestSession implements LinkListener {
    private static final int MAX_UNANSWERED_COUNT = 32_768;
    private static final int MAX_RUNNING_CONTENT_READS = 16;
    private static final int MAX_RUNNING_ENTRY_READS = 128;
    private static final int MAX_RUNNING_HISTORY_READS = 2;
    private static final int MAX_QUEUED_HISTORY_READS = 128;

    private final ServiceContext context;
    private final GatewayLink link;
    private final ResponseSender sender;
    private final ReadQueue contentReads = new ReadQueue(MAX_RUNNING_CONTENT_READS);
    private final ReadQueue entryReads = new ReadQueue(MAX_RUNNING_ENTRY_READS);
    private final ReadQueue historyReads = new ReadQueue(MAX_RUNNING_HISTORY_READS);
    private int unansweredCount;

    public RequestSession(ServiceContext context, Link link) {
        this.context = context;
        this.link = new GatewayLink(link, context.loop(), () -> {});
        this.sender = new ResponseSender(this.link, context.loop());
    }

    @Override
    public void onFrame(Link sourceLink, ByteReader frame) {
        long requestId = frame.readVarint();
        String documentId = frame.readString();
        DocumentRequest request = DocumentRequest.readFrom(frame);
        boolean acceptsParts = frame.hasRemaining() && frame.readBoolean();
        var respond = new Responder(requestId, acceptsParts);
        if (++unansweredCount > MAX_UNANSWERED_COUNT) {
            respond.accept(Failures.createOverloaded("the link has too many unanswered requests"));
        } else if (request instanceof DocumentRequest.IfGeneration conditional) {
            DocumentRequest innerRequest = DocumentRequest.readFrom(new ByteReader(conditional.request()));
            checkRequest(documentId, innerRequest, conditional.generation(), respond);
        } else {
            checkRequest(documentId, request, 0, respond);
        }
    }

    private void checkRequest(String documentId, DocumentRequest request, long generation, Responder respond) {
        var check = GenerationCheck.forRequest(request, generation);
        if (request instanceof DocumentRequest.SubmitEdit submit) {
            // An edit reserves its memory before it waits for the document to open.
            EditRequest.handleRequest(context, documentId, submit, check, respond);
        } else if (check.canFail()) {
            check.openDocument(
                    context.shards(),
                    documentId,
                    document -> handleRequest(documentId, request, respond),
                    respond::accept);
        } else {
            handleRequest(documentId, request, respond);
        }
    }

    private void handleRequest(String documentId, DocumentRequest request, Responder respond) {
        if (request instanceof DocumentRequest.Create create) {
            CreateRequest.handleRequest(context, documentId, create, respond);
        } else if (request instanceof DocumentRequest.StagePart part) {
            CreateRequest.handlePart(context, documentId, part, respond);
        } else if (request instanceof DocumentRequest.CreateFromParts create) {
            CreateRequest.handleCompletion(context, documentId, create, respond);
        } else if (request instanceof DocumentRequest.ReadContent read) {
            if (read.seq() == 0) {
                contentReads.addRead(documentId, respond, ReadRequest::readCurrentContent);
            } else {
                addHistoryRead(documentId, respond, history -> history.readVersion(read.seq()));
            }
        } else if (request instanceof DocumentRequest.ReadEntries read) {
            entryReads.addRead(documentId, respond, reads -> reads.readEntries(read.afterSeq(), read.maxCount()));
        } else if (request instanceof DocumentRequest.ReadPlacement) {
            entryReads.addRead(documentId, respond, ReadRequest::readPlacement);
        } else if (request instanceof DocumentRequest.FindVersion find) {
            addHistoryRead(documentId, respond, history -> history.findVersion(find.timeMillis()));
        } else if (request instanceof DocumentRequest.ListVersions list) {
            addHistoryRead(documentId, respond, history -> history.listVersions(list));
        } else if (request instanceof DocumentRequest.ReadRedline read) {
            addHistoryRead(documentId, respond, history -> history.readRedline(read.fromSeq(), read.toSeq()));
        } else if (request instanceof DocumentRequest.ReadRestoringEdit read) {
            addHistoryRead(documentId, respond, history -> history.readRestoringEdit(read.seq(), read.baseSeq()));
        } else if (request instanceof DocumentRequest.NameVersion name) {
            LifecycleRequest.handleRequest(context, documentId, respond, lifecycle -> lifecycle.nameVersion(name));
        } else if (request instanceof DocumentRequest.Freeze freeze) {
            LifecycleRequest.handleRequest(context, documentId, respond, lifecycle -> lifecycle.freezeDocument(freeze));
        } else if (request instanceof DocumentRequest.ReadFreeze) {
            LifecycleRequest.handleRequest(context, documentId, respond, LifecycleRequest::readFreeze);
        } else if (request instanceof DocumentRequest.StoreConflict store) {
            ConflictRequest.handleRequest(
                    context, documentId, respond, conflicts -> conflicts.storeConflict(store.conflict()));
        } else if (request instanceof DocumentRequest.ResolveConflict resolve) {
            ConflictRequest.handleRequest(
                    context, documentId, respond, conflicts -> conflicts.resolveConflict(resolve.conflictId()));
        } else if (request instanceof DocumentRequest.ListConflicts list) {
            entryReads.addRead(
                    documentId,
                    respond,
                    reads -> ConflictRequest.handleRequest(
                            context, documentId, reads.respond(), conflicts -> conflicts.listConflicts(list.user())));
        } else if (request instanceof DocumentRequest.Delete) {
            LifecycleRequest.handleDeletion(context, documentId, respond);
        } else if (request instanceof DocumentRequest.Revoke revoke) {
            context.revocations()
                    .storeRevocation(StoredRevocation.fromRevocation(revoke.revocation(), revoke.requester()), respond);
        } else {
            throw new IllegalStateException("No handler for request type=" + request.getType());
        }
    }

    @Override
    public void onWritable(Link writableLink) {
        entryReads.startReads();
        contentReads.startReads();
        historyReads.startReads();
        sender.continueTransfers();
    }

    /** A closed link is never writable, so its queued reads never start and are collected with this session. */
    @Override
    public void onClose(Link closedLink) {}

    private void addHistoryRead(String documentId, Responder respond, Consumer<HistoryRequest> read) {
        if (historyReads.queuedReads.size() >= MAX_QUEUED_HISTORY_READS) {
            respond.accept(Failures.createOverloaded("too many history requests are waiting"));
        } else {
            historyReads.addRead(
                    documentId, respond, reads -> read.accept(new HistoryRequest(reads.document(), reads.respond())));
        }
    }

    /** Answers one request. */
    private final class Responder implements Consumer<DocumentResponse> {
        private final long requestId;
        private final boolean acceptsParts;

        Responder(long requestId, boolean acceptsParts) {
            this.requestId = requestId;
            this.acceptsParts = acceptsParts;
        }

        @Override
        public void accept(DocumentResponse response) {
            sendResponse(response, () -> {});
        }

        void sendResponse(DocumentResponse response, Runnable onSent) {
            unansweredCount--;
            sender.sendResponse(requestId, response, acceptsParts, onSent);
        }
    }

    /** Reads of one kind. Each counts as running until its whole answer is sent. */
    private final class ReadQueue {
        private final ArrayDeque<Runnable> queuedReads = new ArrayDeque<>();
        private final int maxRunningCount;
        private int runningCount;
        private boolean starting;

        ReadQueue(int maxRunningCount) {
            this.maxRunningCount = maxRunningCount;
        }

        void addRead(String documentId, Responder respond, Consumer<ReadRequest> read) {
            Consumer<DocumentResponse> finish = response -> respond.sendResponse(response, () -> {
                runningCount--;
                startReads();
            });
            queuedReads.add(() -> context.shards()
                    .openExistingDocument(
                            documentId,
                            document -> read.accept(new ReadRequest(context, document, finish)),
                            finish::accept));
            startReads();
        }

        void startReads() {
            // A read from memory finishes at once and calls this method again.
            if (starting) {
                return;
            }
            starting = true;
            while (runningCount < maxRunningCount && link.isWritable() && !queuedReads.isEmpty()) {
                runningCount++;
                queuedReads.remove().run();
            }
            starting = false;
        }
    }
}
