package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.Entry;
import dev.lattice.protocol.codec.ByteReader;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creating, reading and editing a document. See docs/http-api.md. */
final class DocumentRoutes {
    static final int MAX_CREATE_BODY_BYTES = 64 << 20;
    private static final int MAX_EDIT_BODY_BYTES = 32 << 20;
    private static final int DEFAULT_EDIT_COUNT = 1_000;
    private static final int MAX_EDIT_COUNT = 10_000;

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute(
                    "PUT", "/v1/documents/{id}", Role.EDITOR, MAX_CREATE_BODY_BYTES, DocumentRoutes::createDocument),
            new ApiRoute("GET", "/v1/documents/{id}", Role.VIEWER, 0, DocumentRoutes::readDocument)
                    .withQueryParameters("seq", "time"),
            new ApiRoute(
                    "POST", "/v1/documents/{id}/edits", Role.EDITOR, MAX_EDIT_BODY_BYTES, DocumentRoutes::submitEdit),
            new ApiRoute("GET", "/v1/documents/{id}/edits", Role.VIEWER, 0, DocumentRoutes::readEdits)
                    .withQueryParameters("after", "limit"),
            new ApiRoute("GET", "/v1/documents/{id}/placement", Role.ADMIN, 0, DocumentRoutes::readPlacement));

    private DocumentRoutes() {}

    private static CompletableFuture<ApiResponse> createDocument(ApiCall call) {
        return call.parseBody(CreateBody::parseContent)
                .thenCompose(content -> ContentUpload.createDocument(call, content))
                .thenApply(committed -> ApiResponse.createJson(201, json -> {
                    json.writeStringField("id", call.getDocumentId());
                    json.writeNumberField("seq", committed.seq());
                }));
    }

    private static CompletableFuture<ApiResponse> readDocument(ApiCall call) {
        return HistoryRoutes.readSelectedVersion(call)
                .thenCompose(content -> call.convert(
                        content.chunks().size(),
                        () -> ApiResponse.createJson(200, json -> {
                                    json.writeStringField("id", call.getDocumentId());
                                    json.writeNumberField("seq", content.seq());
                                    json.writeFieldName("content");
                                    DeltaJson.writeDelta(json, DeltaCodec.decode(content.content()));
                                })
                                .withHeader("Lattice-Generation", Long.toString(content.generation()))));
    }

    private static CompletableFuture<ApiResponse> submitEdit(ApiCall call) {
        return call.parseBody(EditBody::parse)
                .thenCompose(edit -> call.requestOwner(
                                edit.toRequest(call.getGrant().user()), DocumentResponse.Committed.class)
                        .exceptionally(failure -> {
                            throw edit.explainRefusal(HttpApi.toRefusal(failure));
                        }))
                .thenApply(committed ->
                        ApiResponse.createJson(200, json -> json.writeNumberField("seq", committed.seq())));
    }

    private static CompletableFuture<ApiResponse> readEdits(ApiCall call) {
        call.getGrant().requireHistory();
        long afterSeq = call.findQueryNumber("after", 0).orElse(0);
        int maxCount = (int) Math.min(call.findQueryNumber("limit", 1).orElse(DEFAULT_EDIT_COUNT), MAX_EDIT_COUNT);
        return call.requestOwner(new DocumentRequest.ReadEntries(afterSeq, maxCount), DocumentResponse.Entries.class)
                .thenCompose(page -> call.convert(
                        page.entries().stream().mapToLong(entry -> entry.length).sum(),
                        () -> ApiResponse.createJson(200, json -> writeEdits(json, page))));
    }

    private static void writeEdits(JsonGenerator json, DocumentResponse.Entries page) throws IOException {
        json.writeArrayFieldStart("edits");
        long seq = page.firstSeq();
        for (byte[] encodedEntry : page.entries()) {
            Entry entry = Entry.readFrom(new ByteReader(encodedEntry));
            json.writeStartObject();
            json.writeNumberField("seq", seq++);
            json.writeStringField("user", entry.user());
            json.writeStringField("clientId", entry.clientId());
            json.writeNumberField("clientSeq", entry.clientSeq());
            json.writeNumberField("time", entry.timeMillis());
            json.writeFieldName("delta");
            DeltaJson.writeDelta(json, DeltaCodec.decode(entry.delta()));
            json.writeEndObject();
        }
        json.writeEndArray();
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
