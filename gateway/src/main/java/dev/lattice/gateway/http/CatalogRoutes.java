package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.link.DocumentSummary;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Listing documents, and the change feed. See docs/integrators/backend.md. */
final class CatalogRoutes {
    private static final int DEFAULT_DOCUMENT_COUNT = 100;
    private static final int MAX_PAGE_SIZE = 1_000;
    private static final int ESTIMATED_ITEM_BYTES = 96;

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute(
                    "GET",
                    "/v1/documents",
                    Role.VIEWER,
                    0,
                    CatalogRoutes::listDocuments,
                    List.of("prefix", "after", "limit")),
            new ApiRoute(
                    "GET",
                    "/v1/changes",
                    Role.VIEWER,
                    0,
                    CatalogRoutes::readChanges,
                    List.of("prefix", "cursor", "limit")));

    private CatalogRoutes() {}

    private static CompletableFuture<ApiResponse> listDocuments(ApiCall call) {
        String prefix = selectPrefix(call);
        return call.getCore()
                .getCatalog()
                .listDocuments(
                        call.getJob(), prefix, getIdParameter(call, "after"), getLimit(call, DEFAULT_DOCUMENT_COUNT))
                .thenCompose(page -> renderPage(call, "documents", page.documents(), "next", page.next()));
    }

    private static CompletableFuture<ApiResponse> readChanges(ApiCall call) {
        String prefix = selectPrefix(call);
        return call.getCore()
                .getCatalog()
                .readChanges(
                        call.getJob(),
                        prefix,
                        call.findQueryParameter("cursor").orElse(""),
                        getLimit(call, MAX_PAGE_SIZE))
                .thenCompose(page -> renderPage(call, "changes", page.changes(), "cursor", page.cursor()));
    }

    private static String selectPrefix(ApiCall call) {
        String prefix = call.getGrant().restrictPrefix(getIdParameter(call, "prefix"));
        call.requireFeature(Feature.CATALOG);
        return prefix;
    }

    private static String getIdParameter(ApiCall call, String name) {
        String value = call.findQueryParameter(name).orElse("");
        if (!value.isEmpty() && !Limits.isValidDocumentId(value)) {
            throw Json.createMalformed("Parameter " + name + " must be empty or have the form of a document ID");
        }
        return value;
    }

    private static int getLimit(ApiCall call, int defaultLimit) {
        return (int) Math.min(call.findQueryNumber("limit", 1).orElse(defaultLimit), MAX_PAGE_SIZE);
    }

    private static CompletableFuture<ApiResponse> renderPage(
            ApiCall call,
            String listName,
            List<DocumentSummary> documents,
            String continuationName,
            String continuation) {
        long byteCount = (long) ESTIMATED_ITEM_BYTES * documents.size();
        return call.convertInPieces(
                byteCount,
                () -> call.renderJson(byteCount, json -> {
                    json.writeArrayFieldStart(listName);
                    for (DocumentSummary document : documents) {
                        json.writeStartObject();
                        json.writeStringField("id", document.documentId());
                        json.writeNumberField("seq", document.seq());
                        json.writeBooleanField("deleted", document.deleted());
                        json.writeBooleanField("frozen", document.frozen());
                        json.writeEndObject();
                    }
                    json.writeEndArray();
                    if (!continuation.isEmpty()) {
                        json.writeStringField(continuationName, continuation);
                    }
                }));
    }
}
