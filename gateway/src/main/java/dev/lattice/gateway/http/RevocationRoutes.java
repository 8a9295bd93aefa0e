package dev.lattice.gateway.http;

import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.Limits;
import dev.lattice.protocol.cluster.Revocation;
import dev.lattice.protocol.cluster.StoredRevocation;
import dev.lattice.protocol.codec.ByteChunks;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Revoking a user's tokens, for one document or for all. See docs/integrators/security.md. */
final class RevocationRoutes {
    private static final int MAX_BODY_BYTES = 4 << 10;

    static final List<ApiRoute> ROUTES = List.of(
            new ApiRoute("POST", "/v1/revocations", Role.ADMIN, MAX_BODY_BYTES, RevocationRoutes::revokeTokens),
            new ApiRoute(
                    "POST",
                    "/v1/documents/{id}/revocations",
                    Role.ADMIN,
                    MAX_BODY_BYTES,
                    RevocationRoutes::revokeTokens));

    private RevocationRoutes() {}

    private static CompletableFuture<ApiResponse> revokeTokens(ApiCall call) {
        Grant grant = call.getGrant();
        String requester = grant.scope().equals(Grant.ALL_DOCUMENTS) ? StoredRevocation.OPERATOR : grant.user();
        return call.parseBody(RevocationRoutes::parseUser)
                .thenApply(user -> {
                    call.addAuditParameter("revokedUser", user);
                    return user;
                })
                .thenCompose(user -> requestRevocation(
                        call,
                        new DocumentRequest.Revoke(
                                new Revocation(user, call.getDocumentId(), call.getStartMillis()),
                                requester,
                                List.of(call.createRequestKey(
                                                DocumentRequest.Revoke.TYPE, user.getBytes(StandardCharsets.UTF_8))
                                        .highBits()))))
                .thenApply(DocumentResponse.Committed::seq)
                .thenApply(issuedBeforeMillis ->
                        ApiResponse.createJson(200, json -> json.writeNumberField("issuedBefore", issuedBeforeMillis)));
    }

    private static CompletableFuture<DocumentResponse.Committed> requestRevocation(
            ApiCall call, DocumentRequest.Revoke request) {
        var result = new CompletableFuture<DocumentResponse>();
        call.getCore().getRevocationClient().revokeTokens(call.getJob(), request, result::complete);
        return result.thenApply(response -> {
            if (response instanceof DocumentResponse.Failure failure) {
                throw new RefusalException(failure);
            }
            return (DocumentResponse.Committed) response;
        });
    }

    private static String parseUser(ByteChunks body) {
        String[] user = {""};
        Json.readObject(body, (name, parser) -> {
            if (!name.equals("user")) {
                throw Json.createMalformed("Unknown field " + name);
            }
            user[0] = Json.readString(name, parser);
        });
        if (!Limits.isValidName(user[0], Limits.MAX_USER_LENGTH)) {
            throw Json.createMalformed(
                    "Field user must be 1 to " + Limits.MAX_USER_LENGTH + " characters without control characters");
        }
        return user[0];
    }
}
