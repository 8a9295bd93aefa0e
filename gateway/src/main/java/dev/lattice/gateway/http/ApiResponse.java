package dev.lattice.gateway.http;

import dev.lattice.gateway.common.RefusalException;
import dev.lattice.protocol.ErrorCode;
import dev.lattice.protocol.codec.ByteChunks;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/** A complete HTTP response. */
public record ApiResponse(int status, String contentType, ByteChunks body, Map<String, String> headers) {
    public ApiResponse(int status, String contentType, byte[] body) {
        this(status, contentType, ByteChunks.wrap(body), Map.of());
    }

    public static ApiResponse createJson(int status, Json.FieldWriter fields) {
        return new ApiResponse(status, "application/json", Json.writeObject(fields));
    }

    public static ApiResponse createText(int status, String text) {
        return new ApiResponse(status, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the RFC 9457 form of {@code refusal}. */
    public static ApiResponse createProblem(RefusalException refusal) {
        ErrorCode code = refusal.getCode();
        var response = new ApiResponse(code.getHttpStatus(), "application/problem+json", Json.writeObject(json -> {
            json.writeStringField("title", code.getWireName().replace('_', ' '));
            json.writeNumberField("status", code.getHttpStatus());
            json.writeStringField("code", code.getWireName());
            json.writeStringField("detail", refusal.getMessage());
        }));
        if (code.getHttpStatus() == ErrorCode.INVALID_TOKEN.getHttpStatus()) {
            return response.withHeader("WWW-Authenticate", "Bearer");
        }
        int retryAfterSeconds = (refusal.getRetryAfterMillis() + 999) / 1_000;
        return retryAfterSeconds == 0
                ? response
                : response.withHeader("Retry-After", Integer.toString(retryAfterSeconds));
    }

    public ApiResponse withHeader(String name, String value) {
        var allHeaders = new LinkedHashMap<>(headers);
        allHeaders.put(name, value);
        return new ApiResponse(status, contentType, body, allHeaders);
    }
}
