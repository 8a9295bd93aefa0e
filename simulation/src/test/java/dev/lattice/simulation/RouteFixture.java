package dev.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lattice.docx.DocxFormat;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.gateway.auth.Role;
import dev.lattice.gateway.http.ApiResponse;
import dev.lattice.gateway.http.HttpApi;
import dev.lattice.ot.Attributes;
import dev.lattice.ot.Delta;
import dev.lattice.ot.Schema;
import dev.lattice.protocol.FeatureLevel;
import dev.lattice.protocol.client.ClientMessage;
import dev.lattice.protocol.client.GatewayChoice;
import dev.lattice.protocol.client.PartialDownload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A document on a cluster of its own, and for each route a request that succeeds on it. */
final class RouteFixture {
    static final String PATH = SharedDeal.PATH;
    static final Grant ADMIN = createGrant("ann", Role.ADMIN, true);
    static final Grant COLLEAGUE = createGrant("bob", Role.ADMIN, true);

    static final String FREEZE_BODY = "{\"latest\": true, \"ignoreConflicts\": true, \"ignoreSuggestions\": true}";

    /** The version that has a suggestion on a link. */
    static final long HEAD_SEQ = 2;

    final ScriptedGateway gateway = new ScriptedGateway(1);

    private final String threadId;
    private final byte[] draftFile;

    record Request(String method, String target, Map<String, String> headers, byte[] body) {
        Request withHeader(String name, String value) {
            var allHeaders = new HashMap<>(headers);
            allHeaders.put(name, value);
            return new Request(method, target, allHeaders, body);
        }

        Request withTarget(String newTarget) {
            return new Request(method, newTarget, headers, body);
        }
    }

    /** {@code author} writes the private thread that the requests change. */
    RouteFixture(Grant author) {

        String content = """
                {"content": {"ops": [{"insert": "Pay", "attributes": {"link": "https://example.com/old"}}, {"insert": " 100 now.\\n"}]}}""";
        requireSuccess(COLLEAGUE, "PUT", PATH, content);
        requireSuccess(COLLEAGUE, "PUT", PATH + "-draft", "{\"text\": \"Pay USD 100 now.\"}");
        requireSuccess(COLLEAGUE, "POST", PATH + "-draft/comments", createThreadBody(1, false));
        draftFile = requireSuccess(COLLEAGUE, "GET", PATH + "-draft/export?format=docx", "")
                .body()
                .joinChunks();
        requireSuccess(COLLEAGUE, "POST", PATH + "/edits", createLinkSuggestion("setup", 1));
        requireSuccess(COLLEAGUE, "PUT", PATH + "/conflicts/1", "{\"seq\": 2, \"start\": 4, \"end\": 7}");
        threadId = parseBody(requireSuccess(author, "POST", PATH + "/comments", createThreadBody(HEAD_SEQ, true)))
                .get("id")
                .asText();
    }

    static Grant createGrant(String user, Role role, boolean history) {
        return new Grant(user, user, "*", role, history, Long.MAX_VALUE, 0, 0, "Buyer", 0);
    }

    static Stream<String> listRoutes() {
        return HttpApi.ROUTES.stream().map(route -> route.method() + " " + route.path());
    }

    static Stream<String> listWriteRoutes() {
        return listRoutes().filter(route -> !route.startsWith("GET ") && !route.endsWith("/convert"));
    }

    static JsonNode parseBody(ApiResponse response) {
        try {
            return SharedDeal.JSON.readTree(response.body().joinChunks());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns {@code ok}, or the code of a refusal. */
    static String getOutcome(ApiResponse response) {
        return response.status() < 400 ? "ok" : parseBody(response).get("code").asText();
    }

    Request createRequest(String route) {
        String[] parts = route.split(" ", 2);
        String path = parts[1].replace("{id}", ScriptedGateway.DOCUMENT_ID)
                .replace("{seq}", "1")
                .replace("{conflictId}", parts[0].equals("PUT") ? "2" : "1")
                .replace("{commentId}", threadId);
        String name = route.replace(" /v1/documents/{id}", " ");
        if (name.equals("POST /suggestions") || name.equals("POST /convert")) {
            String query = name.endsWith("convert") ? "" : "?seq=" + HEAD_SEQ;
            return new Request("POST", path + query, Map.of("Content-Type", DocxFormat.MEDIA_TYPE), draftFile);
        }
        String body = switch (name) {
            case "PUT " -> "{\"text\": \"New\"}";
            case "POST /edits" -> createLinkSuggestion("client", HEAD_SEQ);
            case "PUT /versions/{seq}/name" -> "{\"name\": \"Offer\"}";
            case "POST /restore" -> "{\"seq\": 1, \"baseSeq\": 2}";
            case "POST /freeze" -> "{\"seq\": 2, \"ignoreConflicts\": true, \"ignoreSuggestions\": true}";
            case "PUT /conflicts/{conflictId}" -> "{\"seq\": 2, \"start\": 0, \"end\": 3}";
            case "POST /comments" -> createThreadBody(HEAD_SEQ, false);
            case "POST /comments/{commentId}/replies", "PUT /comments/{commentId}/text" -> "{\"text\": \"No.\"}";
            case "POST /suggestions/accept", "POST /suggestions/reject" -> "{\"seq\": 2, \"all\": true}";
            case "POST /revocations", "POST /v1/revocations" -> "{\"user\": \"cyd\"}";
            default -> "";
        };
        String suffix = switch (name) {
            case "PUT " -> "-new";
            case "GET /redline" -> "?from=1";
            default -> "";
        };
        return new Request(parts[0], path + suffix, Map.of(), body.getBytes(StandardCharsets.UTF_8));
    }

    CompletableFuture<ApiResponse> startRequest(Grant grant, Request request) {
        return gateway.startRequest(grant, request.method(), request.target(), request.headers(), request.body());
    }

    ApiResponse sendRequest(Grant grant, Request request) {
        return gateway.waitForResponse(startRequest(grant, request));
    }

    ApiResponse requireSuccess(Grant grant, String method, String target, String body) {
        ApiResponse response = gateway.sendRequest(grant, method, target, body);
        assertThat(getOutcome(response)).as(method + " " + target).isEqualTo("ok");
        return response;
    }

    ScriptedGateway.Connection openStream(Grant grant) {
        return gateway.openStream(new ClientMessage.Open(
                1,
                gateway.issueToken(grant),
                "tab",
                0,
                0,
                new byte[0],
                false,
                FeatureLevel.HIGHEST,
                Schema.VERSION,
                PartialDownload.NONE,
                0,
                GatewayChoice.UNSTATED));
    }

    void freezeDocument() {
        requireSuccess(COLLEAGUE, "POST", PATH + "/freeze", FREEZE_BODY);
    }

    JsonNode readThreads() {
        return parseBody(gateway.sendRequest(COLLEAGUE, "GET", PATH + "/comments", ""))
                .path("comments");
    }

    /** Returns the content, the comments, the conflicts, and then everything else that a write can change. */
    List<String> readState() {
        return Stream.of("", "/comments", "/conflicts", "-new", "/versions", "/hold", "/freeze")
                .map(suffix -> gateway.sendRequest(COLLEAGUE, "GET", PATH + suffix, ""))
                .map(response -> parseBody(response).toString())
                .toList();
    }

    private static String createThreadBody(long seq, boolean isPrivate) {
        return "{\"seq\": %d, \"start\": 0, \"end\": 3, \"text\": \"Why %d?\", \"private\": %b}"
                .formatted(seq, seq, isPrivate);
    }

    private static String createLinkSuggestion(String clientId, long baseSeq) {
        Delta edit = Delta.builder()
                .retain(baseSeq == 1 ? 0 : 4)
                .retain(3, Attributes.of("link", "https://example.com/" + clientId))
                .build();
        return SharedDeal.createEditBody(clientId, baseSeq, edit, true);
    }
}
