package dev.lattice.protocol;

import java.util.Arrays;
import java.util.Locale;

/** The stable error codes of the WebSocket protocol and the HTTP API. */
public enum ErrorCode {
    MALFORMED_REQUEST(400, false),
    UNSUPPORTED_PROTOCOL(400, false),
    UNSUPPORTED_SCHEMA(400, false),
    INVALID_DELTA(400, false),
    SCHEMA_VIOLATION(400, false),
    INVALID_DOCX(400, false),
    FUTURE_SEQ(400, false),
    INVALID_TOKEN(401, false),
    TOKEN_EXPIRED(401, true),
    TOKEN_REVOKED(401, false),
    FORBIDDEN(403, false),
    HISTORY_FORBIDDEN(403, false),
    NOT_FOUND(404, false),
    DOCUMENT_NOT_FOUND(404, false),
    METHOD_NOT_ALLOWED(405, false),
    REQUEST_TIMEOUT(408, true),
    DOCUMENT_EXISTS(409, false),
    CLIENT_CLOSED(409, false),
    CLIENT_SEQ_GAP(409, false),
    CLIENT_SEQ_REUSED(409, false),
    STALE_BASE_SEQ(409, false),
    GENERATION_MISMATCH(409, false),
    FEATURE_DISABLED(409, false),
    DOCUMENT_FROZEN(409, false),
    DOCUMENT_HELD(409, false),
    SEQ_MISMATCH(409, false),
    OPEN_CONFLICTS(409, false),
    OPEN_SUGGESTIONS(409, false),
    DOCUMENT_DELETED(410, false),
    CURSOR_EXPIRED(410, false),
    PRECONDITION_FAILED(412, false),
    EDIT_TOO_LARGE(413, false),
    DOCUMENT_TOO_LARGE(413, false),
    REQUEST_TOO_LARGE(413, false),
    GENERATION_REQUIRED(428, false),
    RATE_LIMITED(429, true),
    INTERNAL_ERROR(500, true),
    OUTCOME_UNKNOWN(500, false),
    OVERLOADED(503, true),
    UNAVAILABLE(503, true),
    /** Between nodes only: the sequencer does not serve the document's shard. */
    NOT_OWNER(503, true);

    private final int httpStatus;
    private final boolean retryable;

    ErrorCode(int httpStatus, boolean retryable) {
        this.httpStatus = httpStatus;
        this.retryable = retryable;
    }

    /** Parses a wire name. A code from a newer release reads as {@link #INTERNAL_ERROR}. */
    public static ErrorCode fromWireName(String wireName) {
        return Arrays.stream(values())
                .filter(code -> code.getWireName().equals(wireName))
                .findFirst()
                .orElse(INTERNAL_ERROR);
    }

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns whether the status is a 5xx, after which the outcome of a write is unknown. */
    public boolean isServerError() {
        return httpStatus >= 500;
    }

    public boolean isRetryable() {
        return retryable;
    }
}
