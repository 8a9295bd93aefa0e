package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lattice.docx.DocxFormat;
import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.ChunkedDelta;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Creating, reading and editing a document. See docs/integrators/http-api.md. */
final class DocumentRoutes {
    static final int MAX_CREATE_BODY_BYTES = 64 << 20;
    private static final int MAX_EDIT_BODY_BYTES = 32 << 20;
    private static final int DEFAULT_EDIT_COUNT = 1_000;
    private static final int MAX_EDIT_COUNT = 10_000;

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute(
                            "PUT",
                            "/v1/documents/{id}",
                            Role.EDITOR,
                            MAX_CREATE_BODY_BYTES,
                            DocumentRoutes::createDocument)
                    .withQueryParameters(DocxComments.PARAMETER),
            new ApiRoute("GET", "/v1/documents/{id}", Role.VIEWER, 0, DocumentRoutes::readDocument)
                    .withQueryParameters("seq", "time")
                    .withIfMatch(),
            new ApiRoute(
                            "POST",
                            "/v1/documents/{id}/edits",
                            Role.SUGGESTER,
                            MAX_EDIT_BODY_BYTES,
                            DocumentRoutes::submitEdit)
                    .withIfMatch(),
            new ApiRoute("GET", "/v1/documents/{id}/edits", Role.VIEWER, 0, DocumentRoutes::readEdits)
                    .withQueryParameters("after", "limit"),
            new ApiRoute("GET", "/v1/documents/{id}/placement", Role.ADMIN, 0, DocumentRoutes::readPlacement));

    private DocumentRoutes() {}

    private static CompletableFuture<ApiResponse> createDocument(ApiCall call) {
        if (call.hasMediaType(DocxFormat.MEDIA_TYPE)) {
            return DocxRoutes.importDocument(call);
        }
        return call.parseBody(CreateBody::parseContent)
                .thenCompose(content -> ContentUpload.createDocument(call, content))
                .thenApply(committed -> ApiResponse.createJson(201, json -> {
                    json.writeStringField("id", call.getDocumentId());
                    json.writeNumberField("seq", committed.seq());
                }));
    }

    private static CompletableFuture<ApiResponse> readDocument(ApiCall call) {
        List<EntityTag> cached = call.listCachedVersions();
        boolean readsLatest = call.findQueryParameter("seq").isEmpty()
                && call.findQueryParameter("time").isEmpty();
        if (cached.size() != 1 || !readsLatest || call.findRequiredVersion().isPresent()) {
            return readContent(call);
        }
        // The head shows whether the version is current, without loading its content.
        EntityTag version = cached.get(0);
        return call.requestOwner(DocumentRequest.ReadEntries.HEAD, DocumentResponse.Entries.class)
                .thenApply(head -> head.generation() == version.generation()
                        && head.findHeadSeq().equals(OptionalLong.of(version.seq())))
                .thenCompose(isCurrent -> isCurrent
                        ? CompletableFuture.completedFuture(createNotModified(call, version))
                        : readContent(call));
    }

    private static CompletableFuture<ApiResponse> readContent(ApiCall call) {
        return HistoryRoutes.readSelectedVersion(call).thenCompose(content -> {
            var version = new EntityTag(content.generation(), content.seq());
            if (call.listCachedVersions().contains(version)) {
                return CompletableFuture.completedFuture(createNotModified(call, version));
            }
            return call.convertInPieces(
                            content.chunks().size(),
                            () -> call.renderJson(content.chunks().size(), json -> {
                                json.writeStringField("id", call.getDocumentId());
                                json.writeNumberField("seq", content.seq());
                                json.writeFieldName("content");
                                DeltaJson.writePieces(json, new ChunkedDelta(content.chunks())::forEach);
                            }))
                    .thenApply(response -> addVersionHeaders(call, response, version));
        });
    }

    private static ApiResponse createNotModified(ApiCall call, EntityTag version) {
        return addVersionHeaders(call, new ApiResponse(304, "application/json", new byte[0]), version);
    }

    private static ApiResponse addVersionHeaders(ApiCall call, ApiResponse response, EntityTag version) {
        return response.withHeader("ETag", version.toHeader())
                .withHeader("Lattice-Generation", Long.toString(version.generation()))
                .withHeader("Lattice-Resume-Token", call.issueResumeToken(version.generation(), version.seq()));
    }

    /** Answers a saved edit. It has an ETag if the request has named the generation, so that conditional edits can follow each other. */
    static ApiResponse createEditResponse(ApiCall call, DocumentResponse.Committed committed) {
        var response = ApiResponse.createJson(200, json -> json.writeNumberField("seq", committed.seq()));
        OptionalLong generation = call.findGeneration();
        return generation.isEmpty()
                ? response
                : response.withHeader("ETag", new EntityTag(generation.getAsLong(), committed.seq()).toHeader());
    }

    private static CompletableFuture<ApiResponse> submitEdit(ApiCall call) {
        return call.parseBody(EditBody::parse)
                .thenCompose(edit -> edit.trackIfSuggested(call))
                .thenCompose(edit -> call.requestWrite(edit.toRequest(call), DocumentResponse.Committed.class)
                        .exceptionally(failure -> {
                            throw edit.explainRefusal(HttpApi.toRefusal(failure));
                        }))
                .thenApply(committed -> createEditResponse(call, committed));
    }

    private static CompletableFuture<ApiResponse> readEdits(ApiCall call) {
        long firstSeq = call.getGrant().requireFirstHistorySeq();
        long afterSeq = call.findQueryNumber("after", 0).orElse(firstSeq == 1 ? 0 : firstSeq);
        int maxCount = (int) Math.min(call.findQueryNumber("limit", 1).orElse(DEFAULT_EDIT_COUNT), MAX_EDIT_COUNT);
        return call.requestOwner(new DocumentRequest.ReadEntries(afterSeq, maxCount), DocumentResponse.class)
                .thenCompose(page -> call.convertInPieces(
                        page.estimateBytes(),
                        () -> call.renderJson(page.estimateBytes(), json -> writeEdits(json, page))));
    }

    private static void writeEdits(JsonGenerator json, DocumentResponse response) throws IOException {
        json.writeArrayFieldStart("edits");
        if (response instanceof DocumentResponse.LargeEntry large) {
            writeEdit(json, large.seq(), large.header(), large.chunks());
        } else {
            var page = (DocumentResponse.Entries) response;
            long seq = page.firstSeq();
            for (byte[] encodedEntry : page.entries()) {
                Entry entry = Entry.readFrom(new ByteReader(encodedEntry));
                writeEdit(json, seq++, entry, ByteChunks.wrap(entry.delta()));
            }
        }
        json.writeEndArray();
    }

    private static void writeEdit(JsonGenerator json, long seq, Entry header, ByteChunks delta) throws IOException {
        json.writeStartObject();
        json.writeNumberField("seq", seq);
        json.writeStringField("user", header.user());
        json.writeStringField("clientId", header.clientId());
        json.writeNumberField("clientSeq", header.clientSeq());
        json.writeNumberField("time", header.timeMillis());
        json.writeFieldName("delta");
        DeltaJson.writePieces(json, new ChunkedDelta(delta)::forEach);
        json.writeEndObject();
    }

    private static CompletableFuture<ApiResponse> readPlacement(ApiCall call) {
        return call.requestOwner(new DocumentRequest.ReadPlacement(), DocumentResponse.Placement.class)
                .thenApply(placement -> ApiResponse.createJson(200, json -> {
                    json.writeNumberField("shard", placement.shard());
                    json.writeNumberField("epoch", placement.epoch());
                    json.writeStringField("owner", placement.owner());
                    json.writePOJOField("replicas", placement.replicas());
                }));
    }
}
