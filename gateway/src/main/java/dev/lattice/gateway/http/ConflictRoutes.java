package dev.lattice.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.codec.DeltaJson;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Listing, marking and dismissing a document's conflicts. See docs/lawyers/conflicts.md. */
final class ConflictRoutes {
    private static final int MAX_BODY_BYTES = 64 << 10;

    private static final String LIST_PATH = "/v1/documents/{id}/conflicts";
    private static final String ITEM_PATH = LIST_PATH + "/{conflictId}";

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute("GET", LIST_PATH, Role.VIEWER, 0, ConflictRoutes::listConflicts).withQueryParameters("all"),
            new ApiRoute("PUT", ITEM_PATH, Role.EDITOR, MAX_BODY_BYTES, ConflictRoutes::storeConflict),
            new ApiRoute(
                            "DELETE",
                            ITEM_PATH,
                            Role.EDITOR,
                            0,
                            call -> commitChange(
                                    call,
                                    new DocumentRequest.ResolveConflict(
                                            parseConflictId(call),
                                            call.getQueryFlag("reverted"),
                                            call.findQueryNumber("seq", 1).orElse(0))))
                    .withQueryParameters("reverted", "seq"));

    private ConflictRoutes() {}

    private static long parseConflictId(ApiCall call) {
        return ApiCall.parseNumber("conflictId", call.getPathParameter("conflictId"), 1);
    }

    private static CompletableFuture<ApiResponse> storeConflict(ApiCall call) {
        long conflictId = parseConflictId(call);
        String user = call.getGrant().user();
        return call.parseBody(body -> ConflictBody.parse(conflictId, user, body))
                .thenCompose(conflict -> commitChange(call, new DocumentRequest.StoreConflict(conflict)));
    }

    private static CompletableFuture<ApiResponse> commitChange(ApiCall call, DocumentRequest request) {
        String conflictId = Long.toString(parseConflictId(call));
        return call.requestWrite(request, DocumentResponse.Committed.class)
                .thenApply(committed -> ApiResponse.createJson(200, json -> json.writeStringField("id", conflictId)));
    }

    private static CompletableFuture<ApiResponse> listConflicts(ApiCall call) {
        if (call.getQueryFlag("all")) {
            call.getGrant().requireVersion(1);
        }
        return call.requestOwner(new DocumentRequest.ListConflicts(""), DocumentResponse.Conflicts.class)
                .thenCompose(list -> call.convert(
                        list.estimateBytes(),
                        () -> call.renderJson(list.estimateBytes(), json -> {
                            json.writeNumberField("seq", list.seq());
                            json.writeArrayFieldStart("conflicts");
                            for (Conflict conflict : list.conflicts()) {
                                writeConflict(json, conflict);
                            }
                            json.writeEndArray();
                        })));
    }

    private static void writeConflict(JsonGenerator json, Conflict conflict) throws IOException {
        json.writeStartObject();
        json.writeStringField("id", Long.toString(conflict.id()));
        json.writeNumberField("start", conflict.start());
        json.writeNumberField("end", conflict.end());
        json.writePOJOField("users", conflict.users());
        json.writeArrayFieldStart("wordings");
        for (Conflict.Wording wording : conflict.wordings()) {
            json.writeStartObject();
            json.writeStringField("user", wording.user());
            json.writeFieldName("content");
            DeltaJson.writeDelta(json, DeltaCodec.decode(wording.content()));
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }
}
