package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Role;
import dev.lattice.protocol.Feature;
import dev.lattice.protocol.LegalHold;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The legal hold of a document. See docs/integrators/backend.md. */
final class HoldRoutes {
    private static final String PATH = "/v1/documents/{id}/hold";

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute("PUT", PATH, Role.ADMIN, HistoryRoutes.MAX_BODY_BYTES, call -> setHold(call, true)),
            new ApiRoute("DELETE", PATH, Role.ADMIN, 0, call -> setHold(call, false)),
            new ApiRoute("GET", PATH, Role.ADMIN, 0, HoldRoutes::readHold));

    private HoldRoutes() {}

    private static CompletableFuture<ApiResponse> setHold(ApiCall call, boolean isActive) {
        call.requireFeature(Feature.LEGAL_HOLDS);
        return call.parseBody(body -> {
                    if (body.size() > 0) {
                        Json.readObject(body, (name, parser) -> {
                            throw Json.createMalformed("Unknown field " + name);
                        });
                    }
                    return new DocumentRequest.SetHold(call.getGrant().user(), isActive);
                })
                .thenCompose(request -> call.requestWrite(request, DocumentResponse.Hold.class))
                .thenApply(response -> createResponse(call, response.hold()));
    }

    private static CompletableFuture<ApiResponse> readHold(ApiCall call) {
        call.requireFeature(Feature.LEGAL_HOLDS);
        return call.requestOwner(new DocumentRequest.ReadHold(), DocumentResponse.Hold.class)
                .thenApply(response -> createResponse(call, response.hold()));
    }

    private static ApiResponse createResponse(ApiCall call, LegalHold hold) {
        return ApiResponse.createJson(200, json -> {
            json.writeStringField("id", call.getDocumentId());
            json.writeBooleanField("held", hold.isActive());
            if (hold.revision() > 0) {
                json.writeStringField("user", hold.user());
                json.writeNumberField("time", hold.timeMillis());
            }
        });
    }
}
