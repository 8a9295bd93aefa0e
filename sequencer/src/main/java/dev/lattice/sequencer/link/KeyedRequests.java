package dev.lattice.sequencer.link;

import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.comment.CommentChange;
import dev.lattice.protocol.comment.ThreadList;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.protocol.link.DocumentResponse.Failure;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.ServedShards;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.LogRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives all attempts of a write one outcome, however late they arrive. They run one at a time, and a permanent refusal is
 * committed before it is reported. So is a success whose repetition could be refused, or change something. A version's name
 * and a legal hold log their key themselves, and edits and changed threads have IDs of their own.
 */
public final class KeyedRequests {
    private final ServedShards shards;
    private final Set<RequestKey> runningKeys = new HashSet<>();

    public KeyedRequests(ServedShards shards) {
        this.shards = shards;
    }

    /** Runs {@code handler}, unless another attempt with {@code key} has an outcome.  */
    void handleRequest(
            String documentId,
            RequestKey key,
            DocumentRequest request,
            Responder respond,
            Consumer<Responder> handler) {
        if (!runningKeys.add(key)) {
            // The gateway repeats the request.
            respond.accept(new Failure(ErrorCode.UNAVAILABLE, "Another attempt of this request is running", 0));
            return;
        }
        var finish = new Responder(respond.job(), response -> {
            runningKeys.remove(key);
            respond.accept(response);
        });
        Consumer<Failure> onFailure = failure -> {
            if (failure.code() == ErrorCode.DOCUMENT_DELETED) {
                // No attempt can change the document now. A repeated deletion succeeds, unless it was refused.
                shards.openForRestore(
                        documentId,
                        tombstone -> tombstone
                                .getTasks()
                                .findLoggedResponseOfDeleted(
                                        respond.job(),
                                        key,
                                        logged -> logged.filter(response -> request instanceof DocumentRequest.Delete)
                                                .ifPresentOrElse(finish, () -> handler.accept(finish)),
                                        finish::accept),
                        finish::accept);
            } else {
                finish.accept(failure);
            }
        };
        shards.openDocument(
                documentId,
                document -> new Attempt(document, key, request, finish).start(handler, onFailure),
                onFailure);
    }

    /** As a listener, it keeps the document open while the handler runs. */
    private record Attempt(DocumentLog document, RequestKey key, DocumentRequest request, Responder respond)
            implements DocumentLog.Listener {
        void start(Consumer<Responder> handler, Consumer<Failure> onFailure) {
            document.awaitCommit(
                    () -> document.getTasks()
                            .readCommitted(
                                    respond.job(),
                                    TaskClass.LOOKUP,
                                    reader -> reader.findLoggedResponse(key),
                                    logged -> logged.ifPresentOrElse(respond, () -> runHandler(handler)),
                                    onFailure),
                    onFailure);
        }

        @Override
        public void onClosed(Failure failure) {
            // The handler's own operation fails, and answers the request.
        }

        private void runHandler(Consumer<Responder> handler) {
            document.addListener(this);
            handler.accept(new Responder(respond.job(), response -> {
                reportResponse(response);
                document.removeListener(this);
            }));
        }

        /** An outcome outlasts the erasure of its document, so it must hold no text. */
        private @Nullable DocumentResponse selectLoggedOutcome(DocumentResponse response) {
            if (response instanceof Failure failure) {
                return failure.code().isRetryable() ? null : failure;
            }
            if (request instanceof DocumentRequest.ChangeComments change && CommentChange.isImport(change.change())) {
                return DocumentResponse.Comments.fromList(
                        new ThreadList(((DocumentResponse.Comments) response).readSeq(), List.of()));
            }
            return request instanceof DocumentRequest.StoreConflict
                            || request instanceof DocumentRequest.ResolveConflict
                    ? response
                    : null;
        }

        private void reportResponse(DocumentResponse response) {
            DocumentResponse outcome = selectLoggedOutcome(response);
            if (outcome == null || document.isDeletionCommitted()) {
                respond.accept(response);
            } else if (document.canAppend()) {
                document.appendRecord(new LogRecord.RequestRefusal(document.getDocumentId(), key, outcome));
                document.awaitCommit(() -> respond.accept(response), respond::accept);
            } else {
                respond.accept(Failures.createBacklogFull());
            }
        }
    }
}
