package dev.lattice.sequencer.link;

import dev.lattice.protocol.RequestKey;
import dev.lattice.protocol.link.CatalogRequest;
import dev.lattice.protocol.link.CatalogResponse;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.sequencer.shard.CatalogRead;
import dev.lattice.sequencer.shard.DocumentLog;
import dev.lattice.sequencer.shard.DocumentTasks;
import dev.lattice.sequencer.shard.Failures;
import dev.lattice.sequencer.shard.ServedShards;
import dev.lattice.sequencer.shard.TaskClass;
import dev.lattice.store.LogRecord;

/** Answers each {@link CatalogRequest}. A cursor is stored like the outcome of a keyed request, outside all documents. */
final class CatalogRequests {
    private CatalogRequests() {}

    static void handleRequest(ServedShards shards, String documentId, CatalogRequest request, Responder respond) {
        if (request instanceof CatalogRequest.ListDocuments list) {
            new CatalogRead(shards, respond.job(), respond).listDocuments(list);
        } else if (request instanceof CatalogRequest.ReadChanges read) {
            new CatalogRead(shards, respond.job(), respond).readChanges(read);
        } else if (request instanceof CatalogRequest.SaveCursor save) {
            shards.openDocument(documentId, document -> saveCursor(document, save, respond), respond::accept);
        } else if (request instanceof CatalogRequest.LoadCursor load) {
            shards.openDocument(
                    documentId, document -> loadCursor(document, load.key(), false, respond), respond::accept);
        }
    }

    private static void saveCursor(DocumentLog document, CatalogRequest.SaveCursor request, Responder respond) {
        if (!document.canAppend()) {
            respond.accept(Failures.createBacklogFull());
            return;
        }
        document.appendRecord(
                new LogRecord.RequestRefusal(document.getDocumentId(), request.key(), createResponse(request.bytes())));
        document.awaitCommit(() -> respond.accept(createResponse(new byte[0])), respond::accept);
    }

    /** A deposed owner may lack the cursor, so its absence counts only once the epoch is confirmed. */
    private static void loadCursor(DocumentLog document, RequestKey key, boolean isEpochConfirmed, Responder respond) {
        DocumentTasks tasks = document.getTasks();
        tasks.readCommitted(
                respond.job(),
                TaskClass.LOOKUP,
                reader -> reader.findLoggedResponse(key).filter(DocumentResponse.Catalog.class::isInstance),
                stored -> {
                    if (stored.isPresent() || isEpochConfirmed) {
                        respond.accept(stored.orElseGet(Failures::createExpiredCursor));
                    } else {
                        tasks.confirmEpoch(() -> loadCursor(document, key, true, respond), respond::accept);
                    }
                },
                respond::accept);
    }

    private static DocumentResponse createResponse(byte[] bytes) {
        return new DocumentResponse.Catalog(new CatalogResponse.Cursor(bytes));
    }
}
