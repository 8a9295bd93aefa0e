package dev.lattice.gateway.http;

import dev.lattice.gateway.GatewayCore;
import dev.lattice.gateway.auth.AuditLog;
import dev.lattice.gateway.auth.Grant;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.Limits;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The one audit record of an HTTP request with a valid token. See docs/integrators/backend.md. */
final class AuditRecord {
    private static final Set<String> UNAUDITED_PARAMETERS = Set.of("id", "cursor");

    private final GatewayCore core;
    private final Grant grant;
    private final String action;
    private final String documentId;
    private final Map<String, String> parameters = new TreeMap<>();
    private boolean isFinished;

    /** Records only what {@code route} defines, because an unknown path or parameter may hold a token. */
    AuditRecord(GatewayCore core, Grant grant, ApiRequest request, @Nullable ApiRoute route) {
        this.core = core;
        this.grant = grant;
        if (route == null) {
            action = "unknown";
            documentId = "";
            return;
        }
        action = request.method() + " " + route.path();
        parameters.putAll(route.matchPath(request.path()).orElseThrow());
        String id = ApiCall.getDocumentId(parameters);
        documentId = !parameters.containsKey("id") || Limits.isValidDocumentId(id) ? id : "";
        request.query().forEach((name, values) -> {
            if (route.queryParameters().contains(name)) {
                parameters.put(name, String.join(",", values));
            }
        });
        parameters.keySet().removeAll(UNAUDITED_PARAMETERS);
    }

    void addParameter(String name, String value) {
        parameters.put(name, value);
    }

    /** The document's log is the record of a saved edit. */
    void recordSuccess() {
        finishRecord(action.equals("POST /v1/documents/{id}/edits") ? null : "ok");
    }

    /** A rate limit refuses too many requests to record them. */
    void recordRefusal(ErrorCode code) {
        finishRecord(code == ErrorCode.RATE_LIMITED ? null : code.getWireName());
    }

    /** Records a write that has failed with {@code code}, and may have been saved. */
    void recordUnknownOutcome(ErrorCode code) {
        addParameter("error", code.getWireName());
        finishRecord(ErrorCode.OUTCOME_UNKNOWN.getWireName());
    }

    /** Only the first call counts. */
    private void finishRecord(@Nullable String outcome) {
        if (!isFinished && outcome != null) {
            AuditLog.writeRecord(core.getWallClockMillis(), action, grant, documentId, outcome, parameters);
        }
        isFinished = true;
    }
}
