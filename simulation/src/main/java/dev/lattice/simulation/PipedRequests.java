package dev.lattice.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lattice.protocol.Conflict;
import dev.lattice.protocol.Originals;
import dev.lattice.protocol.ReadableVersions;
import dev.lattice.protocol.codec.DeltaCodec;
import dev.lattice.protocol.link.DocumentRequest;
import dev.lattice.protocol.link.DocumentResponse;
import dev.lattice.simulation.cluster.GatewayHost;
import java.util.Base64;
import java.util.function.Consumer;

/** What the HTTP API asks of the owner for the commands of a {@link PipedCluster}. Deltas and entries are in Base64. */
final class PipedRequests {
    private PipedRequests() {}

    static void sendRequest(GatewayHost gateway, JsonNode command, Consumer<JsonNode> callback) {
        gateway.sendRequest(
                command.get("documentId").asText(),
                createRequest(command),
                response -> callback.accept(describeResponse(response)));
    }

    private static DocumentRequest createRequest(JsonNode command) {
        String type = command.get("type").asText();
        String user = command.path("user").asText();
        long seq = command.path("seq").asLong();
        long baseSeq = command.path("baseSeq").asLong();
        byte[] delta = Base64.getDecoder().decode(command.path("delta").asText());
        return switch (type) {
            case "create" -> new DocumentRequest.Create(user, delta, 1);
            case "readEntries" -> new DocumentRequest.ReadEntries(seq, 1000);
            case "readRestoringEdit" -> new DocumentRequest.ReadRestoringEdit(seq, baseSeq);
            case "submitEdit" ->
                new DocumentRequest.SubmitEdit(
                        user,
                        command.get("clientId").asText(),
                        1,
                        baseSeq,
                        delta,
                        new Originals(
                                Originals.encodeEdit(1, baseSeq, DeltaCodec.decode(delta)), ReadableVersions.ALL));
            case "listConflicts" -> new DocumentRequest.ListConflicts(user);
            case "dismissConflict" ->
                new DocumentRequest.ResolveConflict(command.get("conflictId").asLong(), false, seq);
            case "freeze" -> new DocumentRequest.Freeze(user, seq);
            default -> throw new IllegalArgumentException("Unknown command type=" + type);
        };
    }

    private static JsonNode describeResponse(DocumentResponse response) {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        if (response instanceof DocumentResponse.Failure failure) {
            body.put("code", failure.code().getWireName())
                    .put("isRetryable", failure.code().isRetryable());
        } else if (response instanceof DocumentResponse.Committed committed) {
            body.put("seq", committed.seq());
        } else if (response instanceof DocumentResponse.Edit edit) {
            body.put("delta", edit.delta());
        } else if (response instanceof DocumentResponse.Entries page) {
            ArrayNode entries = body.putArray("entries");
            page.entries().forEach(entries::add);
        } else if (response instanceof DocumentResponse.Conflicts list) {
            ArrayNode conflicts = body.put("seq", list.seq()).putArray("conflicts");
            list.conflicts().forEach(conflict -> describeConflict(conflict, conflicts.addObject()));
        }
        return body;
    }

    private static void describeConflict(Conflict conflict, ObjectNode json) {
        json.put("id", Long.toString(conflict.id()))
                .put("start", conflict.start())
                .put("end", conflict.end());
        ArrayNode users = json.putArray("users");
        conflict.users().forEach(users::add);
        ArrayNode wordings = json.putArray("wordings");
        for (Conflict.Wording wording : conflict.wordings()) {
            wordings.addObject().put("user", wording.user()).put("content", wording.content());
        }
    }
}
